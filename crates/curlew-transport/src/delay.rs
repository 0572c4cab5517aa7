//! Adds a one-way delay to connections, so that one machine can simulate distance without privileges.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::LazyLock;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;

/// The most bytes in transit in one direction: 670 MB/s at a delay of 100 ms.
const MAX_TRANSIT_BYTES: usize = 64 << 20;
/// Charged per chunk, so that the number of small chunks is bounded too.
const CHUNK_OVERHEAD_BYTES: usize = 128;
const MAX_CHUNK_BYTES: usize = 32 << 10;
/// The capacity of an in-memory stream, which takes the role of a socket's buffer.
const STREAM_BUFFER_BYTES: usize = 1 << 20;
const ACCEPT_TIMEOUT: Duration = Duration::from_secs(5);

/// Relays have their own thread, because time in transit passes while the node's threads are busy.
static RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(1).thread_name("delay").enable_all().build()
});

/// Returns a stream that exchanges bytes with `remote`, `delay` later in each direction.
pub(crate) fn delay_stream(remote: TcpStream, delay: Duration) -> io::Result<DuplexStream> {
    let (stream, local) = tokio::io::duplex(STREAM_BUFFER_BYTES);
    spawn_relay(async { Ok(local) }, remote, delay)?;
    Ok(stream)
}

/// Connects to `target`, and returns a loopback address whose first connection exchanges bytes with
/// it, `delay` later in each direction. It serves libraries that open their own sockets.
pub async fn start_delay_proxy(target: SocketAddr, delay: Duration) -> io::Result<SocketAddr> {
    let remote = TcpStream::connect(target).await?;
    remote.set_nodelay(true)?;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?.into_std()?;
    let address = listener.local_addr()?;
    let accept = async {
        let listener = TcpListener::from_std(listener)?;
        let (local, _) = tokio::time::timeout(ACCEPT_TIMEOUT, listener.accept()).await??;
        local.set_nodelay(true)?;
        Ok(local)
    };
    spawn_relay(accept, remote, delay)?;
    Ok(address)
}

fn spawn_relay<S: AsyncRead + AsyncWrite + Send>(
    local: impl Future<Output = io::Result<S>> + Send + 'static,
    remote: TcpStream,
    delay: Duration,
) -> io::Result<()> {
    let remote = remote.into_std()?;
    RUNTIME.as_ref().map_err(io::Error::other)?.spawn(async move {
        let (local_reader, local_writer) = tokio::io::split(local.await?);
        let (remote_reader, remote_writer) = TcpStream::from_std(remote)?.into_split();
        // No node uses a half-closed connection, so the end of either direction closes both.
        tokio::select! {
            result = copy_delayed(local_reader, remote_writer, delay) => result,
            result = copy_delayed(remote_reader, local_writer, delay) => result,
        }
    });
    Ok(())
}

/// Writes each chunk `delay` after it was read, until `reader` has ended and all are written.
async fn copy_delayed(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    delay: Duration,
) -> io::Result<()> {
    let capacity = &Semaphore::new(MAX_TRANSIT_BYTES);
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let read_chunks = async move {
        let mut buffer = Vec::with_capacity(MAX_CHUNK_BYTES);
        while let Ok(length @ 1..) = reader.read_buf(&mut buffer).await {
            let due_at = Instant::now() + delay;
            let permit = capacity.acquire_many((length + CHUNK_OVERHEAD_BYTES) as u32).await;
            sender
                .send((due_at, buffer.clone(), permit))
                .expect("the receiver outlives the sender");
            buffer.clear();
        }
        Ok(())
    };
    let write_chunks = async {
        while let Some((due_at, chunk, _permit)) = receiver.recv().await {
            tokio::time::sleep_until(due_at).await;
            writer.write_all(&chunk).await?;
        }
        Ok(())
    };
    tokio::try_join!(read_chunks, write_chunks).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY: Duration = Duration::from_millis(100);

    #[tokio::test(start_paused = true)]
    async fn burst_takes_one_delay_of_virtual_time_whatever_its_length() {
        for length in [1, 32 << 20] {
            let expected: Vec<_> = (0..length).map(|index| (index % 251) as u8).collect();
            let (start, mut actual) = (Instant::now(), Vec::new());
            copy_delayed(&expected[..], &mut actual, DELAY).await.unwrap();
            assert_eq!(start.elapsed(), DELAY);
            assert!(actual == expected);
        }
    }

    #[tokio::test]
    async fn proxy_and_stream_each_delay_both_directions_and_forward_the_end() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let address = start_delay_proxy(listener.local_addr().unwrap(), DELAY).await.unwrap();
        let mut client = TcpStream::connect(address).await.unwrap();
        let mut server = delay_stream(listener.accept().await.unwrap().0, DELAY).unwrap();
        let (start, mut reply) = (Instant::now(), Vec::new());
        client.write_u8(7).await.unwrap();
        let request = server.read_u8().await.unwrap();
        server.write_u8(request + 1).await.unwrap();
        drop(server);
        client.read_to_end(&mut reply).await.unwrap();
        assert_eq!(reply, [8]);
        assert!(start.elapsed() >= 4 * DELAY);
    }
}
