//! Turns the fields of VCF and BCF records into normalized alleles, their calls and the called spans.

use std::collections::BTreeMap;

use fedvar_evaluate::{CalledSpan, RowKey};
use fedvar_genome::allele_spelling::canonicalize_alternate;
use fedvar_genome::ambiguity::has_indel_code;
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::{MIN_STRUCTURAL_CALLER_LENGTH, RecordKinds, SpanKind};
use fedvar_genome::interval::{Interval, MAX_POSITION, overlaps_any};
use fedvar_genome::interval_link::IntervalLink;
use fedvar_genome::normalize::{
    AlleleKind, SpanFields, classify_allele, compare_first_base, get_symbolic_id, normalize_allele, normalize_snv,
};
use fedvar_genome::possible_interval::{Placement, PossibleInterval, PossibleKey};
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_genome::survey::RecordOutline;
use fedvar_genome::variant::{Variant, VariantAttributes};
use fedvar_genome::variant_type::{MIN_STRUCTURAL_LENGTH, TypeSet};
use fedvar_protocol::file::FieldKey;

use super::RecordDecoder;
use super::calls::{CopyNumberAllele, CopyNumbers, scan_calls};
use super::fields::{
    MAX_ALLELE_COUNT, SampleFields, SiteFields, SymbolicInfo, describe_invalid_record, is_unspecified_allele,
    parse_allele_counts, restore_brackets,
};
use super::outline::{CallOutliner, FirstBases, classify_typed_line, classify_variant, is_repeat_record};
use super::possible_intervals::visit_possible_intervals;
use super::possible_rows::{PendingRows, store_uncalled_reads};
use super::quality::{CallJudge, JudgedCalls, ReadRule, may_have_phase};
use crate::genotypes::{CallClass, GenotypeError, Genotypes};
use crate::records::{RecordBatch, RecordStatistics, Records, require_memory_limit};
use crate::{FormatError, Result};

/// The limit of the length of REF times the number of ALTs, since each ALT is trimmed against REF.
const MAX_EXPANDED_REFERENCE_SIZE: usize = 256 << 20;
/// The limit of the ALTs of one record times its samples with a copy number, since each pair can give a carrier.
const MAX_COPY_NUMBER_CALL_COUNT: usize = 1 << 25;

/// A query merges the ALTs of one record that it matches, with a pass over all samples for each.
const MAX_DUPLICATE_ALLELE_COUNT: usize = 1000;

/// The kind of a line without a variant that covers nothing, and keeps its file from counting as empty.
const NO_CALLER_KIND: RecordKinds = RecordKinds::REFERENCE_REPEAT;

/// What the decoder must do with a record after its site fields.
#[derive(PartialEq, Eq)]
pub(super) enum NextStep {
    Stop,
    Skip,
    /// Scan GT and call [`RecordCollector::store_alleles`], or continue as for `ReadSamples`.
    ScanGenotypes,
    /// Call [`RecordCollector::read_samples`].
    ReadSamples,
}

/// What the site fields of the current record have shown.
#[derive(Clone, Copy)]
struct CurrentRecord {
    outline: RecordOutline,
    alternate_count: usize,
    last_variant_span: Option<Interval>,
    is_reference_block: bool,
    /// It is a block without an end, and not the next base after another one. Splitting `G,<NON_REF>` leaves such a
    /// line in a plain VCF, so it does not make the file a gVCF.
    is_isolated_base: bool,
    /// See [`is_segment_without_copy_number`]. Such a block applies only to structural variants.
    is_segment: bool,
    has_symbolic_allele: bool,
    /// The number of ALTs for which [`is_unspecified_allele`] holds.
    unspecified_count: usize,
    keeps_span: bool,
    /// It is a short line in the decoder's intervals, and has no ALT but `.` or its REF.
    lacks_alternate: bool,
}

impl CurrentRecord {
    #[inline(always)]
    fn new(span: Interval, alternate_count: usize) -> Self {
        let kinds = RecordKinds::default();
        let outline = RecordOutline {
            span,
            kinds,
            has_snv: false,
            has_indel: false,
            changes_copy_number: false,
            carrier_count: 0,
            snv_calls: Default::default(),
            matches_reference: None,
            is_exchanged: false,
            has_variant_span: false,
            left_shift: 0,
            row_extent: span,
        };
        Self {
            outline,
            alternate_count,
            last_variant_span: None,
            is_reference_block: false,
            is_isolated_base: false,
            is_segment: false,
            has_symbolic_allele: false,
            unspecified_count: 0,
            keeps_span: false,
            lacks_alternate: false,
        }
    }

    /// Some callers write a non-reference GT without an ALT.
    #[inline(always)]
    fn get_max_allele_index(&self) -> usize {
        if self.outline.kinds.contains(RecordKinds::VARIANT) { self.alternate_count } else { MAX_ALLELE_COUNT - 1 }
    }

    #[inline(always)]
    fn has_only_unspecified_alleles(&self) -> bool {
        self.unspecified_count > 0 && self.unspecified_count == self.alternate_count
    }

