//! Keeps several appends to a distant follower in flight. An entry would otherwise wait for up to two round trips.

use std::collections::VecDeque;
use std::time::Duration;

use futures::stream::{self, FuturesOrdered};
use futures::{Stream, StreamExt};
use openraft::raft::{AppendEntriesRequest, AppendResult};
use tokio::time::{Instant, sleep_until};

use super::network::{Network, RpcResult};
use super::{Types, get_commands};
use crate::command::Command;

/// A near follower answers within this time, and the entries that arrive meanwhile share the next append.
const APPEND_INTERVAL: Duration = Duration::from_millis(10);
const MAX_APPEND_COUNT: usize = 24;
/// An append of more entries lets a follower catch up, and gets the link for itself.
const MAX_OVERLAPPED_ENTRY_COUNT: usize = 32;

struct Pipeline<S, F: Future> {
    /// `None` after its end.
    requests: Option<S>,
    responses: FuturesOrdered<F>,
    /// The size of the request of each of `responses`.
    request_sizes: VecDeque<usize>,
    /// From this time, a request need not wait for `responses`.
    overlap_time: Option<Instant>,
}

pub fn estimate_append_size(request: &AppendEntriesRequest<Types>) -> usize {
    request.entries.iter().flat_map(get_commands).map(Command::estimate_size).sum()
}

/// Yields the responses in the order of `requests`, up to the first one that is not a success.
pub fn stream_appends(
    network: &Network,
    requests: impl Stream<Item = AppendEntriesRequest<Types>> + Unpin,
) -> impl Stream<Item = RpcResult<AppendResult<Types>>> {
    let pipeline = Pipeline {
        requests: Some(requests),
        responses: FuturesOrdered::new(),
        request_sizes: VecDeque::new(),
        overlap_time: None,
    };
    stream::unfold(Some(pipeline), move |pipeline| async move {
        let mut pipeline = pipeline?;
        loop {
            let Pipeline { requests, responses, request_sizes, overlap_time } = &mut pipeline;
            let is_overlapped = !responses.is_empty();
            let can_send = !is_overlapped || (overlap_time.is_some() && responses.len() < MAX_APPEND_COUNT);
            let can_send = can_send && requests.is_some();
            let take_request = async {
                if let Some(time) = overlap_time.filter(|_| is_overlapped) {
                    sleep_until(time).await;
                }
                requests.as_mut()?.next().await
            };
            tokio::select! {
                biased;
                Some(response) = responses.next() => {
                    request_sizes.pop_front();
                    let has_succeeded = matches!(response, Ok(Ok(_)));
                    return Some((response, has_succeeded.then_some(pipeline)));
                }
                request = take_request, if can_send => match request {
                    Some(request) => {
                        let is_small = request.entries.len() <= MAX_OVERLAPPED_ENTRY_COUNT;
                        *overlap_time = is_small.then(|| Instant::now() + APPEND_INTERVAL);
                        request_sizes.push_back(estimate_append_size(&request));
                        responses.push_back(network.send_append(request, is_overlapped, request_sizes.iter().sum()));
                    }
                    None => *requests = None,
                },
                else => return None,
            }
        }
    })
}
