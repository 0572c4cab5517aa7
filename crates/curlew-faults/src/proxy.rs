//! TCP proxies on the loopback interface, with which a scenario cuts links without privileges.

use std::io;
use std::net::Ipv4Addr;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// Proxies that are cut and restored together. Dropping the value closes them.
#[derive(Default)]
pub struct ProxyGroup {
    is_cut: watch::Sender<bool>,
    listeners: JoinSet<io::Result<()>>,
}

impl ProxyGroup {
    /// Starts a proxy to `address`, and replaces `address` with that of the proxy.
    pub async fn redirect_address(&mut self, address: &mut String) -> io::Result<()> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let target = std::mem::replace(address, listener.local_addr()?.to_string());
        let is_cut = self.is_cut.subscribe();
        self.listeners.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                let (socket, _) = listener.accept().await?;
                connections.spawn(relay_connection(socket, target.clone(), is_cut.clone()));
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(())
    }

    /// While the links are cut, no byte passes and no connection closes, as in a partition.
    pub fn set_cut(&self, is_cut: bool) {
        self.is_cut.send_replace(is_cut);
    }
}

async fn relay_connection(
    mut client: TcpStream,
    target: String,
    mut is_cut: watch::Receiver<bool>,
) -> io::Result<()> {
    let mut relay = std::pin::pin!(async {
        let mut server = TcpStream::connect(target).await?;
        client.set_nodelay(true).and(server.set_nodelay(true))?;
        tokio::io::copy_bidirectional(&mut client, &mut server).await.map(drop)
    });
    loop {
        is_cut.wait_for(|&is_cut| !is_cut).await.map_err(io::Error::other)?;
        tokio::select! {
            result = &mut relay => return result,
            result = is_cut.changed() => result.map_err(io::Error::other)?,
        }
    }
}
