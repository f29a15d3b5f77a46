//! Whether anybody was examined for a target.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// A variant in a region that has people on its lines, by the hash of its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ListedVariant {
    /// [`Witnesses::has_call`] counts as its call.
    Small(u64),
    /// Only a call on its own lines counts, because some callers list what they found without a called GT.
    Structural(u64),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witnesses {
    /// A person's files, or a sites-only file, would have shown the target.
    pub has_witness: bool,
    /// A dataset lists the target without a genotype, so people who are assumed to be reference do not suffice.
    pub needs_call: bool,
    /// Somebody is called for the whole target, on its line or in a reference block.
    pub has_call: bool,
    /// Whether somebody is called for each variant of a region that needs a call.
    variant_calls: BTreeMap<ListedVariant, bool>,
}

impl Witnesses {
    #[inline]
    pub fn new(has_witness: bool) -> Self {
        Self { has_witness, ..Self::default() }
    }

    /// Records that `variant` needs a call in some dataset, and whether it `is_called` in this one.
    pub fn add_listed_variant(&mut self, variant: ListedVariant, is_called: bool) {
        *self.variant_calls.entry(variant).or_default() |= is_called;
    }

    #[inline]
    pub fn merge(&mut self, other: &Self) {
        self.has_witness |= other.has_witness;
        self.needs_call |= other.needs_call;
        self.has_call |= other.has_call;
        for (&variant, &is_called) in &other.variant_calls {
            self.add_listed_variant(variant, is_called);
        }
    }

    /// Requires a call of each variant for which `other` has none, and takes none of its calls.
    pub fn require_calls(&mut self, other: &Self) {
        for (&variant, _) in other.variant_calls.iter().filter(|(_, is_called)| !**is_called) {
            self.add_listed_variant(variant, false);
        }
    }

    /// Returns whether the target, or a variant in it, needs a call that nobody has.
    #[inline]
    pub fn lacks_call(&self) -> bool {
        let lacks_variant_call = |(variant, &is_called): (&ListedVariant, &bool)| match variant {
            ListedVariant::Small(_) => !is_called && !self.has_call,
            ListedVariant::Structural(_) => !is_called,
        };
        (self.needs_call && !self.has_call) || self.variant_calls.iter().any(lacks_variant_call)
    }

    #[inline]
    pub(crate) fn supports_absent(&self) -> bool {
        self.has_witness && !self.lacks_call()
    }
}
