//! Merges the lines of one variant by sample, over records of several files.

use fedvar_evaluate::sample_set::SampleSet;
use fedvar_genome::variant::{Variant, VariantCounts};
use fedvar_protocol::dataset::SampleNumbering;

use crate::genotypes::{CARRIER_CLASSES, CallClass, Dosage};
use crate::records::{ColumnSet, RecordAllele, RecordBatch, Records, add_carriers};

/// The lines of a file are nearly sorted, but in runs that are too short for the standard sort to detect.
/// Insertion over up to this many lines sorts them, or at least lengthens the runs.
const MAX_INSERTION_DISTANCE: usize = 16;

/// Records of one file, with the map from its sample columns to the dataset's sample numbers.
#[derive(Clone, Copy)]
pub struct RecordSource<'a> {
    pub records: &'a Records,
    /// It has a number for every sample column of the file.
    pub numbering: &'a SampleNumbering,
}

/// One ALT of one record of one file.
#[derive(Clone, Copy)]
pub(crate) struct Line<'a> {
    pub allele: &'a RecordAllele,
    batch: &'a RecordBatch,
    numbering: &'a SampleNumbering,
}

#[inline]
pub(crate) fn get_sample_number(numbering: &SampleNumbering, column: u32) -> u32 {
    match numbering {
        SampleNumbering::Consecutive { first_number } => first_number + column,
        SampleNumbering::Explicit(numbers) => numbers[column as usize],
    }
}

impl<'a> Line<'a> {
    pub fn variant(&self) -> &'a Variant {
        &self.allele.variant
    }

    pub fn insert_carriers(&self, carriers: &mut SampleSet) {
        let Some(calls) = self.allele.calls.as_ref().filter(|_| self.allele.counts.carrier_count > 0) else { return };
        for (class, _) in CARRIER_CLASSES {
            match (self.batch.get_class(calls, class), self.numbering) {
                (ColumnSet::Bitmap(words), &SampleNumbering::Consecutive { first_number }) => {
                    carriers.insert_bitmap(words, first_number);
                }
                (columns, numbering) => {
                    columns.for_each(|column| carriers.insert(get_sample_number(numbering, column)))
                }
            }
        }
        for carrier in self.batch.get_other_carriers(calls) {
            carriers.insert(get_sample_number(self.numbering, carrier.column));
        }
    }
}

/// Returns the lines of `sources` whose variant `is_selected`, in the order of their variants.
pub(crate) fn sort_lines<'a>(sources: &[RecordSource<'a>], is_selected: impl Fn(&Variant) -> bool) -> Vec<Line<'a>> {
    let (mut lines, mut is_sorted) = (Vec::<Line<'a>>::new(), true);
    for &RecordSource { records, numbering } in sources {
        let source_start = lines.len();
        for batch in &records.batches {
            for allele in batch.alleles.iter().filter(|allele| is_selected(&allele.variant)) {
                let is_out_of_order =
                    |lines: &[Line<'_>]| lines.last().is_some_and(|line| *line.variant() > allele.variant);
                let min_index = lines.len().saturating_sub(MAX_INSERTION_DISTANCE).max(source_start);
                let mut index = lines.len();
                while is_out_of_order(&lines[..index]) {
                    if index == min_index {
                        is_sorted = false;
                        break;
                    }
                    index -= 1;
                }
                lines.insert(index, Line { allele, batch, numbering });
            }
        }
    }
    if !is_sorted {
        lines.sort_by_key(Line::variant);
    }
    lines
}

/// Splits sorted `lines` into runs that differ at most in their span end.
pub(crate) fn group_by_alleles<'a, 'b>(lines: &'b [Line<'a>]) -> impl Iterator<Item = &'b [Line<'a>]> {
    lines.chunk_by(|left, right| {
        let (left, right) = (left.variant(), right.variant());
        (left.position, &left.reference, &left.alternate) == (right.position, &right.reference, &right.alternate)
    })
}

/// Splits a result of [`group_by_alleles`] into the lines of each variant.
pub(crate) fn group_by_end<'a, 'b>(lines: &'b [Line<'a>]) -> impl Iterator<Item = &'b [Line<'a>]> {
    lines.chunk_by(|left, right| left.variant().end == right.variant().end)
}

/// Adds the counts of one variant in two sets of samples that are disjoint.
pub(crate) fn add_counts(left: VariantCounts, right: VariantCounts) -> VariantCounts {
    VariantCounts {
        carrier_count: left.carrier_count.saturating_add(right.carrier_count),
        allele_count: left.allele_count.saturating_add(right.allele_count),
        homozygous_count: left.homozygous_count.saturating_add(right.homozygous_count),
        hemizygous_count: left.hemizygous_count.saturating_add(right.hemizygous_count),
        filtered_carrier_count: left.filtered_carrier_count.saturating_add(right.filtered_carrier_count),
        called_sample_count: left.called_sample_count.saturating_add(right.called_sample_count),
        allele_number: left.allele_number.saturating_add(right.allele_number),
        has_uncounted_evidence: left.has_uncounted_evidence || right.has_uncounted_evidence,
    }
}

