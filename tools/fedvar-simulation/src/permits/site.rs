//! A site that counts each request from its arrival to the end of its work, and the links to it.

use std::io;
use std::time::Duration;

use fedvar_rpc::Socket;
use fedvar_storage::{Connector, MAX_DELIVERY_DELAY, SiteAddress};
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use turmoil::Sim;

use super::{Settings, SharedWorld, get_time};

const RESPONSE: &[u8] = b"HTTP/1.1 206 OK\r\nETag: \"1\"\r\nContent-Range: bytes 0-0/1\r\nContent-Length: 1\r\n\r\n0";

/// The network between one worker and the site.
#[derive(Clone, Copy, Default)]
pub struct Link {
    /// Until this time, the worker's kernel retransmits requests, and no response arrives.
    pub partition_end: Duration,
    /// The worker's next write happens at this time, as if a pause began after its lease check.
    pub delayed_write_time: Option<Duration>,
}

/// Accepts the connections of the worker with the given index.
pub type Listener = mpsc::UnboundedSender<(usize, DuplexStream)>;

pub struct SiteConnector {
    pub worker_index: usize,
    pub listener: Listener,
}

impl Connector for SiteConnector {
    fn connect(&self, _: SiteAddress) -> BoxFuture<'static, io::Result<Box<dyn Socket>>> {
        let (client, server) = tokio::io::duplex(1024);
        let result = self.listener.send((self.worker_index, server)).map_err(io::Error::other);
        async move {
            sleep(Duration::from_millis(rand::random_range(0..20))).await;
            result.map(|()| Box::new(client) as Box<dyn Socket>)
        }
        .boxed()
    }
}

pub fn add_site(simulation: &mut Sim, world: SharedWorld, settings: Settings) -> Listener {
    let (listener, mut connections) = mpsc::unbounded_channel();
    simulation.client("site", async move {
        while let Some((worker_index, socket)) = connections.recv().await {
            tokio::spawn(serve_connection(socket, worker_index, world.clone(), settings));
        }
        Ok(())
    });
    listener
}

async fn serve_connection(
    mut socket: DuplexStream,
    worker_index: usize,
    world: SharedWorld,
    settings: Settings,
) -> Option<()> {
    let get_partition_time = || world.lock().links[worker_index].partition_end.saturating_sub(get_time());
    let mut request = [0; 1024];
    loop {
        socket.read(&mut request).await.ok().filter(|&size| size > 0)?;
        let delayed_write_time = world.lock().links[worker_index].delayed_write_time.take();
        let partition_time = get_partition_time();
        if let Some(time) = delayed_write_time {
            sleep(time.saturating_sub(get_time())).await;
            world.lock().report.record_event("writes after a pause", worker_index);
        } else if !partition_time.is_zero() {
            // The request is lost if the worker closes the socket or its retransmission times out.
            timeout(partition_time.min(MAX_DELIVERY_DELAY), socket.read(&mut request)).await.err()?;
            (partition_time <= MAX_DELIVERY_DELAY).then_some(())?;
            world.lock().report.add_count("requests delivered after a partition", 1);
        }
        // A request in transit holds a permit without counting, which would hide the final saturation.
        if !world.lock().is_healed {
            sleep(Duration::from_millis(rand::random_range(0..100))).await;
        }

        let is_healed = count_arrival(&world);
        let is_reset = !is_healed && rand::random_bool(settings.reset_probability);
        let is_stalled = is_reset || rand::random_bool(settings.stall_probability) && !is_healed;
        let duration =
            if is_stalled { settings.max_read_duration } else { Duration::from_millis(rand::random_range(20..1000)) };
        let open_socket = (!is_reset).then_some(socket);
        sleep(if is_healed { Duration::from_secs(1) } else { duration }).await;
        world.lock().concurrency -= 1;
        sleep(get_partition_time()).await;
        socket = open_socket?;
        socket.write_all(RESPONSE).await.ok()?;
    }
}

/// Returns whether the faults have ended.
fn count_arrival(world: &SharedWorld) -> bool {
    let world = &mut *world.lock();
    world.concurrency += 1;
    world.request_count += 1;
    if world.concurrency > world.cap {
        world.violation.get_or_insert(format!(
            "{} reads above cap {} at {:?}",
            world.concurrency,
            world.cap,
            get_time()
        ));
    } else if world.is_saturated() {
        world.report.add_count("site requests at saturation", 1);
    }
    world.is_healed
}
