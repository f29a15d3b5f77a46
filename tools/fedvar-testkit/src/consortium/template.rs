//! What `synth` stores for each dataset: its sheet, its targets and the template of its summary.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use fedvar_cluster::federation::{FederationDataset, FederationSite};
use fedvar_coverage::survey::SurveyedContig;
use fedvar_coverage::{CallSetAssignment, CallSetId, FileFacts, Signature};
use fedvar_evaluate::{
    CallSpans, FileColumns, FileProfile, Line, PersonNumber, SampleNumbering, SampleSet, Strata, StrataBuilder,
};
use fedvar_formats::description::{DatasetDescription, SummaryDescription, hash_path, identify_file};
use fedvar_formats::summary::EncodedPart;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::{RecordDistribution, RecordKinds, SpanKind, push_cluster};
use fedvar_genome::interval::Interval;
use fedvar_genome::survey::ContigSurvey;
use fedvar_protocol::Digest;
use fedvar_protocol::inspection::hash_person_name;
use indicatif::ProgressBar;
use itertools::Itertools;
use rayon::prelude::*;

use super::EXPECTED_FILE_NAME;
use super::calls::CohortCalls;
use super::expected::CohortTotals;
use super::genome::{ANCESTRY_COUNT, MARGIN_LENGTH, PERIOD, list_population_variants};
use super::layout::{Assay, Cohort, Layout, SLOW_LATENCY_FACTOR, STALL_DURATION_S, STALL_PROBABILITY};
use crate::computed::summary::SummaryTemplate;
use crate::computed::{POINTER_FILE_NAME, TEMPLATE_FILE_NAME, VERSION_FILE_NAME, write_template};
use crate::full::period::{ModelLine, convert_genotype};
use crate::model::Model;
use crate::model::genome::Contig;

const CALL_SET_NAME: &str = "cohort";
const ANCESTRIES: [&str; ANCESTRY_COUNT] = ["afr", "amr", "eas", "eur", "sas"];
const DIPLOID: u8 = 2;

pub(super) fn format_summary_path(dataset_id: &str) -> String {
    format!("{dataset_id}/summary")
}

/// Writes the datasets and the expected answers below `directory`, and adds the datasets and the limits to `sites`.
pub fn write_sites(
    model: &Model,
    layout: &Layout,
    directory: &Path,
    sites: &mut [FederationSite],
    reference_digest: Digest,
    progress: &ProgressBar,
) -> Result<()> {
    progress.set_length(layout.cohorts.len() as u64);
    let population = list_population_variants(model.options.seed, &model.contigs[0]);
    let write_dataset = |cohort: &Cohort| {
        let site_directory = directory.join(&sites[cohort.site_index].directory);
        let dataset = write_files(model, cohort, &site_directory)?;
        let calls = CohortCalls::new(model.options.seed, &population, cohort);
        let template = build_template(model, cohort, &calls, reference_digest)?;
        write_template(&site_directory.join(&cohort.id).join(TEMPLATE_FILE_NAME), &template)?;
        progress.inc(1);
        Ok((dataset, CohortTotals::new(cohort, &calls)))
    };
    let (datasets, totals): (Vec<_>, Vec<_>) =
        layout.cohorts.par_iter().with_max_len(1).map(write_dataset).collect::<Result<_>>()?;
    for (cohort, dataset) in layout.cohorts.iter().zip(datasets) {
        sites[cohort.site_index].datasets.push(dataset);
    }
    for (site, site_layout) in sites.iter_mut().zip(&layout.sites) {
        let latency_factor = if site_layout.is_slow { SLOW_LATENCY_FACTOR } else { 1.0 };
        site.latency_median_ms *= latency_factor;
        site.latency_p99_ms *= latency_factor;
        site.max_concurrent_reads = site_layout.cap;
        if site_layout.is_stalling {
            (site.stall_probability, site.stall_ms) = (STALL_PROBABILITY, 1000.0 * STALL_DURATION_S);
        }
    }
    write_template(&directory.join(EXPECTED_FILE_NAME), &totals)
}

