//! Reads frames from this node's copy, or else from any holder that has them.

use std::ops::Range;
use std::time::Duration;

use fedvar_ledger::manifest::{CopyState, Location, Segment, SegmentId, Topology};
use fedvar_ledger::{LedgerError, LedgerResult};
use fedvar_rpc::Lane;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use super::frame::{Frame, Span, split_frames};
use super::placement::estimate_transfer_time;
use super::remote::{HolderMethod, MeasureDamage, ReadSpans};
use crate::store::Store;

pub const PAGE_SIZE: u32 = 4 << 20;

#[derive(Clone, Copy)]
pub struct ReadPolicy {
    lane: Lane,
    /// How long a read waits for one holder before it also asks the next.
    hedge_delay: Duration,
    /// Added to `hedge_delay` for another node.
    transfer_time: Duration,
    timeout: Duration,
}

pub const INTERACTIVE_READ: ReadPolicy = ReadPolicy {
    lane: Lane::Interactive,
    hedge_delay: Duration::from_millis(100),
    transfer_time: Duration::ZERO,
    timeout: Duration::from_secs(5),
};
pub const BULK_READ: ReadPolicy = ReadPolicy {
    lane: Lane::Bulk,
    hedge_delay: Duration::from_secs(2),
    transfer_time: Duration::ZERO,
    timeout: Duration::from_secs(20),
};

impl ReadPolicy {
    /// Allows for a response of `byte_count` bytes, which can share the link with its hedge.
    fn extend_timeout(self, byte_count: usize) -> Self {
        Self { timeout: self.timeout + 2 * estimate_transfer_time(byte_count), ..self }
    }
}

/// Returns whether no member has any part of `segment`.
pub fn is_lost(segment: &Segment, topology: &Topology) -> bool {
    segment.copies.iter().all(|(address, state)| *state == CopyState::Missing || !topology.members.contains(address))
}

impl Store {
    /// Returns the coordinators that may have `id`, the best first.
    pub fn list_sources(&self, id: SegmentId) -> LedgerResult<Vec<String>> {
        let (own_address, topology) = (self.ledger.get_rpc_address(), self.ledger.get_topology());
        let segment = self.find_segment(id).ok_or(LedgerError::QueryExpired)?;
        let mut holders: Vec<_> = segment
            .copies
            .iter()
            .filter(|(address, _)| *address != own_address && topology.members.contains(*address))
            .filter(|(address, state)| **state != CopyState::Missing || topology.live_members.contains(*address))
            .collect();
        holders.sort_by_key(|(address, state)| {
            let is_intact = matches!(state, CopyState::Intact { .. });
            (
                !topology.live_members.contains(*address),
                !is_intact,
                !topology.writable_members.contains(*address),
                self.latencies.rank_holder(address),
                topology.round_trips.get(*address),
            )
        });
        let own_copy = self.local.find_copy(id).map(|_| own_address);
        if own_copy.is_none() && !topology.members.is_empty() && is_lost(&segment, &topology) {
            return Err(LedgerError::QueryRemoved("every coordinator that held it has lost its disk".into()));
        }
        Ok(own_copy.into_iter().chain(holders.into_iter().map(|(address, _)| address)).cloned().collect())
    }

    /// Returns the first successful answer of a holder of segment `id`.
    pub async fn ask_holders<M: HolderMethod + Clone>(
        &self,
        id: SegmentId,
        policy: ReadPolicy,
        request: M,
    ) -> LedgerResult<M::Output> {
        let sources = self.list_sources(id)?;
        let (mut addresses, mut calls, mut causes) = (sources.iter(), FuturesUnordered::new(), Vec::new());
        loop {
            let address = addresses.next();
            let is_local = address.is_some_and(|address| address == self.ledger.get_rpc_address());
            let hedge_delay = policy.hedge_delay + if is_local { Duration::ZERO } else { policy.transfer_time };
            calls
                .extend(address.map(|address| self.call_holder(address, policy.lane, policy.timeout, request.clone())));
            match timeout(hedge_delay, calls.next()).await {
                Ok(Some(Ok(output))) => return Ok(output),
                Ok(Some(Err(error))) => causes.push(error),
                Ok(None) => break,
                Err(_) => {}
            }
        }
        if causes.iter().all(|cause| matches!(cause, LedgerError::QueryRemoved(_)))
            && let Some(cause) = causes.pop()
        {
            return Err(cause);
        }
        let causes: Vec<_> = causes.iter().map(LedgerError::to_string).collect();
        // The holders may have removed the segment before this node learned of its expiry.
        self.pass_barrier().await?;
        self.list_sources(id)?;
        Err(LedgerError::Unavailable(format!(
            "segment {id:016x} is readable at none of {sources:?}: {}",
            causes.join("; ")
        )))
    }

