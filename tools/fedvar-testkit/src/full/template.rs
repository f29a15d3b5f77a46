//! What `synth` stores for a computed site.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use fedvar_cluster::federation::{FederationFile, FederationSite};
use fedvar_coverage::CallSetId;
use fedvar_evaluate::{FileColumns, FileProfile, PersonNumber, SampleNumbering, SampleSet, StrataBuilder};
use fedvar_formats::description::SummaryDescription;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::Interval;
use fedvar_protocol::Digest;
use indicatif::ProgressBar;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::data::DataLayout;
use super::description::{CALL_SET_NAME, classify_records, describe_dataset};
use super::period::encode_part;
use crate::computed::summary::SummaryTemplate;
use crate::computed::{TEMPLATE_FILE_NAME, write_template};
use crate::model::Model;
use crate::model::calls::{Genotype, Record};
use crate::model::cohort::Dataset;
use crate::model::genome::Contig;
use crate::model::pool::{ENTRY_COUNT, GenotypePool, PERIOD};
use crate::model::random::{Random, Stream};
use crate::synth::data_file::{create_writer, finish_blocks};
use crate::synth::line::{Line, format_header};
use crate::synth::vcf::{encode_multi_field_samples, write_allele_columns};

const POOL_FILE_NAME: &str = "sample-columns.bgzf";
/// It gives about 1,400 files for a human genome.
const PERIODS_PER_FILE: u64 = 17;

/// One record of the first period.
#[derive(Serialize, Deserialize)]
pub(super) struct TemplateRecord {
    pub span: Interval,
    /// The columns from REF to INFO, without END.
    pub allele_columns: Bytes,
    pub is_symbolic: bool,
    /// The blocks of the sample columns and the LF, in the pool file.
    pub pool_range: Range<u64>,
}

