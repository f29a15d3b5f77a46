//! Turns the fields of VCF and BCF records into normalized alleles.

use std::collections::BTreeSet;

use fedvar_genome::interval::{Interval, MAX_POSITION, overlaps_any};
use fedvar_genome::normalize::{AlleleKind, SpanFields, classify_allele, normalize_allele, normalize_snv};
use fedvar_protocol::task::MAX_BOUNDED_INSERTION_LENGTH;

use super::RecordDecoder;
use crate::genotypes::Genotypes;
use crate::records::{RecordAllele, RecordBatch, RecordStatistics, Records, UnindexedStart, require_memory_limit};
use crate::{FormatError, Result};

/// The limit of the length of REF times the number of ALTs, since each ALT is trimmed against REF.
const MAX_EXPANDED_REFERENCE_SIZE: usize = 256 << 20;

/// Merging the ALTs of one record that are the same variant takes a pass over all samples for each.
const MAX_DUPLICATE_ALLELE_COUNT: usize = 1000;

/// The `min_shift` of the finest index in use. A span inside one such window is in the same bin however it is cut.
const MIN_WINDOW_SHIFT: u32 = 6;

/// One more than the largest number of ALTs. Longer INFO vectors are cut to this size.
pub(super) const MAX_ALLELE_COUNT: usize = 1 << 16;

#[derive(Clone, Copy, Debug)]
pub(super) enum InfoKey {
    End,
    Length,
    AlleleCount,
}

impl InfoKey {
    pub fn name(self) -> &'static str {
        match self {
            Self::End => "END",
            Self::Length => "SVLEN",
            Self::AlleleCount => "AC",
        }
    }
}

/// The fields of a record before FORMAT.
pub(super) trait SiteFields {
    fn position(&self) -> u64;

    fn reference(&self) -> &[u8];

    fn alternates(&self) -> impl Iterator<Item = &[u8]>;

    /// FILTER is `PASS` or `.`.
    fn is_passing(&self) -> bool;

    /// Returns the values of an INFO key (none if it is absent), or `None` if they are not numbers.
    fn parse_info_values(&self, key: InfoKey) -> Option<Vec<Option<i64>>>;

    /// Returns the span end that the record stores for indexers, if it has one besides INFO/END.
    fn stored_end(&self) -> Option<u64>;
}

/// Parses a comma-separated list of numbers, in which `.` is a missing value.
pub(super) fn parse_number_list(text: &[u8]) -> Option<Vec<Option<i64>>> {
    let parse_number = |number| match number {
        "" | "." => Some(None),
        _ => number.parse::<f64>().ok().map(|number| number.is_finite().then_some(number as i64)),
    };
    str::from_utf8(text).ok()?.split(',').take(MAX_ALLELE_COUNT).map(parse_number).collect()
}

pub(super) fn describe_invalid_record(position: u64, reason: impl ToString) -> FormatError {
    FormatError::InvalidRecord { position, reason: reason.to_string() }
}

/// What the decoder must do with a record after its site fields.
#[derive(PartialEq, Eq)]
pub(super) enum NextStep {
    Stop,
    Skip,
    ScanGenotypes,
}

pub(super) struct RecordCollector<'a> {
    pub decoder: &'a RecordDecoder<'a>,
    pub genotypes: &'a mut Genotypes,
    statistics: RecordStatistics,
    batch: RecordBatch,
    /// The allele indexes of the current record's kept alleles, which are the last in `batch`.
    selected_alleles: Vec<u16>,
}

impl<'a> RecordCollector<'a> {
    pub fn new(decoder: &'a RecordDecoder<'a>, genotypes: &'a mut Genotypes) -> Self {
        let batch = RecordBatch::new(decoder.sample_count);
        Self { decoder, genotypes, statistics: RecordStatistics::default(), batch, selected_alleles: Vec::new() }
    }

