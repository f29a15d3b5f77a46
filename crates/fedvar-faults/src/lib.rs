//! Cut links and a slow disk, which the benchmark and the history check inject into the nodes of a local cluster.
//!
//! On one machine, a firewall rule or a disk limit for one process would need root privileges.

#![forbid(unsafe_code)]

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::OnceLock;
use std::task::{Context, Poll, ready};
use std::time::{Duration, UNIX_EPOCH};

use fedvar_protocol::codec;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};
use tokio_util::either::Either;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Unset unless the process watches a file.
static FAULTS: OnceLock<RwLock<InjectedFaults>> = OnceLock::new();

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct InjectedFaults {
    /// The connections that the process opens to these ports carry nothing in either direction.
    pub cut_ports: BTreeSet<u16>,
    /// Added to each sync of a file.
    pub sync_delay: Duration,
    /// No write or sync of the ledger completes, and no access to a result segment.
    pub is_disk_hung: bool,
    /// Added to a coordinator's wall clock.
    pub clock_offset_ms: i64,
    /// Added to the protocol and command versions at the start, so that the process acts as a later release.
    pub version_offset: u32,
    /// The connections that the process opens to these ports receive nothing.
    pub write_only_ports: BTreeSet<u16>,
    /// The names for which [`inject_panic`] panics.
    pub panic_points: BTreeSet<String>,
}

/// Applies the encoded [`InjectedFaults`] in the file at `path` until the process ends.
pub fn watch_file(path: PathBuf) {
    let read_faults =
        move || std::fs::read(&path).ok().and_then(|bytes| codec::decode(&bytes).ok()).unwrap_or_default();
    let faults = FAULTS.get_or_init(|| RwLock::new(read_faults()));
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(POLL_INTERVAL);
            let current_faults = read_faults();
            *faults.write() = current_faults;
        }
    });
}

/// Reads the wall clock, with its injected offset.
pub fn read_unix_time_ms() -> u64 {
    let time_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    time_ms.saturating_add_signed(FAULTS.get().map_or(0, |faults| faults.read().clock_offset_ms))
}

pub fn get_version_offset() -> u32 {
    FAULTS.get().map_or(0, |faults| faults.read().version_offset)
}

pub fn inject_panic(point: &str) {
    assert!(
        !FAULTS.get().is_some_and(|faults| faults.read().panic_points.contains(point)),
        "injected panic in {point}"
    );
}

/// Blocks the thread while the disk hangs.
pub fn wait_for_disk() {
    while FAULTS.get().is_some_and(|faults| faults.read().is_disk_hung) {
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Blocks the thread for the injected delay of a sync.
pub fn delay_sync() {
    if let Some(delay) = FAULTS.get().map(|faults| faults.read().sync_delay) {
        std::thread::sleep(delay);
        wait_for_disk();
    }
}

/// Subjects a `socket` to `port` to cuts. As in the kernel, a write during a cut fails after `user_timeout`.
pub fn wrap_socket<S>(socket: S, port: u16, user_timeout: Duration) -> Either<CutSocket<S>, S> {
    match FAULTS.get() {
        Some(faults) => Either::Left(CutSocket {
            socket,
            port,
            user_timeout,
            faults,
            timer: None,
            read_timer: None,
            write_time: None,
        }),
        None => Either::Right(socket),
    }
}

pub struct CutSocket<S> {
    socket: S,
    port: u16,
    user_timeout: Duration,
    faults: &'static RwLock<InjectedFaults>,
    timer: Option<Pin<Box<Sleep>>>,
    read_timer: Option<Pin<Box<Sleep>>>,
    /// Of the first write during the current cut.
    write_time: Option<Instant>,
}

impl<S> CutSocket<S> {
    fn poll_link(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while self.faults.read().cut_ports.contains(&self.port) {
            if self.write_time.is_some_and(|time| time.elapsed() >= self.user_timeout) {
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
            ready!(self.timer.insert(Box::pin(sleep(POLL_INTERVAL))).as_mut().poll(context));
        }
        (self.timer, self.write_time) = (None, None);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for CutSocket<S> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        ready!(self.poll_link(context))?;
        while self.faults.read().write_only_ports.contains(&self.port) {
            ready!(self.read_timer.insert(Box::pin(sleep(POLL_INTERVAL))).as_mut().poll(context));
        }
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for CutSocket<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.write_time.get_or_insert_with(Instant::now);
        ready!(self.poll_link(context))?;
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