/// Writes the sheet, the targets and the name of the summary's version.
fn write_files(model: &Model, cohort: &Cohort, site_directory: &Path) -> Result<FederationDataset> {
    let summary_path = format_summary_path(&cohort.id);
    fs::create_dir_all(site_directory.join(&summary_path))?;
    fs::write(site_directory.join(&summary_path).join(POINTER_FILE_NAME), format!("{VERSION_FILE_NAME}\n"))?;

    let (samples_path, mut sheet) = (format!("{}/samples.tsv", cohort.id), "sample\twithdrawn\tancestry\n".to_owned());
    for (ancestry_index, ancestry) in ANCESTRIES.iter().enumerate() {
        for person in cohort.get_ancestry_people(ancestry_index) {
            let withdrawn = if cohort.is_withdrawn(person) { "yes" } else { "no" };
            writeln!(sheet, "{}\t{withdrawn}\t{ancestry}", cohort.format_person_name(person))?;
        }
    }
    fs::write(site_directory.join(&samples_path), sheet)?;

    let targets_path = (cohort.assay != Assay::Genome).then(|| format!("{}/targets.bed", cohort.id));
    if let Some(path) = &targets_path {
        let mut text = String::new();
        for contig in &model.contigs {
            for target in cohort.iter_periods(contig).flat_map(|period_index| cohort.list_targets(period_index)) {
                writeln!(text, "{}\t{}\t{}", contig.name, target.start - 1, target.end)?;
            }
        }
        fs::write(site_directory.join(path), text)?;
    }
    Ok(FederationDataset {
        id: cohort.id.clone(),
        samples_path: Some(samples_path),
        queryable_columns: vec!["ancestry".into()],
        sample_count: cohort.person_count,
        summary_path: Some(summary_path),
        targets_path,
        ..FederationDataset::default()
    })
}

fn classify_records(cohort: &Cohort) -> RecordKinds {
    let mut kinds = RecordKinds::VARIANT;
    kinds.insert(RecordKinds::SMALL);
    kinds.insert(RecordKinds::CALL);
    kinds.insert(if cohort.has_reference_blocks { RecordKinds::REFERENCE_BLOCK } else { RecordKinds::REFERENCE_CALL });
    kinds
}

fn build_template(
    model: &Model,
    cohort: &Cohort,
    calls: &CohortCalls,
    reference_digest: Digest,
) -> Result<SummaryTemplate> {
    let profile = FileProfile {
        content: classify_records(cohort).to_content(),
        is_single_sample: cohort.has_reference_blocks,
        call_set: Some(CallSetId::new(CALL_SET_NAME)),
        ..FileProfile::COHORT
    };
    let mut builder = StrataBuilder::default();
    builder.add_people(profile, (0..cohort.person_count).map(PersonNumber));
    let strata = Arc::new(builder.finish(&SampleSet::default()));
    let file =
        FileColumns::new(SampleNumbering::Consecutive { first_number: 0 }, cohort.person_count, profile, &strata);
    let parts = encode_parts(&model.contigs[0], cohort, calls, &strata, &file)?;
    let list_shifts = |contig| cohort.iter_periods(contig).map(|period_index| period_index * PERIOD).collect_vec();
    let mut shifts: BTreeMap<_, _> =
        model.contigs.iter().map(|contig| (ContigKey::new(&contig.name), list_shifts(contig))).collect();
    shifts.retain(|_, shifts| !shifts.is_empty());
    let description = SummaryDescription::Dataset(describe_dataset(model, cohort, calls, reference_digest));
    Ok(SummaryTemplate::new(strata, parts, shifts, description.encode().into()))
}