    /// Starts a record. After [`NextStep::ScanGenotypes`], [`Self::store_alleles`] ends it.
    pub fn select_alleles(&mut self, site: &impl SiteFields) -> Result<NextStep> {
        let (decoder, statistics, position) = (self.decoder, &mut self.statistics, site.position());
        statistics.require_sorted(position)?;
        if position > decoder.last_position {
            statistics.has_stopped_early = true;
            return Ok(NextStep::Stop);
        }
        let parse_allele =
            |text| decode_allele(text).ok_or_else(|| describe_invalid_record(position, "an allele is not UTF-8"));
        let reference = parse_allele(site.reference())?;
        let alternate_count = site.alternates().count();
        if reference.is_empty() {
            return Err(describe_invalid_record(position, "REF is empty"));
        }
        if alternate_count >= MAX_ALLELE_COUNT || alternate_count * reference.len() > MAX_EXPANDED_REFERENCE_SIZE {
            let reason = format!("{alternate_count} ALTs with a REF of {} bases exceed the limit", reference.len());
            return Err(describe_invalid_record(position, reason));
        }
        let is_passing = site.is_passing();
        let is_selected = |span| (is_passing || !decoder.pass_only) && overlaps_any(decoder.intervals, span);
        let reference_end = position + reference.len() as u64 - 1;
        let (mut span_values, mut variant_start, mut variant_end) = (None, 0, 0);
        self.selected_alleles.clear();
        for (index, alternate) in site.alternates().enumerate() {
            if let Some(variant) = normalize_snv(position, reference.as_bytes(), alternate) {
                variant_end = variant_end.max(variant.end);
                if is_selected(variant.span()) {
                    self.batch.push_allele(variant, is_passing);
                    self.selected_alleles.push(index as u16 + 1);
                }
                continue;
            }
            let alternate = parse_allele(alternate)?;
            let mut span_fields = SpanFields::default();
            if alternate.starts_with('<') && classify_allele(alternate) == AlleleKind::Symbolic {
                let values = span_values.take().map_or_else(|| SpanValues::parse(site), Ok)?;
                span_fields = span_values.insert(values).get_fields(index, alternate_count);
                statistics.has_scan_evidence |= span_fields.length.is_some();
            }
            let Some(allele) = normalize_allele(position, reference, alternate, span_fields, decoder.sequence) else {
                continue;
            };
            if allele.left_shift > 0 {
                statistics.max_left_shift = statistics.max_left_shift.max(allele.left_shift);
                statistics.has_scan_evidence |=
                    reference.len().abs_diff(alternate.len()) > MAX_BOUNDED_INSERTION_LENGTH;
            }
            variant_start = variant_start.max(allele.variant.position);
            variant_end = variant_end.max(allele.variant.end);
            if is_selected(allele.variant.span()) {
                self.batch.push_allele(allele.variant, is_passing);
                self.selected_alleles.push(index as u16 + 1);
            }
        }
        let get_window = |position: u64| position.saturating_sub(1) >> MIN_WINDOW_SHIFT;
        if decoder.measures_spans || get_window(variant_end) > get_window(position) {
            // Indexers before htslib 1.22 ignore SVLEN, and prefer an END that is not below POS to REF.
            let declared_end = site.parse_info_values(InfoKey::End).and_then(|values| get_first_position(&values));
            let indexed_end =
                site.stored_end().or(declared_end.filter(|&end| end >= position)).unwrap_or(reference_end);
            let span = Interval::new(position, variant_end);
            statistics.extend_left_margin(variant_end.saturating_sub(indexed_end), Some(span));
            if variant_start > indexed_end {
                let changed_bits = indexed_end.saturating_sub(1) ^ (variant_start - 1);
                let unindexed_start = UnindexedStart { changed_bits, span: Interval::new(position, variant_start) };
                statistics.unindexed_start = statistics.unindexed_start.max(Some(unindexed_start));
            }
        }
        if let Some(sequence) = decoder.sequence.filter(|_| decoder.measures_spans && span_values.is_none()) {
            statistics.compare_first_base(position, reference.as_bytes(), sequence);
        }
        statistics.record_count += 1;
        statistics.first_position.get_or_insert(position);
        statistics.last_position = position;
        statistics.max_end = statistics.max_end.max(reference_end).max(variant_end);
        if self.selected_alleles.is_empty() {
            return Ok(NextStep::Skip);
        }
        if self.selected_alleles.len() > MAX_DUPLICATE_ALLELE_COUNT {
            require_duplicate_limit(position, self.batch.get_last_alleles(self.selected_alleles.len()))?;
        }
        self.genotypes.reset(decoder.sample_count, alternate_count);
        Ok(NextStep::ScanGenotypes)
    }

