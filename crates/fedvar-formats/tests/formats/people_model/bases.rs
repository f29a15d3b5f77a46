//! What the files of a person state about one base, and who is a witness, by docs/reference/counts.md and docs/reference/verdicts.md.

use fedvar_genome::interval::Interval;
use fedvar_genome::variant::Variant;

use super::files::{File, RecordKind, get_symbolic_type, is_structural};
use super::{Model, Predicate};

/// Among a person's files, the highest state applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BaseState {
    Omitted,
    Missing,
    OnCalledLine,
    Called { ploidy: i32 },
}

/// The model has no insertions and no repeats, so these are the bases of the span without a deletion's anchor.
fn get_affected_bases(variant: &Variant) -> Interval {
    Interval::new(variant.end.min(variant.position + 1), variant.end)
}

fn create_probe(position: u64, is_structural: bool) -> Variant {
    Variant {
        position,
        reference: "A".into(),
        alternate: if is_structural { "<INV>" } else { "T" }.into(),
        end: position,
    }
}

impl File {
    /// Several columns of one person count like several files.
    fn get_base_state(&self, person: u32, position: u64, is_structural: bool) -> BaseState {
        let states = self.list_columns(person).map(|column| self.get_column_state(column, position, is_structural));
        states.fold(BaseState::Omitted, BaseState::max)
    }

    fn get_column_state(&self, column: usize, position: u64, is_structural: bool) -> BaseState {
        let (base, has_blocks) = (Interval::new(position, position), self.has_blocks_for(is_structural));
        let (mut state, [mut is_uncalled, mut is_half_called, mut is_carrier]) = (BaseState::Omitted, [false; 3]);
        for record in self.records.iter().filter(|record| record.span.contains(base) && !record.is_uncounted_evidence) {
            let (call, ploidy) = (&record.calls[column], record.calls[column].count_called_alleles());
            state = state.max(match record.kind {
                _ if ploidy == 0 => BaseState::Omitted,
                RecordKind::CopyNumberBlock if !is_structural => BaseState::Omitted,
                RecordKind::Block | RecordKind::CopyNumberBlock => BaseState::Called { ploidy },
                RecordKind::InvariantLine if !is_structural && !call.is_half_call() => BaseState::Called { ploidy },
                _ if has_blocks => BaseState::OnCalledLine,
                _ => BaseState::Omitted,
            });
            if is_structural {
                is_uncalled |= record.kind == RecordKind::CopyNumberBlock && ploidy == 0;
            } else if !record.is_structural {
                let is_affected = record.variants.iter().all(|(_, variant)| get_affected_bases(variant).contains(base));
                let can_continue_block = has_blocks && self.people.len() > 1;
                is_uncalled |= is_affected && ploidy == 0 && !can_continue_block;
                is_half_called |= is_affected && call.is_half_call();
                is_carrier |= call.alleles.iter().any(|&allele| allele > Some(0));
            }
        }
        match is_uncalled || is_half_called && !is_carrier {
            true if has_blocks => BaseState::Omitted,
            true => BaseState::Missing,
            false => state,
        }
    }
}

impl Model {
    /// A person is missing if they are at any affected base of a small `variant`, and called if they are at all.
    pub fn get_variant_state(&self, person: u32, variant: &Variant, is_covered: bool) -> BaseState {
        if is_structural(variant) {
            return self.get_base_state(person, variant.position, true, is_covered);
        }
        let bases = get_affected_bases(variant);
        let states = (bases.start..=bases.end).map(|position| self.get_base_state(person, position, false, is_covered));
        states.min_by_key(|&state| (state != BaseState::Missing, state)).unwrap()
    }

    /// Lines in files without blocks apply only if the person `is_covered`.
    fn get_base_state(&self, person: u32, position: u64, is_structural: bool, is_covered: bool) -> BaseState {
        let own_files = Vec::from_iter(self.files.iter().filter(|file| file.people.contains(&person)));
        let files = || own_files.iter().copied();
        let has_small_blocks =
            files().any(|file| file.content.has_reference_blocks) && self.declares_structural != Some(true);
        // Only a file of one person applies to a contig on which it has no record.
        let applies_to_contig = |file: &&File| !file.records.is_empty() || file.is_single_sample();
        let has_inherited_class = files().filter(applies_to_contig).any(|file| {
            file.content.has_reference_blocks && !file.content.covers_structural && self.covers_type(file, true)
        });
        let mut small_files = files().filter(|file| !file.records.is_empty() && file.content.covers_small);
        // With a gVCF that has its structural class only from its call set, all files of small variants must cover it.
        let has_structural_calls = has_inherited_class && small_files.all(|file| self.covers_type(file, true));
        let uses_small_state = if is_structural { has_structural_calls } else { is_covered || has_small_blocks };
        let small_states =
            files().filter(|_| uses_small_state).map(|file| file.get_base_state(person, position, false));
        let structural_files =
            files().filter(|file| is_structural && file.content.covers_structural && self.covers_type(file, true));
        let structural_states = structural_files.map(|file| file.get_base_state(person, position, true));
        small_states.chain(structural_states).fold(BaseState::Omitted, BaseState::max)
    }

