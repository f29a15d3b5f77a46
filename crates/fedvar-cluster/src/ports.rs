//! Loopback ports that the kernel keeps for a server that has not started yet, or that restarts.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;

use anyhow::{Context, Result};
use socket2::{Domain, Socket, Type};

/// Below Linux's ephemeral range, so that no outgoing connection takes the port of a stopped cluster.
const PORT_RANGE: Range<u16> = 10_000..32_768;

/// A socket that is bound but does not listen. A server with `SO_REUSEADDR` can listen on its port, and
/// [`Self::reserve_free_port`] cannot choose the port in any process until 60 s after the drop.
pub struct PortReservation {
    pub address: SocketAddr,
    _socket: Socket,
}

impl PortReservation {
    pub fn reserve_free_port() -> Result<Self> {
        (0..1000)
            .find_map(|_| Self::bind_port(rand::random_range(PORT_RANGE), false).ok())
            .with_context(|| format!("no free loopback port in {PORT_RANGE:?}"))
    }

    /// Reserves the `port` of a previous run, whose connections can still be in TIME_WAIT.
    pub(crate) fn reserve_previous_port(port: u16) -> io::Result<Self> {
        Self::bind_port(port, true)
    }

    fn bind_port(port: u16, reuses_address: bool) -> io::Result<Self> {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_reuse_address(reuses_address)?;
        socket.bind(&address.into())?;
        socket.set_reuse_address(true)?;
        // A socket that is connected to itself stays in TIME_WAIT even if the process is killed, which keeps the port
        // across a restart of the launcher. If the kernel refuses the connection, the reservation ends at the drop.
        let _ = socket.connect(&address.into());
        Ok(Self { address, _socket: socket })
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn port_stays_reserved_across_restarts_of_its_server_and_launcher() {
        let mut reservation = PortReservation::reserve_free_port().unwrap();
        let address = reservation.address;
        let is_free = || PortReservation::bind_port(address.port(), false).is_ok();
        for _ in 0..2 {
            assert!(!is_free());
            drop(TcpListener::bind(address).unwrap());
            assert_eq!(TcpStream::connect(address).unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
            assert!(!is_free());
            drop(reservation);
            assert!(!is_free());
            reservation = PortReservation::reserve_previous_port(address.port()).unwrap();
        }
    }
}