    #[inline(always)]
    fn get_span_kind(&self, samples: &impl SampleFields) -> SpanKind {
        match self.is_reference_block {
            false => SpanKind::Line,
            true if self.is_segment || samples.has_key(FieldKey::CopyNumber) => SpanKind::CopyNumberBlock,
            true => SpanKind::ReferenceBlock,
        }
    }
}

pub(super) struct RecordCollector<'a> {
    pub decoder: &'a RecordDecoder<'a>,
    pub genotypes: &'a mut Genotypes,
    statistics: RecordStatistics,
    batch: RecordBatch,
    outlines: Vec<RecordOutline>,
    /// For the `outlines` that are compared with the reference.
    first_bases: Vec<FirstBases>,
    interval_links: Vec<IntervalLink>,
    record: CurrentRecord,
    /// The allele indexes of the current record's kept alleles, which are the last in `batch`.
    selected_alleles: Vec<u16>,
    /// The current record's changes of copy number, whether or not they are kept.
    copy_number_alleles: Vec<CopyNumberAllele>,
    /// If the current record has several ALTs, the allele index and the hash of each structural one, kept or not.
    structural_hashes: Vec<(u16, u64)>,
    possible_rows: PendingRows,
    /// The key of the current record, if it overlaps those intervals and is a short line with only the ALT `.` or `*`.
    key_without_variant: Option<RowKey<'static>>,
    /// The distance from the file's positions to those of the variants.
    position_offset: u64,
    /// An outline still has to show whether the records have a call.
    seeks_call: bool,
    is_mitochondrial: bool,
    is_x: bool,
    call_outliner: CallOutliner,
    /// The record count and the position after the last block without an end.
    last_base_line: Option<(u64, u64)>,
    judge: CallJudge,
    /// By column, the index of its last span in `batch`.
    last_span_indexes: Vec<usize>,
}

impl<'a> RecordCollector<'a> {
    pub fn new(decoder: &'a RecordDecoder<'a>, genotypes: &'a mut Genotypes) -> Self {
        let key = (!decoder.is_autosome).then(|| ContigKey::new(decoder.contig_name));
        let key = key.map(|key| key.resolve_plink_alias().unwrap_or(key));
        Self {
            decoder,
            genotypes,
            statistics: RecordStatistics::default(),
            batch: RecordBatch::new(decoder.sample_count),
            outlines: Vec::new(),
            first_bases: Vec::new(),
            interval_links: Vec::new(),
            record: CurrentRecord::new(Interval::WHOLE_CONTIG, 0),
            selected_alleles: Vec::new(),
            copy_number_alleles: Vec::new(),
            structural_hashes: Vec::new(),
            possible_rows: PendingRows::new(decoder.has_people),
            key_without_variant: None,
            position_offset: decoder.moved_region.map_or(0, |region| region.on_x.start - region.on_y.start),
            seeks_call: decoder.measures_spans && decoder.sample_count > 0,
            is_mitochondrial: key.as_ref().is_some_and(ContigKey::is_mitochondrial),
            is_x: key.is_some_and(|key| key.as_str() == "X"),
            call_outliner: CallOutliner::new(decoder),
            last_base_line: None,
            judge: CallJudge::default(),
            last_span_indexes: vec![usize::MAX; if decoder.keeps_spans { decoder.sample_count as usize } else { 0 }],
        }
    }

