//! Measures CPU, latency and memory of a full mesh on loopback, with one thread per node.
//!
//! Arguments: `NODES FRAME_BYTES FRAMES_PER_TICK TICK_MS PARK_US SECONDS`. In each tick, each node
//! sends `FRAMES_PER_TICK` frames to its peers in turn. A thread without work sleeps for `PARK_US`
//! before it waits for sockets, so that one wake-up serves several frames.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use curlew_crypto::{Digest, Keystore, SoftwareKeystore};
use curlew_transport::{Config, Endpoint, Event, MAX_FRAME_BYTES, Peer};
use tokio::sync::Barrier;

struct Mesh {
    keystores: Vec<Arc<SoftwareKeystore>>,
    addresses: Vec<OnceLock<String>>,
    barrier: Barrier,
    epoch: Instant,
    frame_bytes: usize,
    frames_per_tick: usize,
    tick: Duration,
    duration: Duration,
}

#[derive(Default)]
struct NodeResult {
    latencies_us: Vec<u64>,
    cpu_ns: u64,
    refusal_count: usize,
    disconnect_count: usize,
    connect_time: Duration,
    resident_kib: u64,
}

/// Parses the first number after `prefix` in a file under `/proc`.
fn read_statistic(path: &str, prefix: &str) -> u64 {
    let text = std::fs::read_to_string(path).unwrap();
    text.split_once(prefix).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

async fn run_node(mesh: &Mesh, id: usize) -> NodeResult {
    let config = Config {
        instance: 0,
        keystore: mesh.keystores[id].clone(),
        network_id: Digest([0; 32]),
        listen_address: Some(([127, 0, 0, 1], 0).into()),
        peers: Vec::new(),
    };
    let (endpoint, mut events) = Endpoint::start(config, &mut Default::default()).await.unwrap();
    mesh.addresses[id].set(endpoint.local_address().unwrap().to_string()).unwrap();
    mesh.barrier.wait().await;
    let node_count = mesh.keystores.len();
    let peer_ids = (1..node_count).map(|offset| (id + offset) % node_count);
    let create_peer = |peer: usize| Peer {
        instance: 0,
        id: peer,
        name: format!("node-{peer}"),
        public_key: mesh.keystores[peer].public_key(),
        dial_address: mesh.addresses[peer].get().filter(|_| peer < id).cloned(),
        added_delay: Duration::ZERO,
        is_transient: false,
        max_frame_bytes: MAX_FRAME_BYTES,
    };
    endpoint.set_peers(peer_ids.clone().map(create_peer).collect()).unwrap();
    for _ in 1..node_count {
        assert!(matches!(events.recv().await, Some(Event::Connected(_))));
    }
    mesh.barrier.wait().await;

    let mut result = NodeResult { connect_time: mesh.epoch.elapsed(), ..Default::default() };
    let get_cpu_ns = || read_statistic("/proc/thread-self/schedstat", "");
    let get_time_us = || mesh.epoch.elapsed().as_micros() as u64;
    let initial_cpu_ns = get_cpu_ns();
    let mut peer_ids = peer_ids.cycle();
    let first_tick = tokio::time::Instant::now() + mesh.tick * id as u32 / node_count as u32;
    let mut ticks = tokio::time::interval_at(first_tick, mesh.tick);
    let mut deadline = std::pin::pin!(tokio::time::sleep(mesh.duration));
    loop {
        tokio::select! {
            biased;
            () = &mut deadline => break,
            event = events.recv() => match event {
                Some(Event::Message(_, frame)) => {
                    let send_time_us = u64::from_le_bytes(*frame.first_chunk().unwrap());
                    result.latencies_us.push(get_time_us() - send_time_us);
                }
                Some(Event::Disconnected(_)) => result.disconnect_count += 1,
                _ => {}
            },
            _ = ticks.tick() => {
                let mut frame = vec![1; mesh.frame_bytes];
                frame[..8].copy_from_slice(&get_time_us().to_le_bytes());
                let frame = bytes::Bytes::from(frame);
                for peer in peer_ids.by_ref().take(mesh.frames_per_tick) {
                    result.refusal_count += endpoint.send(peer, frame.clone()).is_err() as usize;
                }
            }
        }
    }
    result.cpu_ns = get_cpu_ns() - initial_cpu_ns;
    result.resident_kib = read_statistic("/proc/self/status", "VmRSS:");
    mesh.barrier.wait().await;
    result
}

fn main() {
    let arguments: Option<Vec<usize>> =
        std::env::args().skip(1).map(|text| text.parse().ok()).collect();
    let Some(
        &[
            node_count @ 2..=255,
            frame_bytes @ (8..),
            frames_per_tick,
            tick_ms @ (1..),
            park_us,
            seconds,
        ],
    ) = arguments.as_deref()
    else {
        eprintln!(
            "expected NODES (2..=255) FRAME_BYTES (8..) FRAMES_PER_TICK TICK_MS PARK_US SECONDS"
        );
        std::process::exit(2);
    };
    let create_keystore = |id| Arc::new(SoftwareKeystore::from_seed(&[id as u8; 32].into()));
    let mesh = &Mesh {
        keystores: (0..node_count).map(create_keystore).collect(),
        addresses: vec![OnceLock::new(); node_count],
        barrier: Barrier::new(node_count),
        epoch: Instant::now(),
        frame_bytes,
        frames_per_tick,
        tick: Duration::from_millis(tick_ms as u64),
        duration: Duration::from_secs(seconds as u64),
    };
    let run_thread = |id| {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .on_thread_park(move || std::thread::sleep(Duration::from_micros(park_us as u64)))
            .build()
            .unwrap();
        runtime.block_on(run_node(mesh, id))
    };
    let results: Vec<NodeResult> = std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..node_count).map(|id| scope.spawn(move || run_thread(id))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });

    let cpu_ns = results.iter().map(|result| result.cpu_ns).sum::<u64>() as f64;
    println!(
        "{} connections in {:.2?}, {} MiB resident, {:.3} cores, {} refusals, {} disconnects",
        node_count * (node_count - 1) / 2,
        results[0].connect_time,
        results[0].resident_kib >> 10,
        cpu_ns / 1e9 / seconds as f64,
        results.iter().map(|result| result.refusal_count).sum::<usize>(),
        results.iter().map(|result| result.disconnect_count).sum::<usize>(),
    );
    let mut latencies: Vec<u64> =
        results.into_iter().flat_map(|result| result.latencies_us).collect();
    latencies.sort_unstable();
    if let frame_count @ 1.. = latencies.len() {
        println!(
            "{} frames/s, {} MB/s, CPU {:.2} us/frame, {:.2} ns/byte, latency p50 {} us, p99 {} us",
            frame_count / seconds,
            frame_count * frame_bytes / seconds / 1_000_000,
            cpu_ns / 1e3 / frame_count as f64,
            cpu_ns / (frame_count * frame_bytes) as f64,
            latencies[frame_count / 2],
            latencies[frame_count * 99 / 100],
        );
    }
}
