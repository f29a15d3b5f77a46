//! Sockets to sites.

use std::io;
use std::time::Duration;

use fedvar_rpc::Socket;
use futures::FutureExt;
use futures::future::BoxFuture;
use socket2::SockRef;
use tokio::net::{TcpStream, lookup_host};

use crate::migrating_socket::MigratingSocket;

#[derive(Clone, Debug)]
pub struct SiteAddress {
    /// A name, or an IP address without brackets.
    pub host: String,
    pub port: u16,
    pub uses_tls: bool,
}

/// Opens the sockets below TLS. A simulation supplies its own.
pub trait Connector: Send + Sync + 'static {
    fn connect(&self, address: SiteAddress) -> BoxFuture<'static, io::Result<Box<dyn Socket>>>;
}

/// Connects over TCP, and refuses a site without TLS unless it is on loopback.
pub struct TcpConnector;

impl Connector for TcpConnector {
    fn connect(&self, address: SiteAddress) -> BoxFuture<'static, io::Result<Box<dyn Socket>>> {
        async move {
            let addresses: Vec<_> = lookup_host((address.host, address.port)).await?.collect();
            if !address.uses_tls && !addresses.iter().all(|address| address.ip().is_loopback()) {
                return Err(io::Error::other("a site that is not on loopback requires https"));
            }
            let socket = TcpStream::connect(&addresses[..]).await?;
            socket.set_nodelay(true)?;
            let options = SockRef::from(&socket);
            // A close discards unsent requests, also when the process is killed.
            options.set_linger(Some(Duration::ZERO))?;
            // The kernel counts this timeout from the first retransmission, not from the write.
            let user_timeout = crate::MAX_DELIVERY_DELAY - Duration::from_secs(1);
            #[cfg(target_os = "linux")]
            options.set_tcp_user_timeout(Some(user_timeout))?;
            let port = socket.peer_addr()?.port();
            Ok(Box::new(fedvar_faults::wrap_socket(MigratingSocket::new(socket), port, user_timeout))
                as Box<dyn Socket>)
        }
        .boxed()
    }
}