    /// Starts a record.
    #[inline(always)]
    pub fn select_alleles(&mut self, site: &impl SiteFields) -> Result<NextStep> {
        let (decoder, position) = (self.decoder, site.position() + self.position_offset);
        self.statistics.require_sorted(position)?;
        if position > decoder.last_position {
            self.statistics.has_stopped_early = true;
            return Ok(NextStep::Stop);
        }
        let reference = parse_allele(site, site.reference())?;
        let alternate_count = site.alternates().count();
        if reference.is_empty() {
            return Err(describe_invalid_record(position, "REF is empty"));
        }
        if alternate_count >= MAX_ALLELE_COUNT || alternate_count * reference.len() > MAX_EXPANDED_REFERENCE_SIZE {
            let reason = format!("{alternate_count} ALTs with a REF of {} bases exceed the limit", reference.len());
            return Err(describe_invalid_record(position, reason));
        }
        self.record =
            CurrentRecord::new(Interval::new(position, position + reference.len() as u64 - 1), alternate_count);
        self.selected_alleles.clear();
        self.copy_number_alleles.clear();
        self.structural_hashes.clear();
        self.possible_rows.clear();
        self.normalize_alleles(site, reference)?;
        let (record, statistics) = (&mut self.record, &mut self.statistics);
        let has_variant = record.outline.kinds.contains(RecordKinds::VARIANT);
        if !has_variant && (decoder.keeps_spans || decoder.measures_spans) {
            let has_type = site.get_info_text(FieldKey::Type).is_some();
            match parse_block_end(site).filter(|_| reference.len() == 1) {
                _ if is_repeat_record(site) => {
                    record.outline.kinds.insert(NO_CALLER_KIND);
                    record.outline.kinds.insert(RecordKinds::REPEAT);
                }
                Some(end) => {
                    record.is_reference_block = true;
                    record.outline.span.end = position.max(end + self.position_offset);
                }
                None if reference.len() == 1 && record.has_only_unspecified_alleles() => {
                    let previous = self.last_base_line.replace((statistics.record_count + 1, position + 1));
                    record.is_reference_block = true;
                    record.is_isolated_base = previous != Some((statistics.record_count, position));
                }
                None if has_type || site.parse_end().is_some() || reference.len() as u64 > MIN_STRUCTURAL_LENGTH => {
                    record.outline.kinds.insert(NO_CALLER_KIND);
                    // FreeBayes can spell the whole block in REF. `read_samples` checks its FORMAT keys.
                    record.is_reference_block = !has_type
                        && record.has_only_unspecified_alleles()
                        && site.parse_end() == Some(record.outline.span.end - self.position_offset);
                }
                None => record.outline.kinds.insert(RecordKinds::SMALL),
            }
            if has_type && record.outline.span.base_count() > MIN_STRUCTURAL_CALLER_LENGTH && !is_repeat_record(site) {
                classify_typed_line(site, &mut record.outline.kinds);
            }
        }
        statistics.record_count += 1;
        statistics.first_position.get_or_insert(position);
        statistics.last_position = position;
        statistics.max_end = statistics.max_end.max(record.outline.span.end);
        if let Some(region) = decoder.moved_region.filter(|region| !region.on_x.contains(record.outline.span)) {
            match record.outline.span.intersect(region.on_x).filter(|_| has_variant) {
                Some(span) => self.store_crossing_record(span)?,
                None => self.batch.alleles.truncate(self.batch.alleles.len() - self.selected_alleles.len()),
            }
            return Ok(NextStep::Skip);
        }
        let span = record.outline.span;
        let is_in_intervals = overlaps_any(decoder.intervals, span);
        let is_short_line = !has_variant
            && record.unspecified_count == 0
            && decoder.has_people
            && span.base_count() < MIN_STRUCTURAL_LENGTH
            && is_in_intervals
            && parse_block_end(site).is_none()
            && site.get_info_text(FieldKey::Type).is_none()
            && !is_repeat_record(site);
        let is_invariant = is_short_line && site.alternates().all(|allele| matches!(allele, b"." | b"*"));
        record.lacks_alternate =
            is_short_line && site.alternates().all(|allele| allele == b"." || allele == site.reference());
        self.key_without_variant = is_invariant.then(|| {
            let key = RowKey::from_invariant_span(span);
            if site.alternates().any(|allele| allele == b"*") { RowKey { alternate: "*", ..key } } else { key }
        });
        if decoder.measures_spans {
            let outline = &mut record.outline;
            if decoder.sequence.is_some() && !record.has_symbolic_allele {
                self.first_bases.push(FirstBases::new(self.outlines.len(), site));
            }
            outline.has_variant_span = record.last_variant_span == Some(outline.get_aligned_span());
            self.outlines.push(record.outline);
        }
        record.keeps_span = decoder.keeps_spans && is_in_intervals;
        let is_selected = !self.selected_alleles.is_empty();
        if !decoder.has_people || !is_in_intervals {
            self.possible_rows.remove_placeholders();
        }
        let needs_fields = record.keeps_span
            || self.seeks_call
            || self.call_outliner.needs_genotypes(&record.outline)
            || is_invariant
            || record.lacks_alternate
            || !self.possible_rows.is_empty()
            || is_selected && decoder.sample_count == 1
            || decoder.measures_spans && (record.is_reference_block || has_variant)
            || is_selected && record.has_symbolic_allele;
        if !needs_fields && !is_selected {
            return Ok(NextStep::Skip);
        }
        self.genotypes.reset(decoder.sample_count, record.get_max_allele_index());
        Ok(if needs_fields { NextStep::ReadSamples } else { NextStep::ScanGenotypes })
    }

    /// Keeps the part `span` of a record that crosses a boundary of the moved region. The record counts on Y, so
    /// nobody has a call here.
    #[cold]
    fn store_crossing_record(&mut self, span: Interval) -> Result<()> {
        if self.decoder.measures_spans {
            self.outlines.push(RecordOutline { span, left_shift: 0, ..self.record.outline });
        }
        for allele in self.batch.get_last_alleles(self.selected_alleles.len()) {
            allele.variant.position = allele.variant.position.clamp(span.start, span.end);
            allele.variant.end = allele.variant.end.clamp(span.start, span.end);
        }
        self.genotypes.reset(self.decoder.sample_count, self.record.alternate_count);
        self.genotypes.clear_calls();
        self.store_unconfirmed_alleles()
    }

