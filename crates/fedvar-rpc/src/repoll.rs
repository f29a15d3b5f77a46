//! Keeps a task on its thread when it wakes itself.
//!
//! Channels, `FuturesUnordered` and HTTP connections wake the task that is polling them. Tokio treats that as a yield,
//! and wakes another thread to take the task over (journal/read-cost.md).

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::AcqRel;
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;
use tokio::task::coop::has_budget_remaining;

/// After this many polls in a row, the task yields its thread.
const MAX_POLL_COUNT: usize = 8;

const IS_POLLING: u8 = 1;
const IS_WOKEN: u8 = 2;

#[derive(Default)]
struct WakeState {
    flags: AtomicU8,
    task_waker: AtomicWaker,
}

impl Wake for WakeState {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.flags.fetch_or(IS_WOKEN, AcqRel) & IS_POLLING == 0 {
            self.task_waker.wake();
        }
    }
}

/// Runs `future`, and polls it again at once if it is woken while it is being polled.
pub async fn repoll_when_woken<T>(future: impl Future<Output = T>) -> T {
    let (mut future, state) = (pin!(future), Arc::new(WakeState::default()));
    let waker = Waker::from(state.clone());
    poll_fn(|context| {
        state.task_waker.register(context.waker());
        for _ in 0..MAX_POLL_COUNT {
            state.flags.swap(IS_POLLING, AcqRel);
            let result = future.as_mut().poll(&mut Context::from_waker(&waker));
            if result.is_ready() || state.flags.swap(0, AcqRel) & IS_WOKEN == 0 {
                return result;
            }
            if !has_budget_remaining() {
                break;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn wake_repeatedly(mut wake_count: usize) -> impl Future<Output = ()> {
        poll_fn(move |context| {
            let Some(remaining_count) = wake_count.checked_sub(1) else { return Poll::Ready(()) };
            wake_count = remaining_count;
            context.waker().wake_by_ref();
            Poll::Pending
        })
    }

    #[tokio::test]
    async fn future_yields_only_after_the_poll_limit() {
        assert!(repoll_when_woken(wake_repeatedly(MAX_POLL_COUNT - 1)).now_or_never().is_some());
        assert!(repoll_when_woken(wake_repeatedly(MAX_POLL_COUNT)).now_or_never().is_none());
        repoll_when_woken(wake_repeatedly(10 * MAX_POLL_COUNT)).await;
    }

    #[tokio::test]
    async fn no_wake_from_another_thread_is_lost() {
        let (sender, mut receiver) = tokio::sync::mpsc::channel(1);
        std::thread::spawn(move || (0..10_000).try_for_each(|value| sender.blocking_send(value)));
        let receive_values = async {
            for expected in 0..10_000 {
                assert_eq!(receiver.recv().await, Some(expected));
            }
        };
        repoll_when_woken(receive_values).await;
    }
}
