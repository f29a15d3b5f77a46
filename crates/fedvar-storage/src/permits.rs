//! The permits that one worker holds for one site, and the reads that wait for them.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use fedvar_core::catalog::Site;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::connection::Connection;
use crate::lease::{Epoch, Lease};
use crate::{ReadContext, ReadError};

/// A site can count a request for a moment after its last byte. A request on the same connection is
/// ordered after that moment, but one on a new connection must wait this long.
const SETTLING_TIME: Duration = Duration::from_millis(100);

/// Added to `max_read_duration_s` for a request that is still in the network.
const WITHHOLDING_MARGIN: Duration = Duration::from_millis(500);

const MAX_IDLE_TIME: Duration = Duration::from_secs(50);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_QUEUE_LENGTH: usize = 65_536;

/// What a grant allows one worker at one site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    pub permit_count: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PermitUsage {
    /// The permits that the site may be counting: in flight, withheld, or with an open connection.
    pub occupied_count: u32,
}

type Waiter = oneshot::Sender<Result<Permit, ReadError>>;

struct State {
    site: Arc<Site>,
    allowance: Allowance,
    active_count: usize,
    /// The times at which withheld permits become usable.
    release_times: Vec<Instant>,
    /// With the end of their last request, in ascending order.
    idle_connections: VecDeque<(Connection, Instant)>,
    queue: VecDeque<Waiter>,
}

pub(crate) struct PermitPool {
    lease: Arc<Lease>,
    state: Mutex<State>,
}

impl PermitPool {
    pub fn start(site: Arc<Site>, lease: Arc<Lease>) -> Arc<Self> {
        let state = State {
            site,
            allowance: Allowance::default(),
            active_count: 0,
            release_times: Vec::new(),
            idle_connections: VecDeque::new(),
            queue: VecDeque::new(),
        };
        let pool = Arc::new(Self { lease, state: Mutex::new(state) });
        tokio::spawn(run_maintenance(Arc::downgrade(&pool)));
        pool
    }

    pub fn configure(self: &Arc<Self>, site: Arc<Site>, allowance: Allowance) {
        self.update(|state| {
            (state.site, state.allowance) = (site, allowance);
            state.expire_entries();
        });
    }

    pub fn get_site(&self) -> Arc<Site> {
        self.state.lock().site.clone()
    }

    pub fn get_permit_count(&self) -> u32 {
        self.lease.get_valid_epoch().map_or(0, |_| self.state.lock().allowance.permit_count)
    }

    pub fn get_usage(&self) -> PermitUsage {
        PermitUsage { occupied_count: self.state.lock().count_occupied() as u32 }
    }

    pub async fn acquire_permit(self: &Arc<Self>, _context: ReadContext) -> Result<Permit, ReadError> {
        let (sender, receiver) = oneshot::channel();
        self.update(|state| match state.queue.len() {
            MAX_QUEUE_LENGTH => drop(sender.send(Err(ReadError::QueueFull))),
            _ => state.queue.push_back(sender),
        });
        receiver.await.unwrap_or(Err(ReadError::NoPermits))
    }

    /// Applies `change`, and then serves the queue.
    fn update(self: &Arc<Self>, change: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        change(&mut state);
        let mut permits = Vec::new();
        match state.check_availability(self.lease.get_valid_epoch()) {
            Err(error) => state.queue.drain(..).for_each(|waiter| drop(waiter.send(Err(error.clone())))),
            Ok(epoch) => {
                while state.active_count + state.release_times.len() < state.allowance.permit_count as usize
                    && let Some(waiter) = state.queue.pop_front()
                {
                    if !waiter.is_closed() {
                        state.active_count += 1;
                        let connection = state.idle_connections.pop_back().map(|(connection, _)| connection);
                        permits.push((waiter, Permit { pool: self.clone(), epoch, connection, is_outstanding: false }));
                    }
                }
            }
        }
        // A permit that nobody receives locks the state when it is dropped.
        drop(state);
        permits.into_iter().for_each(|(waiter, permit)| drop(waiter.send(Ok(permit))));
    }
}

impl State {
    fn count_occupied(&self) -> usize {
        self.active_count + self.release_times.len() + self.idle_connections.len()
    }

    fn check_availability(&self, epoch: Option<Epoch>) -> Result<Epoch, ReadError> {
        if self.site.paused {
            return Err(ReadError::SiteUnavailable("the site is paused".into()));
        }
        let permit_count = self.allowance.permit_count as usize;
        let epoch = epoch.filter(|_| permit_count > 0).ok_or(ReadError::NoPermits)?;
        if self.release_times.len() >= permit_count {
            let limit = Instant::now() + Duration::from_secs(2);
            if self.release_times.iter().filter(|&&time| time > limit).count() >= permit_count {
                return Err(ReadError::PermitsWithheld);
            }
        }
        Ok(epoch)
    }

    fn expire_entries(&mut self) {
        let now = Instant::now();
        self.release_times.retain(|&time| time > now);
        self.queue.retain(|waiter| !waiter.is_closed());
        while let Some((_, idle_since)) = self.idle_connections.front() {
            let is_surplus = self.count_occupied() > self.allowance.permit_count as usize;
            if now < *idle_since + if is_surplus { SETTLING_TIME } else { MAX_IDLE_TIME } {
                break;
            }
            self.idle_connections.pop_front();
        }
    }
}

async fn run_maintenance(pool: Weak<PermitPool>) {
    while pool.upgrade().map(|pool| pool.update(State::expire_entries)).is_some() {
        sleep(MAINTENANCE_INTERVAL).await;
    }
}

/// The right to one request. If it is dropped with a request outstanding, it is withheld.
pub(crate) struct Permit {
    pool: Arc<PermitPool>,
    pub epoch: Epoch,
    connection: Option<Connection>,
    is_outstanding: bool,
}

impl Permit {
    /// Returns the permit's earlier connection if it can carry another request.
    pub fn take_connection(&mut self) -> Option<Connection> {
        let mut connection = self.connection.take()?;
        (connection.epoch == self.epoch && connection.check_open()).then_some(connection)
    }

    pub fn mark_sent(&mut self) {
        self.is_outstanding = true;
    }

    /// Records that the site has sent its whole response on `connection`.
    pub fn mark_finished(&mut self, connection: Connection) {
        self.is_outstanding = false;
        self.connection = Some(connection);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let now = Instant::now();
        let connection = self.connection.take().map(|mut connection| connection.check_open().then_some(connection));
        self.pool.update(|state| {
            state.active_count -= 1;
            match connection {
                Some(Some(connection)) => state.idle_connections.push_back((connection, now)),
                Some(None) => state.release_times.push(now + SETTLING_TIME),
                None if self.is_outstanding => {
                    let duration = Duration::from_millis(state.site.max_read_duration_ms);
                    state.release_times.push(now + duration + WITHHOLDING_MARGIN);
                }
                None => {}
            }
        });
    }
}