    /// Completes the selected alleles, for which the genotypes have no carrier.
    fn store_unconfirmed_alleles(&mut self) -> Result<()> {
        if self.decoder.has_people && self.decoder.sample_count > 0 {
            return self.batch.store_calls(&self.selected_alleles, self.genotypes);
        }
        let alleles = self.batch.get_last_alleles(self.selected_alleles.len());
        alleles.iter_mut().for_each(|allele| allele.is_unconfirmed = true);
        Ok(())
    }

    /// Adds the variants of `site` to the current record, and keeps those in the decoder's intervals.
    #[inline(always)]
    fn normalize_alleles(&mut self, site: &impl SiteFields, reference: &str) -> Result<()> {
        let (position, mut symbolic_info) = (self.record.outline.span.start, None);
        for (index, alternate) in site.alternates().enumerate() {
            if let Some(variant) = normalize_snv(position, reference.as_bytes(), alternate) {
                self.record.outline.kinds.insert(RecordKinds::SMALL);
                self.record.outline.has_snv = true;
                if has_indel_code(&variant) {
                    self.add_indel_code(site, reference, alternate);
                }
                self.add_variant(index, variant, VariantAttributes::default(), site);
                continue;
            }
            self.possible_rows.add_placeholder(index as u16 + 1, alternate);
            if is_unspecified_allele(alternate) {
                self.record.unspecified_count += 1;
            } else {
                self.normalize_other_allele(site, reference, (index, alternate), &mut symbolic_info)?;
            }
        }
        Ok(())
    }

