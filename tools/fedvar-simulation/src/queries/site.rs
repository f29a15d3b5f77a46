//! A site on in-memory sockets, whose reads are slow, stall or fail until the faults have ended.

use std::io;

use fedvar_rpc::Socket;
use fedvar_storage::{Connector, SiteAddress};
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use rand::random_bool;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

use super::{SharedHistory, sleep_up_to};

const RESPONSE: &[u8] = b"HTTP/1.1 206 OK\r\nETag: \"1\"\r\nContent-Range: bytes 0-0/1\r\nContent-Length: 1\r\n\r\n0";
const ERROR_RESPONSE: &[u8] = b"HTTP/1.1 503 Unavailable\r\nContent-Length: 0\r\n\r\n";

pub struct SiteConnector(pub SharedHistory);

impl Connector for SiteConnector {
    fn connect(&self, _: SiteAddress) -> BoxFuture<'static, io::Result<Box<dyn Socket>>> {
        let (client, server) = tokio::io::duplex(1024);
        tokio::spawn(serve_connection(server, self.0.clone()));
        ready(Ok(Box::new(client) as Box<dyn Socket>)).boxed()
    }
}

async fn serve_connection(mut socket: DuplexStream, history: SharedHistory) -> Option<()> {
    loop {
        socket.read(&mut [0; 1024]).await.ok().filter(|&size| size > 0)?;
        history.lock().report.add_count("site reads", 1);
        let has_faults = !history.lock().is_healed;
        sleep_up_to(if has_faults && random_bool(0.1) { 3_000 } else { 50 }).await;
        socket.write_all(if has_faults && random_bool(0.1) { ERROR_RESPONSE } else { RESPONSE }).await.ok()?;
    }
}
