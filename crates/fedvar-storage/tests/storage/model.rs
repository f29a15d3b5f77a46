//! A site on in-memory sockets, for tests in virtual time. Its link sends responses in FIFO order.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::catalog::Site;
use fedvar_protocol::file::{ObjectVersion, PinnedObject};
use fedvar_protocol::tuning::StorageTuning;
use fedvar_rpc::Socket;
use fedvar_storage::{Connector, ReadContext, ReadError, SiteAddress, SiteReader};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::LogNormal;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, DuplexStream};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::harness::{INTERACTIVE, SCAN, build_site, create_storage, grant_permits};

pub const OBJECT_SIZE: u64 = 1 << 40;
static ZEROS: [u8; 1 << 20] = [0; 1 << 20];

#[derive(Clone, Copy)]
pub enum Action {
    Respond(Duration),
    /// Sends the head at once, and the body after the delay.
    StallBody(Duration),
    /// Closes the connection, and keeps working on the request for the duration.
    Reset(Duration),
    /// Sends these bytes and closes the connection, while the store works for the duration.
    SendAndClose(&'static str, Duration),
    /// Responds, and counts the request for 80 ms more. With `closes_connection`, it closes after 5 ms.
    Linger {
        closes_connection: bool,
    },
    /// A gateway answers `status` after `latency`, while the store works for `duration`.
    FailAtGateway {
        status: u16,
        latency: Duration,
        duration: Duration,
    },
}

pub struct ModelState {
    pub select_action: Box<dyn FnMut() -> Action + Send>,
    /// Replaces `select_action` for the paths that start with `faulty`.
    pub faulty_path_action: Option<Action>,
    pub bytes_per_second: f64,
    pub connect_delay: Duration,
    pub refuses_connections: bool,
    pub idle_timeout: Duration,
    pub request_count: u64,
    pub byte_count: u64,
    pub idle_close_count: u64,
    pub max_concurrency: u32,
    concurrency: u32,
    link_free_time: Instant,
}

#[derive(Clone)]
pub struct ModelSite(pub Arc<Mutex<ModelState>>);

impl ModelSite {
    pub fn new(select_action: impl FnMut() -> Action + Send + 'static) -> Self {
        Self(Arc::new(Mutex::new(ModelState {
            select_action: Box::new(select_action),
            faulty_path_action: None,
            bytes_per_second: f64::INFINITY,
            connect_delay: Duration::ZERO,
            refuses_connections: false,
            idle_timeout: Duration::from_secs(75),
            request_count: 0,
            byte_count: 0,
            idle_close_count: 0,
            max_concurrency: 0,
            concurrency: 0,
            link_free_time: Instant::now(),
        })))
    }

    pub fn with_latency(latency_ms: u64) -> Self {
        Self::new(move || Action::Respond(Duration::from_millis(latency_ms)))
    }

    /// Log-normal latency with a p99 of five times the median, and stalls of 8 s.
    pub fn with_random_latency(seed: u64, median_ms: f64, stall_probability: f64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let distribution = LogNormal::new((median_ms / 1e3).ln(), 5_f64.ln() / 2.326).unwrap();
        Self::new(move || {
            let latency_s = if random.random_bool(stall_probability) { 8.0 } else { random.sample(distribution) };
            Action::Respond(Duration::from_secs_f64(latency_s))
        })
    }

    pub fn set_action(&self, action: Action) {
        self.0.lock().select_action = Box::new(move || action);
    }

    pub fn get_request_count(&self) -> u64 {
        self.0.lock().request_count
    }

    /// Returns the reader of a new worker.
    pub fn open_reader(&self, permit_count: u32, tuning: &StorageTuning) -> SiteReader {
        let storage = create_storage(tuning, self.clone());
        grant_permits(&storage, &build_model_site(permit_count), permit_count, Duration::from_secs(86_400))
    }

    async fn serve_connection(self, socket: DuplexStream) -> Option<()> {
        let mut socket = BufReader::new(socket);
        loop {
            let idle_timeout = self.0.lock().idle_timeout;
            let Ok(size) = timeout(idle_timeout, read_request_size(&mut socket)).await else {
                self.0.lock().idle_close_count += 1;
                return None;
            };
            let (start, size, is_faulty_path) = size?;
            let action = {
                let state = &mut *self.0.lock();
                (state.request_count, state.concurrency) = (state.request_count + 1, state.concurrency + 1);
                state.max_concurrency = state.max_concurrency.max(state.concurrency);
                state.faulty_path_action.filter(|_| is_faulty_path).unwrap_or_else(&mut state.select_action)
            };
            let mut head = format!(
                "HTTP/1.1 206 OK\r\nETag: \"1\"\r\nContent-Length: {size}\r\nContent-Range: bytes {start}-{}/{OBJECT_SIZE}\r\n\r\n",
                start + size - 1
            );
            match action {
                Action::Respond(latency) => sleep(latency).await,
                Action::StallBody(delay) => {
                    let _ = socket.write_all(std::mem::take(&mut head).as_bytes()).await;
                    sleep(delay).await;
                }
                Action::FailAtGateway { status, latency, duration } => {
                    let site = self.clone();
                    tokio::spawn(sleep(duration).map(move |()| site.0.lock().concurrency -= 1));
                    sleep(latency).await;
                    socket
                        .write_all(format!("HTTP/1.1 {status} X\r\nContent-Length: 0\r\n\r\n").as_bytes())
                        .await
                        .ok()?;
                    continue;
                }
                Action::Linger { closes_connection } => {
                    let _ = socket.write_all(&[head.as_bytes(), &ZEROS[..size as usize]].concat()).await;
                    sleep(Duration::from_millis(5)).await;
                    let open_socket = (!closes_connection).then_some(socket);
                    sleep(Duration::from_millis(75)).await;
                    self.0.lock().concurrency -= 1;
                    socket = open_socket?;
                    continue;
                }
                Action::Reset(duration) | Action::SendAndClose(_, duration) => {
                    if let Action::SendAndClose(response, _) = action {
                        let _ = socket.write_all(response.as_bytes()).await;
                    }
                    drop(socket);
                    sleep(duration).await;
                    self.0.lock().concurrency -= 1;
                    return None;
                }
            }
            sleep_until(self.reserve_link(size)).await;
            self.0.lock().concurrency -= 1;
            socket.write_all(head.as_bytes()).await.ok()?;
            socket.write_all(&ZEROS[..size as usize]).await.ok()?;
        }
    }