    /// Does [`Self::normalize_alleles`] for one ALT that is no SNV. The ALTs of a record share `symbolic_info`.
    #[inline(never)]
    fn normalize_other_allele<'s>(
        &mut self,
        site: &'s impl SiteFields,
        reference: &str,
        (index, alternate): (usize, &[u8]),
        symbolic_info: &mut Option<SymbolicInfo<'s>>,
    ) -> Result<()> {
        let (decoder, position) = (self.decoder, self.record.outline.span.start);
        let alternate = &*restore_brackets(site, parse_allele(site, alternate)?);
        let mut fields = SpanFields::default();
        if let Some(id) = get_symbolic_id(alternate) {
            if classify_allele(alternate) == AlleleKind::Placeholder {
                return Ok(());
            }
            let parse_info = || SymbolicInfo::parse(site, decoder.contig_name, self.position_offset);
            let info = symbolic_info.take().map_or_else(parse_info, Ok)?;
            let info = symbolic_info.insert(info);
            if info.is_copy_neutral(id, index, self.record.alternate_count) {
                return Ok(());
            }
            fields = info.get_fields(id, index, self.record.alternate_count);
            self.record.has_symbolic_allele = true;
        }
        let Some(mut allele) = normalize_allele(position, reference, alternate, fields, decoder.sequence) else {
            return Ok(());
        };
        if let Some(alternate) = canonicalize_alternate(&allele.variant.alternate) {
            allele.variant.alternate = alternate;
        }
        let outline = &mut self.record.outline;
        self.statistics.max_left_shift = self.statistics.max_left_shift.max(allele.left_shift);
        outline.left_shift = outline.left_shift.max(allele.left_shift.try_into().unwrap_or(u32::MAX));
        outline.span.end = outline.span.end.max(allele.variant.end);
        if decoder.measures_spans {
            classify_variant(&allele.variant, fields.attributes, site, outline);
        }
        if self.record.has_symbolic_allele {
            self.copy_number_alleles.extend(CopyNumberAllele::new(&allele.variant, fields.attributes));
        }
        let key = RowKey::new(&allele.variant, allele.attributes);
        if self.record.alternate_count > 1 && !TypeSet::SMALL.contains(key.classify()) {
            self.structural_hashes.push((index as u16 + 1, key.compute_hash()));
        }
        self.add_possible_intervals(site, &allele.variant, allele.attributes);
        self.add_variant(index, allele.variant, allele.attributes, site);
        Ok(())
    }

    /// It builds the variant again, so that [`Self::normalize_alleles`] can keep every SNV in registers.
    #[cold]
    #[inline(never)]
    fn add_indel_code(&mut self, site: &impl SiteFields, reference: &str, alternate: &[u8]) {
        if let Some(variant) = normalize_snv(self.record.outline.span.start, reference.as_bytes(), alternate) {
            self.add_possible_intervals(site, &variant, VariantAttributes::default());
        }
    }

    /// Keeps the possible rows of `variant` that are in the decoder's intervals.
    fn add_possible_intervals(&mut self, site: &impl SiteFields, variant: &Variant, attributes: VariantAttributes) {
        visit_possible_intervals(self.decoder, site, (variant, attributes), |key, link| {
            self.record.outline.row_extent = self.record.outline.row_extent.enclose(key.get_row_span());
            self.interval_links.extend(link.filter(|_| self.decoder.measures_spans));
            if overlaps_any(self.decoder.intervals, key.get_row_span()) {
                self.possible_rows.keys.push((variant.clone(), key));
            }
        });
    }

    #[inline(always)]
    fn add_variant(&mut self, index: usize, variant: Variant, attributes: VariantAttributes, site: &impl SiteFields) {
        self.record.outline.kinds.insert(RecordKinds::VARIANT);
        self.record.last_variant_span = Some(variant.span());
        let interval = attributes.extend_span(variant.span());
        self.record.outline.row_extent = self.record.outline.row_extent.enclose(interval);
        let has_possible_row = self.possible_rows.keys.last().is_some_and(|(source, _)| *source == variant);
        if overlaps_any(self.decoder.intervals, interval) || has_possible_row {
            self.batch.push_allele(variant, attributes, site.is_passing());
            self.selected_alleles.push(index as u16 + 1);
        }
    }

    /// Ends a record from all of its FORMAT fields.
    #[inline]
    pub fn read_samples(&mut self, site: &impl SiteFields, samples: &impl SampleFields) -> Result<()> {
        // The output of `bcftools mpileup` has a line for each base too, but no calls.
        if self.last_base_line.is_some_and(|(record_count, _)| record_count == self.statistics.record_count) {
            self.record.is_isolated_base |=
                !samples.has_key(FieldKey::Genotype) && !samples.has_key(FieldKey::LocalGenotype);
        }
        if self.record.is_reference_block && site.reference().len() > 1 {
            self.record.is_reference_block = samples.has_key(FieldKey::Genotype) && samples.has_key(FieldKey::MinDepth);
        }
        self.record.is_segment =
            self.record.is_reference_block && is_segment_without_copy_number(&self.record, site, samples);
        let record = self.record;
        if record.is_reference_block && !record.is_segment && !record.keeps_span && !self.seeks_call {
            self.complete_outline(record.get_span_kind(samples), false, false);
            return Ok(());
        }
        // A whole read refuses each GT that a query could fail on.
        let is_counted = !self.selected_alleles.is_empty()
            || self.decoder.measures_spans && record.outline.kinds.contains(RecordKinds::VARIANT);
        let has_genotypes = match scan_calls(samples, self.genotypes) {
            Ok(has_genotypes) => has_genotypes,
            Err(error) if is_counted || matches!(error, GenotypeError::ColumnCount { .. }) => {
                return Err(describe_invalid_record(site.position(), error));
            }
            // Nothing is counted from this record, so a malformed GT is merely no call.
            Err(_) => false,
        };
        if has_genotypes
            && self.call_outliner.needs_genotypes(&record.outline)
            && let Some(outline) = self.outlines.last_mut()
        {
            self.call_outliner.add_genotypes(site, self.genotypes, outline);
        }
        if record.lacks_alternate && has_genotypes {
            self.store_unnamed_alleles(site);
        }
        if has_genotypes && !self.selected_alleles.is_empty() && !self.genotypes.has_called_allele() {
            self.mark_uncalled_typed_alleles(site);
        }
        if record.has_symbolic_allele || record.is_reference_block || record.keeps_span || self.seeks_call {
            self.read_other_fields(site, samples, has_genotypes)?;
        } else {
            if has_genotypes && !self.decoder.intervals.is_empty() {
                self.judge_calls(samples, ReadRule::RemoveReferenceCalls, true);
            }
            self.store_alleles(site, has_genotypes)?;
        }
        self.store_possible_rows(site, samples, has_genotypes);
        if let Some(key) = self.key_without_variant.take().filter(|_| has_genotypes) {
            self.batch.store_line_without_variant(key, self.genotypes)?;
        }
        Ok(())
    }

    /// On a line without an ALT, turns each call of another base than the reference's into a possible variant: a GT above
    /// 0, and any call if REF contradicts the reference.
    #[inline]
    fn store_unnamed_alleles(&mut self, site: &impl SiteFields) {
        let (span, genotypes) = (self.record.outline.span, &mut *self.genotypes);
        let comparison =
            self.decoder.sequence.and_then(|sequence| compare_first_base(span.start, site.reference(), sequence));
        let mut columns = Vec::new();
        if comparison == Some(false) {
            columns.extend(
                (0..self.decoder.sample_count).filter(|&column| genotypes.get_called_count(column as usize) > 0),
            );
        } else if genotypes.has_carrier() && site.alternates().all(|allele| allele == b".") {
            genotypes.visit_carriers(1, |column, _| columns.push(column));
            columns.extend(genotypes.carriers.iter().map(|carrier| carrier.column));
        }
        if !columns.is_empty() {
            genotypes.remove_calls(&columns);
            let possible = PossibleInterval::new(span, TypeSet::SMALL, Placement::Overlap(None));
            self.batch.push_possible_row(
                &PossibleKey { possible, is_passing: site.is_passing(), origin: None },
                columns,
                false,
            );
        }
    }

    /// A structural caller can list a variant that it found without a called GT, also one that is small by its length.
    #[cold]
    fn mark_uncalled_typed_alleles(&mut self, site: &impl SiteFields) {
        if site.get_info_text(FieldKey::Type).is_none() {
            return;
        }
        let alleles = self.batch.get_last_alleles(self.selected_alleles.len()).iter().zip(&self.selected_alleles);
        for (_, &index) in alleles.filter(|(allele, _)| {
            fedvar_genome::variant_type::VariantClass::from_variant(&allele.variant, allele.attributes).is_small()
        }) {
            self.genotypes.possible_evidence.extend((0..self.decoder.sample_count).map(|column| (index, column)));
        }
    }

    /// Adds the possible rows of the current record after its variants, which have their calls.
    #[inline]
    fn store_possible_rows(&mut self, site: &impl SiteFields, samples: &impl SampleFields, has_genotypes: bool) {
        let genotypes = Some(&*self.genotypes).filter(|_| has_genotypes && self.decoder.has_people);
        let indexes = self.batch.alleles.len() - self.selected_alleles.len()..self.batch.alleles.len();
        if self.decoder.sample_count == 1
            && !indexes.is_empty()
            && genotypes.is_some_and(Genotypes::has_only_reference_calls)
        {
            store_uncalled_reads(site, samples, &self.selected_alleles, &mut self.batch);
        }
        if self.possible_rows.may_have_rows(genotypes) {
            self.possible_rows.store_rows(site, self.record.outline.span, indexes, genotypes, &mut self.batch);
        }
    }

    /// The rule for quality is not made for heteroplasmy or for structural calls.
    #[inline(never)]
    fn judge_calls(&mut self, samples: &impl SampleFields, read_rule: ReadRule, needs_quality: bool) {
        let alleles = self.batch.get_last_alleles(self.selected_alleles.len());
        let is_small = |variant| TypeSet::SMALL.contains(RowKey::new(variant, Default::default()).classify());
        let has_small_calls =
            !self.record.has_symbolic_allele || alleles.iter().any(|allele| is_small(&allele.variant));
        let judged_calls = match needs_quality && !self.is_mitochondrial && self.decoder.has_people {
            false => JudgedCalls::None,
            true if !has_small_calls && may_have_phase(samples, self.genotypes) => JudgedCalls::Phases,
            true if !has_small_calls => JudgedCalls::None,
            true if self.decoder.judges_reference_calls => JudgedCalls::All,
            true => JudgedCalls::Carriers,
        };
        self.judge.is_haploid_in_males = !self.decoder.is_autosome;
        self.judge.judge_calls(samples, read_rule, judged_calls, self.genotypes);
    }

    #[inline]
    fn read_other_fields(
        &mut self,
        site: &impl SiteFields,
        samples: &impl SampleFields,
        mut has_genotypes: bool,
    ) -> Result<()> {
        let (decoder, record) = (self.decoder, self.record);
        if !has_genotypes {
            self.genotypes.reset(decoder.sample_count, record.get_max_allele_index());
            self.genotypes.clear_calls();
        }
        let span_kind = record.get_span_kind(samples);
        let uses_copy_numbers = record.has_symbolic_allele || span_kind == SpanKind::CopyNumberBlock;
        let copy_numbers = uses_copy_numbers.then(|| CopyNumbers::read(samples, self.genotypes));
        let changes_copy_number = span_kind == SpanKind::CopyNumberBlock || !self.copy_number_alleles.is_empty();
        match &copy_numbers {
            Some(_) if self.copy_number_alleles.iter().any(CopyNumberAllele::is_tandem_repeat) => {}
            Some(copy_numbers)
                if decoder.is_autosome || self.is_x && is_pseudoautosomal(decoder, record.outline.span) =>
            {
                copy_numbers.widen_haploid_calls(self.genotypes);
                if !self.copy_number_alleles.is_empty() {
                    CopyNumbers::mark_remaining_haploid_calls(self.genotypes);
                }
            }
            Some(copy_numbers) if self.is_x && changes_copy_number => copy_numbers.widen_calls_on_x(self.genotypes),
            _ => {}
        }
        let copy_numbers = copy_numbers.filter(|copy_numbers| !copy_numbers.is_empty());
        self.complete_outline(span_kind, has_genotypes, copy_numbers.is_some());
        if record.has_symbolic_allele
            && samples.has_key(FieldKey::CopyNumber)
            && let Some(outline) = self.outlines.last_mut()
        {
            outline.kinds.insert(RecordKinds::COPY_NUMBER_FIELD);
        }
        // `copy_numbers` lacks the samples whose calls this removes, so that no missing call turns into a loss.
        let needs_quality = has_genotypes && span_kind != SpanKind::CopyNumberBlock && !decoder.intervals.is_empty();
        if record.is_reference_block && record.keeps_span {
            self.judge_calls(samples, ReadRule::ListSamples, needs_quality);
        } else if has_genotypes && !record.is_reference_block {
            self.judge_calls(samples, ReadRule::RemoveReferenceCalls, needs_quality);
        }
        if let Some(copy_numbers) = copy_numbers {
            self.merge_equal_alleles(site)?;
            if record.is_reference_block {
                copy_numbers.call_neutral_samples(decoder.is_autosome, self.genotypes);
            }
            if self.selected_alleles.len() * copy_numbers.count_samples() > MAX_COPY_NUMBER_CALL_COUNT {
                let subject = "the number of alleles times copy numbers of one record";
                return Err(FormatError::LimitExceeded { subject, limit: MAX_COPY_NUMBER_CALL_COUNT as u64 });
            }
            let alleles = self.batch.get_last_alleles(self.selected_alleles.len());
            if !self.copy_number_alleles.is_empty() {
                let selected = alleles.iter().map(|allele| &allele.variant).zip(self.selected_alleles.iter().copied());
                copy_numbers.call_alleles(
                    (decoder.is_autosome, self.is_x),
                    &self.copy_number_alleles,
                    selected,
                    self.genotypes,
                );
                has_genotypes = true;
            }
        }
        if record.keeps_span {
            self.store_spans(site, samples, span_kind, record.is_reference_block && has_genotypes);
        }
        self.store_alleles(site, has_genotypes)
    }

    /// Adds what the FORMAT fields show to the outline of the current record, if it has one.
    #[inline]
    fn complete_outline(&mut self, span_kind: SpanKind, has_genotypes: bool, has_copy_number: bool) {
        let Some(RecordOutline { kinds, .. }) = self.outlines.last_mut() else { return };
        match span_kind {
            SpanKind::Line => {}
            SpanKind::CopyNumberBlock if self.record.is_segment => {
                kinds.insert(NO_CALLER_KIND);
                kinds.insert(RecordKinds::SEGMENT);
                if has_genotypes && self.genotypes.has_uncalled_sample() {
                    kinds.insert(RecordKinds::UNCALLED_SEGMENT);
                }
            }
            SpanKind::CopyNumberBlock => kinds.insert(RecordKinds::COPY_NUMBER_BLOCK),
            SpanKind::ReferenceBlock if self.record.is_isolated_base => kinds.insert(RecordKinds::SMALL),
            SpanKind::ReferenceBlock => {
                kinds.insert(RecordKinds::REFERENCE_BLOCK);
                kinds.insert(RecordKinds::SMALL);
            }
        }
        if self.seeks_call && (has_copy_number || self.genotypes.has_called_allele()) {
            kinds.insert(RecordKinds::CALL);
            self.seeks_call = false;
        }
    }

    /// Stores the span of the current record for each sample that it calls, or with `keeps_uncalled` for all.
    /// It extends an adjacent, equal one.
    #[inline]
    fn store_spans(
        &mut self,
        site: &impl SiteFields,
        samples: &impl SampleFields,
        kind: SpanKind,
        keeps_uncalled: bool,
    ) {
        let (sample_count, mut span) = (self.decoder.sample_count as usize, self.record.outline.span);
        let mut ends = Vec::new();
        if kind != SpanKind::Line && samples.has_key(FieldKey::BlockLength) {
            ends = vec![site.parse_end().map_or(0, |end| end + self.position_offset).max(span.start); sample_count];
            samples.for_each_block_length(|column, length| ends[column] = span.end.min(span.start + length - 1));
        }
        let uncalled_lists = [&self.judge.columns_without_reads, &self.genotypes.half_called_columns];
        for column in 0..sample_count {
            let is_listed = |columns: &&Vec<u32>| columns.binary_search(&(column as u32)).is_ok();
            let is_uncalled = kind != SpanKind::Line && uncalled_lists.iter().any(is_listed);
            let ploidy = if is_uncalled { 0 } else { self.genotypes.get_called_count(column) };
            if ploidy == 0 && !keeps_uncalled {
                continue;
            }
            span.end = ends.get(column).copied().unwrap_or(span.end);
            let has_low_quality = ploidy > 0 && self.genotypes.bitmaps.contains(CallClass::LowQuality, column);
            let has_haploid_quality = has_low_quality
                && self.genotypes.haploid_qualities.binary_search_by_key(&(column as u32), |entry| entry.0).is_ok();
            let called = CalledSpan { column: column as u32, span, kind, ploidy, has_low_quality, has_haploid_quality };
            match self.batch.spans.get_mut(self.last_span_indexes[column]) {
                Some(last)
                    if *last == (CalledSpan { span: last.span, ..called }) && span.start <= last.span.end + 1 =>
                {
                    last.span.end = last.span.end.max(span.end);
                }
                _ => {
                    self.last_span_indexes[column] = self.batch.spans.len();
                    self.batch.spans.push(called);
                }
            }
        }
    }

    /// Ends a record: completes the selected alleles, with the scanned genotypes if the record `has_genotypes`.
    #[inline]
    pub fn store_alleles(&mut self, site: &impl SiteFields, has_genotypes: bool) -> Result<()> {
        if has_genotypes && self.decoder.has_people {
            if self.selected_alleles.len() > 1 {
                self.merge_equal_alleles(site)?;
            }
            if self.structural_hashes.len() > 1 && !self.selected_alleles.is_empty() {
                self.genotypes.hash_siblings(&self.structural_hashes);
            }
            if !self.selected_alleles.is_empty() {
                self.batch.store_calls(&self.selected_alleles, self.genotypes)?;
            }
        } else if !self.selected_alleles.is_empty() {
            let allele_counts = parse_allele_counts(site);
            let alleles = self.batch.get_last_alleles(self.selected_alleles.len());
            for (allele, &index) in alleles.iter_mut().zip(&self.selected_alleles) {
                allele.has_uncounted_evidence = allele_counts.get(usize::from(index) - 1) != Some(&Some(0));
            }
        }
        require_memory_limit(self.batch.memory_size())
    }

    /// Keeps the first of the selected alleles that are one variant, and gives it the copies of all of them.
    #[inline(never)]
    fn merge_equal_alleles(&mut self, site: &impl SiteFields) -> Result<()> {
        let allele_count = self.selected_alleles.len();
        let alleles = &*self.batch.get_last_alleles(allele_count);
        let repeats_earlier =
            |index: usize| alleles[..index].iter().any(|other| other.variant == alleles[index].variant);
        if allele_count <= 16 && !(1..allele_count).any(repeats_earlier) {
            return Ok(());
        }
        let (mut first_alleles, mut mapped_alleles) = (BTreeMap::new(), BTreeMap::new());
        for (allele, &index) in alleles.iter().zip(&self.selected_alleles) {
            mapped_alleles.insert(index, *first_alleles.entry(&allele.variant).or_insert(index));
        }
        require_duplicate_limit(site.position(), first_alleles.into_keys().collect())?;
        let alleles = self.batch.alleles.split_off(self.batch.alleles.len() - allele_count);
        for (allele, index) in alleles.into_iter().zip(std::mem::take(&mut self.selected_alleles)) {
            if mapped_alleles[&index] == index {
                self.batch.alleles.push(allele);
                self.selected_alleles.push(index);
            }
        }
        if self.selected_alleles.len() == allele_count {
            return Ok(());
        }
        let outcome = self.genotypes.map_alleles(|_, index| Some(*mapped_alleles.get(&index).unwrap_or(&index)));
        outcome.map_err(|error| describe_invalid_record(site.position(), error))
    }

    pub fn finish(mut self) -> Records {
        if let Some(sequence) = self.decoder.sequence {
            self.first_bases.iter().for_each(|bases| bases.compare_with_reference(sequence, &mut self.outlines));
        }
        Records::new(self.statistics, self.batch, self.outlines, self.interval_links)
    }
}

