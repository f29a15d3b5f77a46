//! An ordered parallel map in bounded memory.

use std::collections::VecDeque;
use std::sync::mpsc;

use anyhow::Result;
use rayon::ThreadPool;

/// Maps `items` on `pool` and consumes the outputs in order. At most `get_limit()` items are in progress; at a limit
/// of 1, the calling thread maps them.
pub fn map_in_order<T: Send, U: Send>(
    pool: &ThreadPool,
    get_limit: impl Fn() -> usize,
    items: impl Iterator<Item = Result<T>>,
    map: impl Fn(T) -> U + Sync,
    mut consume: impl FnMut(U) -> Result<()>,
) -> Result<()> {
    let map = &map;
    pool.in_place_scope_fifo(|tasks| {
        let mut receivers = VecDeque::new();
        for item in items {
            let (item, limit, (sender, receiver)) = (item?, get_limit().max(1), mpsc::sync_channel(1));
            if limit == 1 {
                let _ = sender.send(map(item));
            } else {
                tasks.spawn_fifo(move |_| drop(sender.send(map(item))));
            }
            receivers.push_back(receiver);
            for receiver in receivers.drain(..(receivers.len() + 1).saturating_sub(limit)) {
                consume(receiver.recv()?)?;
            }
        }
        receivers.into_iter().try_for_each(|receiver| consume(receiver.recv()?))
    })
}
