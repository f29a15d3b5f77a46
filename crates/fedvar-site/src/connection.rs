//! The request loop of one connection.
//!
//! It writes to the socket itself, because the cap is defined by when the site stops working on a
//! request, and because several faults are responses that an HTTP library refuses to send.

use std::fs::File;
use std::io;
use std::num::NonZeroUsize;
use std::time::Duration;

use bytes::BytesMut;
use http::StatusCode;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::server::TlsStream;

use crate::FaultKind;
use crate::counters::Slot;
use crate::request::{Request, read_request};
use crate::response::{Response, TIMESTAMP_RESOLUTION, build_response};
use crate::server::SiteState;

/// How long a connection may wait for a handshake or a request head. It is nginx's default.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
/// The number of body bytes for each write.
const PART_SIZE: u64 = 256 * 1024;
/// On a full link a part is smaller, down to one packet, because a real link is never silent.
const MAX_PART_DURATION: Duration = Duration::from_secs(1);
const MIN_PART_SIZE: u64 = 1460;
/// Inside the compressed data of a BGZF block that starts at index 0.
const DEFLATE_DATA_INDEX: usize = 20;

trait Stream: AsyncRead + AsyncWrite + Unpin {
    const IS_PLAIN: bool;
    fn get_socket(&self) -> &TcpStream;
}

impl Stream for TcpStream {
    const IS_PLAIN: bool = true;
    fn get_socket(&self) -> &TcpStream {
        self
    }
}

impl Stream for TlsStream<TcpStream> {
    const IS_PLAIN: bool = false;
    fn get_socket(&self) -> &TcpStream {
        self.get_ref().0
    }
}

pub(crate) async fn serve_connection(site: &SiteState, socket: TcpStream) -> io::Result<()> {
    site.counters.lock().connection_count += 1;
    socket.set_nodelay(true)?;
    match &site.tls_acceptor {
        Some(acceptor) => serve_requests(site, timeout(IDLE_TIMEOUT, acceptor.accept(socket)).await??).await,
        None => serve_requests(site, socket).await,
    }
}

async fn serve_requests(site: &SiteState, mut stream: impl Stream) -> io::Result<()> {
    let mut buffer = BytesMut::new();
    loop {
        let request = timeout(IDLE_TIMEOUT, read_request(&mut stream, &mut buffer)).await??;
        serve_request(site, &mut stream, &request).await?;
        if !request.keep_alive {
            return timeout(IDLE_TIMEOUT, stream.shutdown()).await?;
        }
    }
}

/// Answers `request`. An error closes the connection.
async fn serve_request(site: &SiteState, stream: &mut impl Stream, request: &Request) -> io::Result<()> {
    let behavior = *site.behavior.lock();
    let max_duration = behavior.get_max_read_duration();
    let Some(slot) = Slot::acquire(&site.counters, behavior.max_concurrent_reads) else {
        let response = Response::build_empty(StatusCode::TOO_MANY_REQUESTS, "");
        return timeout(max_duration, write_bytes(stream, response.head.as_bytes())).await?;
    };

    // The socket is not polled here, so the slot stays occupied even if the client has gone.
    let fault = site.select_fault(&request.path);
    let latency = if fault == Some(FaultKind::Hang) { Duration::MAX } else { behavior.sample_latency() };
    if !latency.is_zero() {
        sleep(latency.min(max_duration)).await;
    }
    if latency > max_duration || fault == Some(FaultKind::Reset) {
        SockRef::from(stream.get_socket()).set_linger(Some(Duration::ZERO))?;
        return Err(io::ErrorKind::ConnectionAborted.into());
    }

    let mut response = if site.authorization.is_none() || site.authorization == request.authorization {
        build_response(&*site.source, request, fault)
    } else {
        Response::build_empty(StatusCode::UNAUTHORIZED, "WWW-Authenticate: Bearer\r\n")
    };
    if response.is_version_ambiguous {
        sleep(TIMESTAMP_RESOLUTION).await;
        response = build_response(&*site.source, request, fault);
    }
    send_response(site, stream, response, slot, fault == Some(FaultKind::CorruptBody), max_duration).await?;
    match fault {
        Some(FaultKind::TruncatedBody) => Err(io::ErrorKind::ConnectionAborted.into()),
        _ => Ok(()),
    }
}

/// Releases `slot` before the last write. Otherwise a client that has received the whole response
/// could reuse its permit on another connection while the slot still counts.
async fn send_response<S: Stream>(
    site: &SiteState,
    stream: &mut S,
    response: Response,
    slot: Slot<'_>,
    is_corrupt: bool,
    write_timeout: Duration,
) -> io::Result<()> {
    let mut buffer = response.head.into_bytes();
    let Some((object, range)) = response.body else {
        drop(slot);
        return timeout(write_timeout, write_bytes(stream, &buffer)).await?;
    };
    let mut slot = Some(slot);
    let mut transfer = site.link.start_transfer(range.end - range.start);
    let mut offset = range.start;
    while offset < range.end {
        let size = transfer.compute_share(MAX_PART_DURATION).clamp(MIN_PART_SIZE, PART_SIZE).min(range.end - offset);
        transfer.wait_for_bytes(size).await;
        let file = object.get_file().filter(|_| S::IS_PLAIN && !is_corrupt);
        if file.is_none() {
            let head_size = buffer.len();
            buffer.resize(head_size + size as usize, 0);
            object.read_range(offset, &mut buffer[head_size..])?;
            if is_corrupt {
                corrupt_part(&mut buffer[head_size..]);
            }
        }
        site.counters.lock().byte_count += size;
        slot.take_if(|_| offset + size == range.end);
        match file {
            Some(file) => timeout(write_timeout, send_file(stream.get_socket(), &buffer, file, offset, size)).await??,
            None => timeout(write_timeout, write_bytes(stream, &buffer)).await??,
        }
        buffer.clear();
        offset += size;
    }
    Ok(())
}

/// A random byte alone can fall where no reader looks, such as past the last block of a range.
fn corrupt_part(part: &mut [u8]) {
    let (fixed_index, random_index) = (DEFLATE_DATA_INDEX.min(part.len() - 1), rand::random_range(0..part.len()));
    part[fixed_index] ^= 0xff;
    if random_index != fixed_index {
        part[random_index] ^= 0xff;
    }
}

async fn write_bytes(stream: &mut impl Stream, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

/// Sends `head`, then `size` bytes of `file` from `offset` without copying them.
async fn send_file(socket: &TcpStream, mut head: &[u8], file: &File, offset: u64, size: u64) -> io::Result<()> {
    let raw_socket = SockRef::from(socket);
    while !head.is_empty() {
        let send_head = || raw_socket.send_with_flags(head, libc::MSG_MORE);
        head = &head[socket.async_io(Interest::WRITABLE, send_head).await?..];
    }
    let (mut position, end) = (offset as usize, (offset + size) as usize);
    while position < end {
        let send_part = || raw_socket.sendfile(file, position, NonZeroUsize::new(end - position));
        match socket.async_io(Interest::WRITABLE, send_part).await? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            byte_count => position += byte_count,
        }
    }
    Ok(())
}