/// Returns whether `span`, on X, is wholly in a pseudoautosomal region. Only a reference tells the decoder the assembly.
fn is_pseudoautosomal(decoder: &RecordDecoder<'_>, span: Interval) -> bool {
    let assembly = decoder.sequence.and_then(|sequence| HumanAssembly::from_x_length(sequence.base_count()));
    assembly.into_iter().flat_map(PseudoautosomalRegion::list_regions).any(|region| region.on_x.contains(span))
}

#[inline(always)]
fn parse_block_end(site: &impl SiteFields) -> Option<u64> {
    site.parse_end().max(site.parse_block_length().map(|length| MAX_POSITION.min(site.position() + length - 1)))
}

/// Returns whether a line in the form of a block has no FORMAT/CN, and comes from a structural or a ploidy caller.
#[inline(always)]
fn is_segment_without_copy_number(record: &CurrentRecord, site: &impl SiteFields, samples: &impl SampleFields) -> bool {
    use FieldKey::*;
    let has_any_key = |keys| samples.get_keys().contains_any(keys);
    let calls_bases = record.has_only_unspecified_alleles()
        || site.reference() != b"N" && has_any_key(&[Genotype, LocalGenotype])
        || has_any_key(&[Depth, MinDepth, GenotypeQuality, BlockLength]);
    (!calls_bases || site.get_info_text(Type).is_some()) && !samples.has_key(CopyNumber)
}