/// The maximum over the lines merged so far.
#[derive(Clone, Copy, Default)]
struct SampleState {
    dosage: Dosage,
    called_count: u8,
    is_filtered_carrier: bool,
}

/// Scratch space for merging.
#[derive(Default)]
pub(crate) struct LineMerger {
    /// By sample number. Every entry has its default value between merges.
    states: Vec<SampleState>,
    /// By sample column, for one line.
    called_counts: Vec<u8>,
}

impl LineMerger {
    /// Returns the counts of `lines`, in which each sample counts once, with its highest dosage.
    pub fn merge_counts(&mut self, lines: &[Line<'_>]) -> VariantCounts {
        if let [line] = lines {
            return line.allele.counts;
        }
        if have_ascending_samples(lines) {
            return lines.iter().map(|line| line.allele.counts).fold(VariantCounts::default(), add_counts);
        }
        lines.iter().for_each(|line| self.add_line(line));
        let has_uncounted_evidence = lines.iter().any(|line| line.allele.counts.has_uncounted_evidence);
        let mut counts = VariantCounts { has_uncounted_evidence, ..VariantCounts::default() };
        for line in lines.iter().filter(|line| line.allele.calls.is_some()) {
            for column in 0..line.batch.sample_count {
                // Taking the state counts a sample at its first line only.
                let state = std::mem::take(&mut self.states[get_sample_number(line.numbering, column) as usize]);
                counts.called_sample_count += u32::from(state.called_count > 0);
                counts.allele_number = counts.allele_number.saturating_add(state.called_count.into());
                if state.dosage.copy_count > 0 {
                    counts.filtered_carrier_count += u32::from(state.is_filtered_carrier);
                    add_carriers(&mut counts, state.dosage, 1);
                }
            }
        }
        counts
    }

    /// Returns the counts of a result of [`group_by_alleles`] over all its ends.
    ///
    /// Each end is a variant, so their alleles add up, while each sample still counts once.
    pub fn merge_ends(&mut self, lines: &[Line<'_>]) -> VariantCounts {
        let allele_count =
            group_by_end(lines).map(|lines| self.merge_counts(lines).allele_count).fold(0, u32::saturating_add);
        VariantCounts { allele_count, ..self.merge_counts(lines) }
    }

    fn add_line(&mut self, line: &Line<'_>) {
        let Line { allele: RecordAllele { calls: Some(calls), .. }, batch, numbering } = *line else { return };
        let (states, called_counts) = (&mut self.states, &mut self.called_counts);
        called_counts.clear();
        called_counts.resize(batch.sample_count as usize, 2);
        batch.get_class(calls, CallClass::Uncalled).for_each(|column| called_counts[column as usize] = 0);
        batch.get_class(calls, CallClass::SinglyCalled).for_each(|column| called_counts[column as usize] = 1);
        for call in batch.get_polyploid_calls(calls) {
            called_counts[call.column as usize] = call.called_count;
        }
        for (column, &called_count) in (0..).zip(called_counts.iter()) {
            let number = get_sample_number(numbering, column) as usize;
            if number >= states.len() {
                states.resize(number + 1, SampleState::default());
            }
            states[number].called_count = states[number].called_count.max(called_count);
        }
        let mut add_carrier = |column: u32, dosage: Dosage| {
            let state = &mut states[get_sample_number(numbering, column) as usize];
            state.dosage = state.dosage.max(dosage);
            state.is_filtered_carrier |= !line.allele.is_passing;
        };
        for (class, dosage) in CARRIER_CLASSES {
            batch.get_class(calls, class).for_each(|column| add_carrier(column, dosage));
        }
        batch.get_other_carriers(calls).iter().for_each(|carrier| add_carrier(carrier.column, carrier.dosage));
    }
}

/// Returns whether each line's sample numbers follow the previous line's, so that none is shared.
fn have_ascending_samples(lines: &[Line<'_>]) -> bool {
    let mut next_number = 0;
    lines.iter().filter(|line| line.allele.calls.is_some()).all(|line| match *line.numbering {
        SampleNumbering::Consecutive { first_number } => {
            first_number >= std::mem::replace(&mut next_number, first_number + line.batch.sample_count)
        }
        SampleNumbering::Explicit(_) => false,
    })
}
