//! The time to deliver a burst and get a reply, over TCP, over TCP that is never idle, and over QUIC.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use quinn::rustls::RootCertStore;
use quinn::rustls::pki_types::pem::PemObject;
use quinn::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use quinn::{ClientConfig, Endpoint, ServerConfig};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, join};
use tokio::net::{TcpListener, TcpStream};

const BLOCK_INTERVAL: Duration = Duration::from_millis(45);
const AUDITORS_PER_FIRM: u8 = 5;
const WARM_UP_COUNT: usize = 10;
const BURST_COUNT: usize = 50;

/// Replies with one byte to each frame that is not empty.
async fn receive_bursts(mut stream: impl AsyncRead + AsyncWrite + Unpin) -> Result<()> {
    loop {
        let length = stream.read_u64().await?;
        if tokio::io::copy(&mut (&mut stream).take(length), &mut tokio::io::sink()).await? > 0 {
            stream.write_u8(0).await?;
        }
    }
}

async fn run_receiver(address: &str, identity_path: &str) -> Result<()> {
    let listener = TcpListener::bind(address).await?;
    let certificates = vec![CertificateDer::from_pem_file(identity_path)?];
    let config =
        ServerConfig::with_single_cert(certificates, PrivateKeyDer::from_pem_file(identity_path)?)?;
    let endpoint = Endpoint::server(config, listener.local_addr()?)?;
    loop {
        tokio::select! {
            Ok((stream, _)) = listener.accept() => drop(tokio::spawn(receive_bursts(stream))),
            Some(incoming) = endpoint.accept() => {
                let (writer, reader) = incoming.await?.accept_bi().await?;
                tokio::spawn(receive_bursts(join(reader, writer)));
            }
        }
    }
}

/// Returns the percentiles of the bursts' times. With `is_warm`, each block without a burst gets an empty frame.
async fn time_bursts(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    burst_bytes: usize,
    is_warm: bool,
) -> Result<String> {
    let frame = [&(burst_bytes as u64).to_be_bytes()[..], &vec![0; burst_bytes]].concat();
    let (mut random, mut times_ms) = (fastrand::Rng::with_seed(1), Vec::new());
    while times_ms.len() < WARM_UP_COUNT + BURST_COUNT {
        let start = Instant::now();
        if random.u8(..AUDITORS_PER_FIRM) == 0 {
            stream.write_all(&frame).await?;
            stream.read_u8().await?;
            times_ms.push(start.elapsed().as_millis());
        } else if is_warm {
            stream.write_u64(0).await?;
        }
        tokio::time::sleep_until((start + BLOCK_INTERVAL).into()).await;
    }
    let times_ms = &mut times_ms[WARM_UP_COUNT..];
    times_ms.sort_unstable();
    let [p50, p90, max] = [50, 90, 100].map(|percent| times_ms[BURST_COUNT * percent / 100 - 1]);
    Ok(format!("p50 {p50} ms, p90 {p90} ms, max {max} ms"))
}

async fn run_sender(address: &str, identity_path: &str, burst_bytes: usize) -> Result<()> {
    let address =
        tokio::net::lookup_host(address).await?.next().context("the host has no address")?;
    for (name, is_warm) in [("tcp", false), ("warm tcp", true)] {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        println!("{name}: {}", time_bursts(stream, burst_bytes, is_warm).await?);
    }
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(identity_path)?)?;
    let config = ClientConfig::with_root_certificates(Arc::new(roots))?;
    let endpoint = Endpoint::client(([0; 4], 0).into())?;
    let (writer, reader) =
        endpoint.connect_with(config, address, "receiver")?.await?.open_bi().await?;
    println!("quic: {}", time_bursts(join(reader, writer), burst_bytes, false).await?);
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["receive", address, identity_path] => run_receiver(address, identity_path).await,
        ["send", address, identity_path, bytes] => {
            run_sender(address, identity_path, bytes.parse()?).await
        }
        _ => bail!("expected: receive ADDRESS IDENTITY, or send ADDRESS IDENTITY BURST_BYTES"),
    }
}