    pub async fn measure_holder_damage(
        &self,
        address: &str,
        id: SegmentId,
        offsets: Range<u32>,
    ) -> LedgerResult<Option<u32>> {
        self.call_holder(address, BULK_READ.lane, BULK_READ.timeout, MeasureDamage(id, offsets)).await
    }

    /// Returns the number of bytes at the start of the range of `request` that no holder has.
    ///
    /// Every holder must answer, unless one has recorded the loss before.
    async fn measure_loss(&self, request: &ReadSpans) -> LedgerResult<u32> {
        self.pass_barrier().await?;
        let sources = self.list_sources(request.segment)?;
        let calls = sources.iter().map(|address| async move {
            let size = self.measure_holder_damage(address, request.segment, request.offsets.clone()).await?;
            let read = self.call_holder(address, BULK_READ.lane, BULK_READ.timeout, request.clone()).await;
            LedgerResult::Ok((
                if read.is_ok() { Some(0) } else { size },
                matches!(read, Err(LedgerError::QueryRemoved(_))),
            ))
        });
        let mut answers = join_all(calls).await;
        if answers.iter().flatten().any(|(_, is_recorded)| *is_recorded) {
            answers.retain(Result::is_ok);
        }
        let answers = answers.into_iter().collect::<LedgerResult<Vec<_>>>()?;
        Ok(answers.into_iter().filter_map(|(size, _)| size).min().unwrap_or(0))
    }

    /// Reads the committed frame at `location`.
    pub async fn read_frame(&self, location: Location) -> LedgerResult<Frame> {
        let Location { segment, offset, size } = location;
        // A writer learns of its commit before it applies it.
        if self.find_segment(segment).is_none() {
            self.pass_barrier().await?;
        }
        let request = ReadSpans { segment, offsets: offset..offset + size, max_size: size };
        let lane = if size > PAGE_SIZE { Lane::Bulk } else { Lane::Interactive };
        let transfer_time = estimate_transfer_time(size as usize);
        let policy = ReadPolicy { lane, transfer_time, ..INTERACTIVE_READ }.extend_timeout(size as usize);
        let frame = split_frames(segment, offset, self.ask_holders(segment, policy, request).await?).pop();
        frame
            .ok_or_else(|| LedgerError::QueryRemoved("it was released, or erased with a site that it consulted".into()))
    }
}

/// Reads the first `length` bytes of a segment in order.
pub struct FrameCursor<'a> {
    store: &'a Store,
    request: ReadSpans,
    /// The ranges that were skipped, because they are damaged at every holder.
    pub lost_ranges: Vec<Range<u32>>,
}

impl<'a> FrameCursor<'a> {
    pub fn new(store: &'a Store, segment: SegmentId, length: u32) -> Self {
        Self { store, request: ReadSpans { segment, offsets: 0..length, max_size: PAGE_SIZE }, lost_ranges: Vec::new() }
    }

    /// Returns the next frames that are not erased, or `None` at the end.
    pub async fn read_page(&mut self) -> LedgerResult<Option<Vec<Frame>>> {
        let (segment, offset) = (self.request.segment, self.request.offsets.start);
        if self.request.offsets.is_empty() {
            return Ok(None);
        }
        // A page has at least one frame, of any size.
        let policy = BULK_READ.extend_timeout(self.request.offsets.len());
        let spans = match self.store.ask_holders(segment, policy, self.request.clone()).await {
            Ok(spans) => spans,
            Err(error) => {
                let size @ 1.. = self.store.measure_loss(&self.request).await? else {
                    return Err(error);
                };
                self.lost_ranges.push(offset..offset + size);
                vec![Span::Erased(size)]
            }
        };
        self.request.offsets.start += spans.iter().map(Span::get_size).sum::<u32>();
        Ok(Some(split_frames(segment, offset, spans)))
    }
}
