//! A socket that follows its user from one runtime to another.
//!
//! Interactive reads and scans share a site's connections and run on different runtimes. Readiness comes from the
//! runtime that a socket is registered with, so a socket that stayed with the scans would wait for their threads.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{Handle, Id};

use crate::early_close::classify_write_error;

pub(crate) struct MigratingSocket {
    /// `None` after a failed migration, which closes the socket.
    stream: Option<TcpStream>,
    runtime_id: Id,
}

impl MigratingSocket {
    /// `stream` was created on the current runtime.
    pub fn new(stream: TcpStream) -> Self {
        Self { stream: Some(stream), runtime_id: Handle::current().id() }
    }

    /// Migrates only when `poll` has to wait, so that readiness which is already known is not lost.
    fn poll_stream<T>(
        &mut self,
        mut poll: impl FnMut(Pin<&mut TcpStream>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let result = poll(Pin::new(self.stream.as_mut().ok_or(io::ErrorKind::NotConnected)?));
        if result.is_pending()
            && let Ok(runtime) = Handle::try_current()
            && runtime.id() != self.runtime_id
            && let Some(stream) = self.stream.take()
        {
            self.runtime_id = runtime.id();
            return poll(Pin::new(self.stream.insert(TcpStream::from_std(stream.into_std()?)?)));
        }
        result
    }
}

impl AsyncRead for MigratingSocket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.poll_stream(|stream| stream.poll_read(context, buffer))
    }
}

impl AsyncWrite for MigratingSocket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_stream(|mut stream| {
            stream.as_mut().poll_write(context, bytes).map_err(|error| classify_write_error(&stream, error))
        })
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll_stream(|stream| stream.poll_flush(context))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll_stream(|stream| stream.poll_shutdown(context))
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::time::Duration;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::runtime::Builder;

    use super::*;

    #[test]
    fn socket_works_while_its_first_runtime_does_not_run() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let runtimes = [(); 2].map(|()| Builder::new_current_thread().enable_all().build().unwrap());
        let connect = async { MigratingSocket::new(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap()) };
        let (mut socket, (mut peer, _)) = (runtimes[0].block_on(connect), listener.accept().unwrap());
        for runtime in runtimes.iter().rev() {
            let exchange = async {
                socket.write_u8(7).await.unwrap();
                peer.read_exact(&mut [0]).unwrap();
                peer.write_all(&[8]).unwrap();
                tokio::time::timeout(Duration::from_secs(30), socket.read_u8()).await.unwrap().unwrap()
            };
            assert_eq!(runtime.block_on(exchange), 8);
        }
    }
}
