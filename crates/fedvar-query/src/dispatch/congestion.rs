//! Predicts which queries would add to the queue of a congested site.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use super::placement::{hash_text, mix_hash};
use crate::plan::{Plan, TargetForm};

const SLOT_COUNT: usize = 1 << 16;
/// Loci are remembered in aligned windows of 64 kb.
const WINDOW_SHIFT: u32 = 16;
const LIFETIME_S: u8 = 20;
/// An answer from memory adds 1 to the score of its window, and one that read a site subtracts this.
const READ_PENALTY: u8 = 3;
const MAX_SCORE: u8 = 12;
/// One answer from memory proves little, because many absent variants need no read.
const MIN_CACHED_SCORE: u8 = 2;

#[derive(Clone, Copy, Default)]
struct Window {
    /// Tells apart the windows that share a slot.
    tag: u16,
    score: u8,
    remaining_lifetime_s: u8,
}

impl Window {
    fn load(slot: &AtomicU32) -> Self {
        let [low, high, score, remaining_lifetime_s] = slot.load(Relaxed).to_le_bytes();
        Self { tag: u16::from_le_bytes([low, high]), score, remaining_lifetime_s }
    }

    /// Writes only a change, so that the slot of a hot window stays in every core's cache.
    fn store(self, slot: &AtomicU32) {
        let [low, high] = self.tag.to_le_bytes();
        let value = u32::from_le_bytes([low, high, self.score, self.remaining_lifetime_s]);
        if slot.load(Relaxed) != value {
            slot.store(value, Relaxed);
        }
    }
}

/// The windows in which most recent queries were answered from the workers' memory alone.
///
/// A wrong prediction only admits or refuses one query.
pub(crate) struct CachedWindows(Box<[AtomicU32]>);

impl Default for CachedWindows {
    fn default() -> Self {
        Self((0..SLOT_COUNT).map(|_| AtomicU32::new(0)).collect())
    }
}

impl CachedWindows {
    fn find_window(&self, plan: &Plan) -> Option<(&AtomicU32, Window)> {
        let locus = plan.target.loci.first()?;
        let contig_hash = hash_text(plan.target.contigs[locus.contig_index as usize].key.as_str());
        // A variant without a read says nothing about the pages of a region.
        let is_region = matches!(plan.target.form, TargetForm::Regions);
        let hash = mix_hash(contig_hash, 2 * (locus.interval.start >> WINDOW_SHIFT) + u64::from(is_region));
        let (slot, tag) = (&self.0[hash as usize % SLOT_COUNT], (hash >> 48) as u16);
        let window = Some(Window::load(slot)).filter(|window| window.tag == tag && window.remaining_lifetime_s > 0);
        Some((slot, window.unwrap_or(Window { tag, ..Window::default() })))
    }

    pub fn is_cached(&self, plan: &Plan) -> bool {
        self.find_window(plan).is_some_and(|(_, window)| window.score >= MIN_CACHED_SCORE)
    }

    pub fn record_answer(&self, plan: &Plan, has_read_site: bool) {
        match self.find_window(plan) {
            Some((slot, window)) if !has_read_site => {
                Window { score: MAX_SCORE.min(window.score + 1), remaining_lifetime_s: LIFETIME_S, ..window }
                    .store(slot)
            }
            Some((slot, window)) if window.score > 0 => {
                Window { score: window.score.saturating_sub(READ_PENALTY), ..window }.store(slot)
            }
            _ => {}
        }
    }

    /// Call it once a second.
    pub(super) fn age_windows(&self) {
        for slot in &self.0 {
            let window = Window::load(slot);
            Window { remaining_lifetime_s: window.remaining_lifetime_s.saturating_sub(1), ..window }.store(slot);
        }
    }
}
