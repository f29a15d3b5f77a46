//! The possible intervals of symbolic alleles in their repeats, by docs/reference/verdicts.md.

use std::collections::BTreeSet;

use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;
use fedvar_testkit::oracle::alignment::Reference;

use super::composites::RepeatReference;
use super::people_model::{Model, get_symbolic_type};

/// The bases beside a symbolic allele that its other placements cover. Alleles with equal flanks are one possible variant.
#[derive(Clone, PartialEq, Eq)]
pub struct Flank {
    pub interval: Interval,
    span: Interval,
    type_name: &'static str,
}

impl Flank {
    /// No allele of the model has a placement further left, because its POS has the only `A` of the repeat's unit.
    pub fn from_variant(variant: &Variant) -> Option<Self> {
        let (type_name, span) = (get_symbolic_type(&variant.alternate)?, variant.span());
        let has_equal_bases =
            |shift: &u64| RepeatReference.get_base(span.start + shift) == RepeatReference.get_base(span.end + shift);
        assert!(!has_equal_bases(&0), "{variant:?} can shift left");
        let max_shift = (1..).take_while(has_equal_bases).last()?;
        Some(Self { interval: Interval::new(span.end + 1, span.end + max_shift), span, type_name })
    }

    fn belongs_to(&self, variant: &Variant) -> bool {
        Self::from_variant(variant).as_ref() == Some(self)
    }

    /// Returns those of `people` who carry one of its alleles.
    pub fn list_carriers(&self, model: &Model, people: &[u32]) -> BTreeSet<u32> {
        let (mut carriers, is_match) = (BTreeSet::new(), |variant: &Variant| self.belongs_to(variant));
        for (file, record) in model.list_lines(&is_match) {
            for &(index, _) in record.variants.iter().filter(|(_, variant)| is_match(variant)) {
                let calls = file.people.iter().zip(&record.calls).filter(|(person, _)| people.contains(person));
                carriers
                    .extend(calls.filter(|(_, call)| call.alleles.contains(&Some(index))).map(|(person, _)| person));
            }
        }
        carriers
    }

    /// Returns whether a sites-only file lists one of its alleles, or one of `people` carries one or has no call on it.
    pub fn has_possible_carrier(&self, model: &Model, people: &[u32]) -> bool {
        !self.list_carriers(model, people).is_empty()
            || model.list_lines(&|variant| self.belongs_to(variant)).any(|(file, record)| {
                let mut calls = file.people.iter().zip(&record.calls);
                file.people.is_empty()
                    || calls.any(|(person, call)| people.contains(person) && call.count_called_alleles() == 0)
            })
    }
}
