//! Calls to the holders of a segment, of which this node may be one.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fedvar_ledger::manifest::SegmentId;
use fedvar_ledger::{ExecutorId, LedgerError, LedgerResult};
use fedvar_rpc::{Lane, Method, Router};
use serde::{Deserialize, Serialize};

use super::frame::Span;
use crate::store::Store;

pub trait HolderMethod: Method<Response = LedgerResult<Self::Output>> {
    type Output;
    fn handle(self, store: &Store) -> impl Future<Output = LedgerResult<Self::Output>> + Send;
}

pub fn add_holder_method<M: HolderMethod>(router: Router, store: &Arc<Store>) -> Router {
    let store = store.clone();
    router.add_unary(move |request: M| {
        let store = store.clone();
        async move { request.handle(&store).await }
    })
}

impl Store {
    pub async fn call_holder<M: HolderMethod>(
        &self,
        address: &str,
        lane: Lane,
        timeout: Duration,
        request: M,
    ) -> LedgerResult<M::Output> {
        let call = async {
            if address == self.ledger.get_rpc_address() {
                return request.handle(self).await;
            }
            let response = self.transport.get_channel(address, lane).call(&request).await;
            response.map_err(|error| LedgerError::Unavailable(error.to_string()))?
        };
        let report_timeout =
            |_| LedgerError::Unavailable(format!("coordinator {address} did not answer within {timeout:?}"));
        tokio::time::timeout(timeout, call).await.map_err(report_timeout)?
    }
}

#[derive(Serialize, Deserialize)]
pub struct AppendFrames {
    /// The process that the segment counts on.
    pub incarnation: ExecutorId,
    pub segment: SegmentId,
    pub offset: u32,
    pub time_ms: u64,
    pub frames: Bytes,
}

impl Method for AppendFrames {
    const NAME: &str = "results.append_frames";
    type Response = LedgerResult<()>;
}

impl HolderMethod for AppendFrames {
    type Output = ();

    async fn handle(self, store: &Store) -> LedgerResult<()> {
        if self.incarnation != store.ledger.get_executor_id() {
            return Err(LedgerError::Unavailable("the holder of the segment has restarted".into()));
        }
        Ok(store.local.append_frames(self.segment, self.offset, self.frames, self.time_ms).await?)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ReadSpans {
    pub segment: SegmentId,
    /// Committed, and between frames.
    pub offsets: Range<u32>,
    pub max_size: u32,
}

impl Method for ReadSpans {
    const NAME: &str = "results.read_spans";
    type Response = LedgerResult<Vec<Span>>;
}

impl HolderMethod for ReadSpans {
    type Output = Vec<Span>;

    async fn handle(self, store: &Store) -> LedgerResult<Vec<Span>> {
        let spans = store.local.read_spans(self.segment, self.offsets, self.max_size).await?;
        if spans.is_empty() {
            Err(LedgerError::QueryRemoved("all of its copies were damaged".into()))
        } else {
            Ok(spans)
        }
    }
}

/// Asks in how many bytes at the start of a range the holder has no intact frame. `None` if it has no copy.
#[derive(Serialize, Deserialize)]
pub struct MeasureDamage(pub SegmentId, pub Range<u32>);

impl Method for MeasureDamage {
    const NAME: &str = "results.measure_damage";
    type Response = LedgerResult<Option<u32>>;
}

impl HolderMethod for MeasureDamage {
    type Output = Option<u32>;

    async fn handle(self, store: &Store) -> LedgerResult<Option<u32>> {
        store.pass_barrier().await?;
        let length = store.find_segment(self.0).ok_or(LedgerError::QueryExpired)?.length;
        Ok(store.local.measure_damage(self.0, self.1, length).await?)
    }
}