/// Returns the pages of position 0, which extend to the first period of a contig that `cohort` has, and of a period.
fn encode_parts(
    contig: &Contig,
    cohort: &Cohort,
    calls: &CohortCalls,
    strata: &Strata,
    file: &FileColumns,
) -> Result<[EncodedPart; 2]> {
    let variants = calls.records.iter().map(|(allele, _)| allele.build_variant(contig, 0)).collect_vec();
    let lines = (calls.records.iter().zip(&variants)).map(|((_, record), variant)| ModelLine {
        variant,
        certain_end: variant.end,
        allele_code: 1,
        record,
        file,
    });
    let mut spans = CallSpans::default();
    if cohort.has_reference_blocks {
        // A page holds the callability of some bases after its end.
        let targets = match cohort.assay {
            Assay::Genome => vec![Interval::new(1, PERIOD + MARGIN_LENGTH)],
            Assay::Exome | Assay::Panel => cohort.list_targets(0),
        };
        for (person, person_calls) in (0..).zip(calls.transpose_records()) {
            let mut add_span = |span, kind| {
                spans.add_column(
                    (person, file),
                    &fedvar_evaluate::CalledSpan {
                        column: person,
                        span,
                        kind,
                        ploidy: DIPLOID,
                        has_low_quality: false,
                        has_haploid_quality: false,
                    },
                )
            };
            person_calls.iter().for_each(|(allele, _)| add_span(allele.get_span(), SpanKind::Line));
            for block in calls.list_blocks(person, &person_calls, &targets) {
                add_span(block, SpanKind::ReferenceBlock);
            }
        }
    } else {
        spans.add_lines(lines.clone().map(|line| (0, line)))?;
    }
    let first_part = EncodedPart::build(strata, Interval::new(0, 0), &spans, |_| anyhow::Ok(()))?;
    let period = EncodedPart::build(strata, Interval::new(1, PERIOD), &spans, |builder| {
        for line in lines {
            if !cohort.has_reference_blocks {
                builder.push_row(&[line])?;
                continue;
            }
            for call in &line.record.calls {
                builder.add_file_call(PersonNumber(call.sample_index), file, convert_genotype(call.genotype, 1, true));
            }
            builder.end_row(line.key());
        }
        anyhow::Ok(())
    })?;
    Ok([first_part, period])
}

fn describe_dataset(
    model: &Model,
    cohort: &Cohort,
    calls: &CohortCalls,
    reference_digest: Digest,
) -> DatasetDescription {
    let (kinds, mut description) = (classify_records(cohort), DatasetDescription::default());
    let file_count = if cohort.has_reference_blocks { cohort.person_count } else { model.contigs.len() as u32 };
    let facts = FileFacts {
        call_set: Some(CALL_SET_NAME),
        assay: None,
        signature: &Signature::default(),
        kinds,
        record_count: calls.records.len() as u64,
        calls: Some(Default::default()),
        person_count: if cohort.has_reference_blocks { 1 } else { cohort.person_count },
        identity: Default::default(),
    };
    for contig in &model.contigs {
        let (mut clusters, periods) = (Vec::new(), cohort.iter_periods(contig).collect_vec());
        periods.iter().flat_map(|&index| cohort.list_targets(index)).for_each(|span| push_cluster(&mut clusters, span));
        let Some(positions) = clusters.iter().copied().reduce(Interval::enclose) else { continue };
        let record_count = (calls.records.len() * periods.len()) as u64;
        let distribution = Some(RecordDistribution { record_count, positions, clusters });
        let (key, survey) = (ContigKey::new(&contig.name), ContigSurvey { kinds, distribution, ..Default::default() });
        description
            .survey
            .contigs
            .insert(key.clone(), SurveyedContig { name: contig.name.as_str().into(), key, survey });
    }
    let paths = (0..file_count).map(|index| format!("{}/{index}.vcf.gz", cohort.id)).collect_vec();
    let identify_path = |path: &String| identify_file(path, 1, blake3::hash(path.as_bytes()).as_bytes());
    DatasetDescription {
        reference_digest: Some(reference_digest),
        people: (0..cohort.person_count).map(|person| hash_person_name(&cohort.format_person_name(person))).collect(),
        call_sets: CallSetAssignment::infer(&[facts]).expect("the files are one call set").call_sets,
        file_hashes: paths.iter().map(|path| hash_path(path)).collect(),
        file_identities: Some(paths.iter().flat_map(identify_path).collect()),
        has_untargeted_single_sample_file: cohort.has_reference_blocks,
        withdrawn_people: Some(Vec::new()),
        ownerless_files: Some(Vec::new()),
        coverage_findings: Some(Default::default()),
        ..description
    }
}
