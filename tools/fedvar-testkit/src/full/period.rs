//! Encodes the summary pages of one period from the model.

use std::collections::BTreeMap;

use fedvar_evaluate::sample_set::Members;
use fedvar_evaluate::{
    Call, CallSpans, ClassMembers, Detail, EvaluateError, FileColumns, Genotype, Line, RowKey, SitesOnlyEvidence,
    Strata,
};
use fedvar_formats::summary::EncodedPart;
use fedvar_genome::interval::Interval;
use fedvar_genome::variant::{Variant, VariantAttributes};

use crate::model::Model;
use crate::model::calls::{self, Record};
use crate::model::cohort::Dataset;
use crate::model::loci::Locus;

/// One ALT of a record of the model.
pub(crate) struct ModelLine<'a> {
    pub variant: &'a Variant,
    pub certain_end: u64,
    pub allele_code: u8,
    pub record: &'a Record,
    pub file: &'a FileColumns,
}

/// Returns the call that `genotype` is of the ALT with `allele_code`.
pub(crate) fn convert_genotype(genotype: calls::Genotype, allele_code: u8, is_passing: bool) -> Call {
    let copy_count = genotype.count_copies(allele_code) as u8;
    let converted = Genotype::new(copy_count, copy_count == 2, genotype.count_called_alleles() as u8);
    Call::new(Genotype { is_half_call: genotype.is_half_call(), ..converted }, is_passing)
}

impl Line for ModelLine<'_> {
    fn key(&self) -> RowKey<'_> {
        RowKey::new(self.variant, VariantAttributes::from_repeat_extension(self.certain_end - self.variant.end))
    }

    fn file(&self) -> &FileColumns {
        self.file
    }

    fn sites_only_evidence(&self) -> SitesOnlyEvidence {
        SitesOnlyEvidence::new(false, false)
    }

    fn visit_calls(
        &self,
        _: Detail,
        mut visit: impl FnMut(Call, u32, ClassMembers<'_>) -> Result<(), EvaluateError>,
    ) -> Result<(), EvaluateError> {
        let reference_call = Call::new(Genotype::REFERENCE, !self.record.fails_filter);
        let (mut classes, mut reference_count) = (BTreeMap::<Call, Vec<u32>>::new(), self.file.column_count);
        for &calls::Call { sample_index, genotype } in &self.record.calls {
            let call = convert_genotype(genotype, self.allele_code, !self.record.fails_filter);
            if call != reference_call {
                classes.entry(call).or_default().push(sample_index);
                reference_count -= 1;
            }
        }
        for (call, columns) in &classes {
            visit(call.clone(), columns.len() as u32, ClassMembers::Known(Members::List(columns)))?;
        }
        visit(reference_call, reference_count, ClassMembers::Remainder)
    }
}

/// Returns the variants of `locus` in ascending order, each with its allele code.
fn sort_variants(locus: &Locus) -> Vec<(Variant, u8)> {
    let mut variants: Vec<_> = locus.build_variants().into_iter().zip(1..).collect();
    variants.sort();
    variants
}

/// Encodes `interval` of the first contig. `file` has the columns of every file of `dataset`.
/// With `is_last`, no locus follows `interval`.
pub(super) fn encode_part(
    model: &Model,
    dataset: &Dataset,
    strata: &Strata,
    file: &FileColumns,
    (interval, is_last): (Interval, bool),
) -> Result<EncodedPart, EvaluateError> {
    let loci = model.get_loci(0);
    let build_record = |locus: Locus| {
        let mut record = Record::default();
        let variants =
            sort_variants(&locus).into_iter().map(|(variant, code)| (locus.find_certain_end(&variant), variant, code));
        model.build_record(&locus, dataset, &mut record).then(|| (record, Vec::from_iter(variants)))
    };
    let margin = if is_last { 0 } else { fedvar_evaluate::MAX_COUNTED_BASE_COUNT };
    let loci = loci.iter_spanning(interval.start).chain(loci.iter_within(interval.extend_right(margin)));
    let records = Vec::from_iter(loci.filter_map(build_record));
    let lines = records.iter().flat_map(|(record, variants)| {
        let variants = variants.iter().filter(|&&(certain_end, ..)| certain_end >= interval.start);
        variants.map(move |&(certain_end, ref variant, allele_code)| ModelLine {
            variant,
            certain_end,
            allele_code,
            record,
            file,
        })
    });
    let mut spans = CallSpans::default();
    spans.add_lines(lines.clone().map(|line| (0, line)))?;
    EncodedPart::build(strata, interval, &spans, |builder| {
        lines.filter(|line| line.variant.position <= interval.end).try_for_each(|line| builder.push_row(&[line]))
    })
}