    fn reserve_link(&self, size: u64) -> Instant {
        let state = &mut *self.0.lock();
        state.byte_count += size;
        state.link_free_time =
            state.link_free_time.max(Instant::now()) + Duration::from_secs_f64(size as f64 / state.bytes_per_second);
        state.link_free_time
    }
}

/// Returns the start and the size of the next request's range, and whether its path starts with `faulty`.
async fn read_request_size(socket: &mut BufReader<DuplexStream>) -> Option<(u64, u64, bool)> {
    let (mut lines, mut range) = (socket.lines(), None);
    let is_faulty_path = lines.next_line().await.ok()??.starts_with("GET /faulty");
    loop {
        let line = lines.next_line().await.ok()??;
        if line.is_empty() {
            return range;
        }
        if let Some((first, last)) = line.strip_prefix("range: bytes=").and_then(|text| text.split_once('-')) {
            let (first, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
            range = Some((first, last + 1 - first, is_faulty_path));
        }
    }
}

impl Connector for ModelSite {
    fn connect(&self, _: SiteAddress) -> BoxFuture<'static, io::Result<Box<dyn Socket>>> {
        let site = self.clone();
        async move {
            let connect_delay = site.0.lock().connect_delay;
            sleep(connect_delay).await;
            if site.0.lock().refuses_connections {
                return Err(io::ErrorKind::ConnectionRefused.into());
            }
            let (client, server) = tokio::io::duplex(128 << 10);
            tokio::spawn(site.serve_connection(server));
            Ok(Box::new(client) as Box<dyn Socket>)
        }
        .boxed()
    }
}

pub fn build_model_site(cap: u32) -> Site {
    build_site("http://model.invalid/", cap)
}

/// Reads `size` bytes, and returns the time that it took.
pub async fn time_read(reader: SiteReader, size: u64, context: ReadContext) -> Result<Duration, ReadError> {
    time_path_read(reader, "file".into(), size, context).await
}

pub async fn time_path_read(
    reader: SiteReader,
    path: String,
    size: u64,
    context: ReadContext,
) -> Result<Duration, ReadError> {
    let version = ObjectVersion { size: OBJECT_SIZE, etag: Some("\"1\"".into()), last_modified: None };
    let start_time = Instant::now();
    let bytes = reader.read_range(&PinnedObject { path, version }, 0..size, context).await?;
    assert_eq!(bytes.len() as u64, size);
    Ok(start_time.elapsed())
}

/// Starts `read_count` reads at a constant rate, and returns their times in ascending order.
pub async fn time_reads(
    reader: &SiteReader,
    read_count: u32,
    rate: u32,
    size: u64,
    context: ReadContext,
) -> Vec<Duration> {
    let start_time = Instant::now();
    let mut reads = tokio::task::JoinSet::new();
    for index in 0..read_count {
        sleep_until(start_time + Duration::from_secs(1) * index / rate).await;
        reads.spawn(time_read(reader.clone(), size, context));
    }
    let mut times: Vec<_> = reads.join_all().await.into_iter().map(Result::unwrap).collect();
    times.sort();
    times
}

/// Keeps `concurrency` reads of `size` bytes pending until the result is dropped.
pub fn start_load(
    reader: &SiteReader,
    concurrency: usize,
    size: u64,
    context: ReadContext,
) -> tokio::task::JoinSet<()> {
    let run_reads = |reader: SiteReader| async move {
        loop {
            if time_read(reader.clone(), size, context).await.is_err() {
                sleep(Duration::from_millis(200)).await;
            }
        }
    };
    (0..concurrency).map(|_| run_reads(reader.clone())).collect()
}

/// Runs scans and 40 interactive reads a second at each of three readers of one site. Returns the
/// interactive times in ascending order, and the bytes per second on the link.
pub async fn measure_mixed_load(site: &ModelSite, tuning: &StorageTuning, duration_s: u32) -> (Vec<Duration>, f64) {
    let readers = [(); 3].map(|()| site.open_reader(90, tuning));
    let _scans = readers.each_ref().map(|reader| start_load(reader, 200, 1 << 20, SCAN));
    let start_time = Instant::now();
    let times = futures::future::join_all(
        readers.iter().map(|reader| time_reads(reader, 40 * duration_s, 40, 64 << 10, INTERACTIVE)),
    );
    let mut times = times.await.concat();
    times.sort();
    (times, site.0.lock().byte_count as f64 / start_time.elapsed().as_secs_f64())
}
