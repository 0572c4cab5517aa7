# The transport

Problem: about 4,400 mutually authenticated connections on one machine, with 150,000 small frames
and up to 3 GB a second, where no slow, paused or flooding peer may affect another.

Figures are from `transport_benchmark NODES FRAME_BYTES FRAMES_PER_TICK TICK_MS PARK_US SECONDS` on
the shared 32-core virtual machine, at load averages of 15-30. CPU is sender plus receiver, kernel
included. "Plain TCP" is a throwaway tokio program with the same mesh and pacing, and no TLS,
framing or queues.

## Where the CPU goes

| traffic | transport | plain TCP |
| --- | --- | --- |
| 95 nodes, 152,000 frames/s of 300 B, one per write | 53.5, 51.6, 52.8 us/frame | 50.5, 47.5, 45.8 |
| 16 nodes, 1.44 million frames/s of 300 B, 60 per write | 1.95 us/frame | |
| 60 nodes, 180,000 frames/s of 10 KB, one per write | 56 us/frame | |
| 16 nodes, 3.2 GB/s in frames of 200 KB | 1.77, 1.58, 1.73 ns/byte | 0.75, 0.76, 0.72 |
| 16 nodes, 3.2 GB/s in frames of 2 MB | 1.69 ns/byte | |

I had guessed 10 us for a small frame. It is five times that, and about 90% of it is there without
this crate. `perf` puts 70% in the kernel; the two largest entries, 26% together, are
`_raw_spin_unlock_irqrestore` and `finish_task_switch`, which I read as waking the receiver, and no
user-space function reaches 2%. **The cost is per write to a peer, not per frame**: 150,000 separate
writes a second take 8 cores. The lever is the protocol's tick, which decides how many frames share
a write.

Wake-ups can also be shared across peers, if a thread without work sleeps before `epoll_wait`
(tokio's `on_thread_park`; the benchmark's `PARK_US`). First row above, three alternating runs:

| sleep | us/frame | latency p50 |
| --- | --- | --- |
| none | 53.5, 51.6, 52.8 | 0.4-0.6 ms |
| 1 ms | 45.3, 46.1, 44.6 | 0.7-0.9 ms |
| 4 ms | 34.1, 34.3, 34.6 | 2.4 ms |

That is a setting of the caller's runtime, so it is not in the crate.

Idle, 4,465 connections took 0.006 cores of thread time (the kernel's keepalive timers are not in
that figure) and 193 MiB for the whole process, 22 KiB per connection end. The mesh connected in
0.36-1.0 s.

## Reading

rustls reads its socket 4 KiB at a time, and a large buffer per connection would multiply idle
memory. So the connection drives rustls itself, with one 128 KiB buffer per thread. Shrinking that
buffer to 4 KiB gave 1.80, 1.96 and 1.76 ns/byte against 1.77, 1.58 and 1.73: a gain in each run,
but much less than I expected. Bulk traffic costs 2.3 times plain TCP. Besides AES-GCM, there is one
copy in user space on sending and three on receiving. Kernel TLS and rustls's unbuffered API were
not tried.

The length prefix is decoded by hand. `LengthDelimitedCodec` has no heartbeat frame, and returns
slices of a per-connection buffer, so one retained message pins the whole buffer.

## Detecting dead peers

| option | problem |
| --- | --- |
| heartbeats on all connections | 8,800 writes a second when idle: 0.4 cores at the cost above |
| kernel keepalive and `TCP_USER_TIMEOUT` alone | the kernel of a paused process still acknowledges |
| both, with heartbeats only in answer to messages (chosen) | an idle connection to a paused process stays up until it is used |

With 8 nodes in a private network namespace and its loopback taken down, all connections closed
after 3.2 s when idle and 4.1 s under traffic, and all were back 1.0 and 1.1 s after it came up. A
paused process is tested through a proxy that stops forwarding. One-way partitions were not tested.

`TCP_USER_TIMEOUT` also closes a connection whose receive window stays shut for 5 s. I left that: a
consumer that reads nothing for so long is as good as paused.

[auditor-cost.md](auditor-cost.md) later made heartbeats and keepalive probes less frequent.

## Other decisions

- **Fairness** is one FIFO with a 256 KiB window per peer. Round-robin over per-peer queues would be
  fairer below that size, but needs its own wake-up logic.
- **The bound on all send queues has a reserve** of 1 MiB per peer. Without it, eight paused peers
  fill the total and block the healthy ones.
- **The listener sends a heartbeat after the handshake.** A TLS 1.3 client finishes before the
  server checks its key, so a refused node would otherwise report `Connected` on every attempt.
- **A full handshake table evicts its oldest entry.** With a semaphore, 512 silent connections lock
  every peer out.
- **The key exchange is X25519MLKEM768 only**, because recorded traffic contains shares.