/// A file holds whole periods of one contig.
#[derive(Serialize, Deserialize)]
pub(super) struct TemplateFile {
    pub path: String,
    pub contig_name: String,
    pub periods: Range<u64>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Template {
    /// Relative to the site's directory.
    pub pool_path: PathBuf,
    pub header_blocks: Bytes,
    pub files: Vec<TemplateFile>,
    pub records: Vec<TemplateRecord>,
}

/// Writes the pool and each site's template below `directory`, and returns the files of each dataset.
pub fn write_templates(
    model: &Model,
    pool: &GenotypePool,
    directory: &Path,
    sites: &[FederationSite],
    reference_digest: Digest,
    progress: &ProgressBar,
) -> Result<Vec<Vec<FederationFile>>> {
    progress.set_length((ENTRY_COUNT + model.datasets.len()) as u64);
    let pool_offsets = write_pool(model, pool, &directory.join(POOL_FILE_NAME), progress)?;
    let write_site = |dataset: &Dataset| {
        let site_directory = &sites[dataset.site_index].directory;
        let pool_path = site_directory.iter().map(|_| "..").chain([POOL_FILE_NAME]).collect();
        let template = build_template(model, pool, dataset, &pool_offsets, pool_path)?;
        if model.options.served_site_indexes.as_ref().is_none_or(|indexes| indexes.contains(&dataset.site_index)) {
            let summary = build_summary(model, dataset, &template, reference_digest)?;
            fs::create_dir_all(directory.join(site_directory))?;
            write_template(&directory.join(site_directory).join(TEMPLATE_FILE_NAME), &(&template, summary))?;
        }
        progress.inc(1);
        let layout = DataLayout::new(&template);
        let describe_file = |file: &TemplateFile| FederationFile {
            path: file.path.clone(),
            index_path: format!("{}.tbi", file.path),
            summary_path: None,
            size: layout.compute_file_size(file),
        };
        Ok(template.files.iter().map(describe_file).collect())
    };
    model.datasets.par_iter().map(write_site).collect()
}

/// Writes the compressed sample columns of each entry, and returns their offsets, then the file size.
fn write_pool(model: &Model, pool: &GenotypePool, path: &Path, progress: &ProgressBar) -> Result<Vec<u64>> {
    let dataset = &model.datasets[0];
    let compress_entry = |entry_index: usize| {
        let entry = pool.get_entry(entry_index, dataset);
        let mut genotypes = vec![Genotype::DIPLOID_REFERENCE; dataset.sample_count() as usize];
        entry.calls.iter().for_each(|call| genotypes[call.sample_index as usize] = call.genotype);
        let field_random = Random::new(model.options.seed, Stream::SampleFields).derive(entry_index as u64);
        let (mut text, mut writer) = (Vec::new(), create_writer(model));
        encode_multi_field_samples(&genotypes, field_random, 1 + usize::from(entry.is_listed[1]), false, &mut text);
        text.push(b'\n');
        writer.write_all(&text)?;
        progress.inc(1);
        finish_blocks(writer)
    };
    let (mut file, mut offsets) = (File::create(path)?, vec![0]);
    for blocks in (0..ENTRY_COUNT).into_par_iter().map(compress_entry).collect::<Result<Vec<_>>>()? {
        file.write_all(&blocks)?;
        offsets.push(offsets[offsets.len() - 1] + blocks.len() as u64);
    }
    Ok(offsets)
}

fn build_template(
    model: &Model,
    pool: &GenotypePool,
    dataset: &Dataset,
    pool_offsets: &[u64],
    pool_path: PathBuf,
) -> Result<Template> {
    let mut header_writer = create_writer(model);
    header_writer.write_all(format_header(model, dataset).as_bytes())?;
    let header_blocks = Bytes::from(finish_blocks(header_writer)?);
    let (mut records, mut record) = (Vec::new(), Record::default());
    for locus in model.get_loci(0).iter_within(Interval::new(1, PERIOD)) {
        let Some(entry_index) = pool.select_entry(&locus, dataset) else { continue };
        model.build_record(&locus, dataset, &mut record);
        let (line, mut allele_columns) = (Line::new(&locus, dataset, &record), Vec::new());
        write_allele_columns(&line, &mut allele_columns)?;
        records.push(TemplateRecord {
            span: line.span,
            allele_columns: allele_columns.into(),
            is_symbolic: line.is_symbolic(),
            pool_range: pool_offsets[entry_index]..pool_offsets[entry_index + 1],
        });
    }
    records.sort_by_key(|record| record.span.start);
    Ok(Template { pool_path, header_blocks, files: list_files(model, dataset), records })
}

fn build_summary(
    model: &Model,
    dataset: &Dataset,
    template: &Template,
    reference_digest: Digest,
) -> Result<SummaryTemplate> {
    let (Template { records, files, .. }, header) = (template, format_header(model, dataset));
    let description = describe_dataset(model, dataset, &header, records, files, reference_digest);
    let description = SummaryDescription::Dataset(description).encode().into();
    let (content, call_set) = (classify_records(records).to_content(), Some(CallSetId::new(CALL_SET_NAME)));
    let (profile, mut builder) = (FileProfile { content, call_set, ..FileProfile::COHORT }, StrataBuilder::default());
    builder.add_people(profile, (0..dataset.sample_count()).map(PersonNumber));
    let strata = Arc::new(builder.finish(&SampleSet::default()));
    let numbering = SampleNumbering::Consecutive { first_number: 0 };
    let file = FileColumns::new(numbering, dataset.sample_count(), profile, &strata);
    // Only the second period has rows that span into it, as all later ones do.
    let periods = [Interval::new(0, PERIOD), Interval::new(PERIOD + 1, 2 * PERIOD)];
    let encode_period = |index: usize, is_last| encode_part(model, dataset, &strata, &file, (periods[index], is_last));
    let parts = [encode_period(0, false)?, encode_period(1, false)?];
    let list_shifts = |contig: &Contig| (0..contig.last_locus_position - PERIOD).step_by(PERIOD as usize).collect();
    let shifts = model.contigs.iter().map(|contig| (ContigKey::new(&contig.name), list_shifts(contig))).collect();
    let mut summary = SummaryTemplate::new(strata.clone(), parts, shifts, description);
    summary.encode_last_pages(|index| encode_period(index, true))?;
    Ok(summary)
}

fn list_files(model: &Model, dataset: &Dataset) -> Vec<TemplateFile> {
    let mut files = Vec::new();
    for contig in &model.contigs {
        let period_count = contig.last_locus_position / PERIOD;
        files.extend((0..period_count.div_ceil(PERIODS_PER_FILE)).map(|index| TemplateFile {
            path: format!("{}/{}.part{index}.vcf.gz", dataset.id, contig.name),
            contig_name: contig.get_name(dataset.has_contig_prefix).into(),
            periods: index * PERIODS_PER_FILE..period_count.min((index + 1) * PERIODS_PER_FILE),
        }));
    }
    files
}