/// Returns `text` if it is UTF-8. Most alleles are one letter, for which a call of the validator is the main cost.
#[inline(always)]
fn parse_allele<'a>(site: &impl SiteFields, text: &'a [u8]) -> Result<&'a str> {
    let allele = match *text {
        [letter @ b'A'..=b'Z'] => {
            "ABCDEFGHIJKLMNOPQRSTUVWXYZ".get(usize::from(letter - b'A')..=usize::from(letter - b'A'))
        }
        _ => str::from_utf8(text).ok(),
    };
    allele.ok_or_else(|| describe_invalid_record(site.position(), "an allele is not UTF-8"))
}

/// Limits the symbolic ALTs among the sorted, distinct `variants` that differ only in their end.
fn require_duplicate_limit(position: u64, variants: Vec<&Variant>) -> Result<()> {
    let duplicate_count = variants
        .windows(2)
        .filter(|pair| pair[0].alternate == pair[1].alternate && pair[0].reference == pair[1].reference)
        .count();
    if duplicate_count <= MAX_DUPLICATE_ALLELE_COUNT {
        return Ok(());
    }
    let reason =
        format!("{duplicate_count} of its ALTs repeat another, above the limit of {MAX_DUPLICATE_ALLELE_COUNT}");
    Err(describe_invalid_record(position, reason))
}