    /// Completes the selected alleles, with the scanned genotypes if the record `has_genotypes`.
    pub fn store_alleles(&mut self, site: &impl SiteFields, has_genotypes: bool) -> Result<()> {
        if has_genotypes {
            self.batch.store_calls(&self.selected_alleles, self.genotypes);
        } else {
            let allele_counts = site.parse_info_values(InfoKey::AlleleCount).unwrap_or_default();
            let alleles = self.batch.get_last_alleles(self.selected_alleles.len());
            for (allele, &index) in alleles.iter_mut().zip(&self.selected_alleles) {
                allele.counts.has_uncounted_evidence = allele_counts.get(usize::from(index) - 1) != Some(&Some(0));
            }
        }
        require_memory_limit(self.batch.memory_size())
    }

    pub fn finish(self) -> Records {
        Records::new(self.statistics, self.batch)
    }
}

/// Returns `text` if it is UTF-8. Most alleles are one letter, for which a call of the validator is the main cost.
#[inline(always)]
fn decode_allele(text: &[u8]) -> Option<&str> {
    match *text {
        [letter @ b'A'..=b'Z'] => "ABCDEFGHIJKLMNOPQRSTUVWXYZ".get(usize::from(letter - b'A')..)?.get(..1),
        _ => str::from_utf8(text).ok(),
    }
}

/// Symbolic ALTs that differ only in their end count as duplicates, because they are merged too.
fn require_duplicate_limit(position: u64, alleles: &[RecordAllele]) -> Result<()> {
    let keys =
        alleles.iter().map(|RecordAllele { variant, .. }| (variant.position, &variant.reference, &variant.alternate));
    let duplicate_count = alleles.len() - keys.collect::<BTreeSet<_>>().len();
    if duplicate_count <= MAX_DUPLICATE_ALLELE_COUNT {
        return Ok(());
    }
    let reason =
        format!("{duplicate_count} of its ALTs repeat another, above the limit of {MAX_DUPLICATE_ALLELE_COUNT}");
    Err(describe_invalid_record(position, reason))
}

fn get_first_position(values: &[Option<i64>]) -> Option<u64> {
    u64::try_from((*values.first()?)?).ok().map(|position| position.min(MAX_POSITION))
}

/// The END and SVLEN of a record with a symbolic ALT.
struct SpanValues {
    end: Option<u64>,
    lengths: Vec<Option<i64>>,
}

impl SpanValues {
    fn parse(site: &impl SiteFields) -> Result<Self> {
        let parse_values = |key: InfoKey| {
            let describe_error =
                || describe_invalid_record(site.position(), format!("INFO/{} is not a number", key.name()));
            site.parse_info_values(key).ok_or_else(describe_error)
        };
        Ok(Self { end: get_first_position(&parse_values(InfoKey::End)?), lengths: parse_values(InfoKey::Length)? })
    }

    fn get_fields(&self, alternate_index: usize, alternate_count: usize) -> SpanFields {
        let length = self.lengths.get(if self.lengths.len() == 1 { 0 } else { alternate_index }).copied().flatten();
        SpanFields {
            end: self.end,
            length: length.map(|length| length.unsigned_abs().min(MAX_POSITION)),
            is_length_per_allele: alternate_count > 1 && self.lengths.len() == alternate_count,
            attributes: Default::default(),
        }
    }
}