    /// Returns whether one of `people` is a witness of `variant`, whose lines are those for which `is_match` holds.
    pub fn has_witness(&self, people: &[u32], variant: &Variant, is_match: Predicate) -> bool {
        people.iter().any(|&person| self.is_witness(people, person, variant, is_match))
    }

    /// Returns whether one of `people` has genotypes at half of the bases of `variant` that their files cover.
    fn has_span_witness(&self, people: &[u32], variant: &Variant) -> bool {
        // A person's state changes only at an edge of a record, of its affected bases, of a target or of a gap.
        let records = self.files.iter().flat_map(|file| &file.records);
        let spans = records.flat_map(|record| {
            let bases = record.variants.iter().map(|(_, variant)| get_affected_bases(variant));
            bases.chain([record.span])
        });
        let targets = self.target_sets.iter().chain(&self.dataset_targets).flatten().chain(&self.gaps);
        let edges = spans.chain(targets.copied()).flat_map(|span| [span.start, span.end.saturating_add(1)]);
        let mut starts = Vec::from_iter(edges.filter(|edge| (variant.position..=variant.end).contains(edge)));
        starts.extend([variant.position, variant.end + 1]);
        starts.sort_unstable();
        starts.dedup();
        people.iter().any(|&person| {
            let (mut called_count, mut covered_count) = (0, 0);
            for (&position, &next_position) in starts.iter().zip(&starts[1..]) {
                let probe = Variant { position, end: position, ..variant.clone() };
                let (counts, is_covered) = self.count_person(person, &probe, &|_| false);
                called_count += (next_position - position) * u64::from(counts.has_genotypes());
                covered_count += (next_position - position) * u64::from(is_covered);
            }
            covered_count > 0 && 2 * called_count >= covered_count
        })
    }

    fn is_witness(&self, people: &[u32], person: u32, variant: &Variant, is_match: Predicate) -> bool {
        let calls = self
            .list_lines(is_match)
            .flat_map(|(file, record)| file.list_columns(person).map(|column| &record.calls[column]));
        let calls = Vec::from_iter(calls.filter(|call| call.count_called_alleles() > 0));
        if calls.iter().any(|call| !call.is_half_call()) {
            return true;
        }
        let has_genotype = self.count_person(person, variant, is_match).0.has_genotypes();
        if is_structural(variant) || !has_genotype {
            let is_copy_number_change = matches!(get_symbolic_type(&variant.alternate), Some("DEL" | "DUP" | "CNV"));
            return has_genotype
                && calls.is_empty()
                && (!is_copy_number_change || self.has_span_witness(people, variant));
        }
        let bases = get_affected_bases(variant);
        let deletes_every_copy = |other: &Variant| {
            let is_deletion = other.reference.len() > 1 || get_symbolic_type(&other.alternate) == Some("DEL");
            is_deletion && get_affected_bases(other).contains(bases) && {
                let counts = self.count_person(person, other, &|line| line == other).0;
                counts.homozygous_count + counts.hemizygous_count > 0
            }
        };
        let has_genotype_at =
            |position| self.count_person(person, &create_probe(position, false), &|_| false).0.has_genotypes();
        (bases.start..=bases.end).all(has_genotype_at) && !self.list_variants().iter().any(deletes_every_copy)
    }

    /// Returns, for each base of `interval` that a file of `people` or a sites-only file covers or calls, whether it
    /// has a witness.
    pub fn list_base_witnesses(
        &self,
        people: &[u32],
        interval: Interval,
        is_structural: bool,
    ) -> impl Iterator<Item = bool> {
        (interval.start..=interval.end).filter_map(move |position| {
            let (probe, types) = (create_probe(position, is_structural), [is_structural]);
            let files = || self.list_covering_files(probe.span(), &types);
            let has_witness = files().any(|file| file.people.is_empty())
                || people.iter().any(|&person| self.count_person(person, &probe, &|_| false).0.has_genotypes());
            (has_witness || files().any(|file| file.has_person(people))).then_some(has_witness)
        })
    }
}
