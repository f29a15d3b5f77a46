//! Predicts which queries would add to the queue of a congested site.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use super::placement::{hash_text, mix_hash};
use crate::plan::Plan;

const SLOT_COUNT: usize = 1 << 16;
/// Loci are remembered in aligned windows of 64 kb.
const WINDOW_SHIFT: u32 = 16;
const LIFETIME_S: u8 = 20;

/// The windows in which a query was recently answered from the workers' memory alone.
///
/// A wrong prediction only admits or refuses one query. Windows that share a slot count as one.
pub(crate) struct CachedWindows(Box<[AtomicU8]>);

impl Default for CachedWindows {
    fn default() -> Self {
        Self((0..SLOT_COUNT).map(|_| AtomicU8::new(0)).collect())
    }
}

impl CachedWindows {
    fn find_slot(&self, plan: &Plan) -> Option<&AtomicU8> {
        let locus = plan.target.loci.first()?;
        let contig_hash = hash_text(plan.target.contigs[locus.contig_index as usize].key.as_str());
        Some(&self.0[mix_hash(contig_hash, locus.interval.start >> WINDOW_SHIFT) as usize % SLOT_COUNT])
    }

    pub fn is_cached(&self, plan: &Plan) -> bool {
        self.find_slot(plan).is_some_and(|slot| slot.load(Relaxed) > 0)
    }

    pub fn mark_cached(&self, plan: &Plan) {
        if let Some(slot) = self.find_slot(plan).filter(|slot| slot.load(Relaxed) < LIFETIME_S) {
            slot.store(LIFETIME_S, Relaxed);
        }
    }

    /// Call it once a second.
    pub(super) fn age_windows(&self) {
        self.0.iter().for_each(|slot| slot.store(slot.load(Relaxed).saturating_sub(1), Relaxed));
    }
}
