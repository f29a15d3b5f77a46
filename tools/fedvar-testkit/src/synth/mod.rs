//! Writes the files of a [`Model`] as a federation.

mod bcf;
pub(crate) mod data_file;
pub mod hospitals;
pub(crate) mod line;
pub(crate) mod patient_file;
pub mod phenotypes;
pub(crate) mod reference;
pub(crate) mod sample_fields;
pub mod sheet;
pub(crate) mod vcf;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use fedvar_cluster::federation::{Federation, FederationDataset, FederationFile, FederationSite, MANIFEST_VERSION};
use fedvar_genome::variant::Variant;
use fedvar_reference::Reference;
use indicatif::ProgressBar;
use rayon::prelude::*;
use serde_json::json;

use crate::consortium::{self, Consortium};
use crate::full::{SUMMARY_PATH, write_templates};
use crate::model::cohort::format_site_id;
use crate::model::{ASSEMBLY, Model, ModelOptions, Profile};
use crate::oracle::Oracle;

const REFERENCE_PATH: &str = "reference.fa";
const ANNOTATION_PATH: &str = "genes.gff3";
const TARGETS_PATH: &str = "exome-targets.bed";

/// Generates a federation in `directory`, which must be empty or absent, and returns its manifest.
///
/// If `directory` already holds the federation of the same `options`, it is returned unchanged.
pub fn generate_federation(options: &ModelOptions, directory: &Path, progress: &ProgressBar) -> Result<Federation> {
    let model = Model::new(options.clone())?;
    if let Ok(federation) = Federation::read_manifest(directory)
        && federation.generator == model.describe_generator()
    {
        return Ok(federation);
    }
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    ensure!(
        fs::read_dir(directory)?.next().is_none(),
        "{} is not empty and does not hold a complete federation with these options",
        directory.display()
    );
    let federation = write_files(&model, directory, progress)
        .with_context(|| format!("cannot write the federation to {}", directory.display()))?;
    federation.write_manifest(directory)?;
    Ok(federation)
}

fn write_files(model: &Model, directory: &Path, progress: &ProgressBar) -> Result<Federation> {
    let mut sites: Vec<_> = (0..model.options.site_count).map(|index| describe_site(model, index)).collect();
    let reference_path = directory.join(REFERENCE_PATH);
    reference::write_reference(model, &reference_path)?;
    reference::write_annotation(model, &directory.join(ANNOTATION_PATH))?;
    if let Some(Consortium { layout, .. }) = &model.consortium {
        let reference_digest = Reference::open_local(&reference_path)?.digest();
        consortium::write_sites(model, layout, directory, &mut sites, reference_digest, progress)?;
    } else {
        let (cohort_sites, hospital_sites) = sites.split_at_mut(model.first_hospital_index);
        write_sites(model, directory, cohort_sites, progress)?;
        hospitals::write_sites(model, directory, hospital_sites, progress)?;
    }
    let mut ontology_paths = BTreeMap::new();
    if sheet::has_phenotypes(model) {
        phenotypes::write_ontology(&directory.join(phenotypes::ONTOLOGY_PATH))?;
        ontology_paths.insert(phenotypes::PHENOTYPE_COLUMN.into(), phenotypes::ONTOLOGY_PATH.into());
    }
    Ok(Federation {
        ontology_paths,
        version: MANIFEST_VERSION,
        assembly: ASSEMBLY.to_owned(),
        reference_path: REFERENCE_PATH.into(),
        annotation_path: ANNOTATION_PATH.into(),
        sites,
        example_queries: build_example_queries(model)?,
        generator: model.describe_generator(),
    })
}

fn write_sites(model: &Model, directory: &Path, sites: &mut [FederationSite], progress: &ProgressBar) -> Result<()> {
    let files_by_dataset = match &model.pool {
        Some(pool) => {
            let reference_digest = Reference::open_local(&directory.join(REFERENCE_PATH))?.digest();
            write_templates(model, pool, directory, sites, reference_digest, progress)?
        }
        None => write_data_files(model, directory, sites, progress)?,
    };
    for (dataset, files) in model.split_datasets().0.iter().zip(files_by_dataset) {
        let site = &mut sites[dataset.site_index];
        if dataset.is_exome {
            reference::write_exome_targets(model, dataset, &directory.join(&site.directory).join(TARGETS_PATH))?;
        }
        let samples_path = (model.options.profile == Profile::Demo).then(|| format!("{}-samples.tsv", dataset.id));
        if let Some(path) = &samples_path {
            sheet::write_sheet(
                model,
                std::slice::from_ref(dataset),
                &model.withdrawn_people,
                &directory.join(&site.directory).join(path),
            )?;
        }
        site.datasets.push(FederationDataset {
            id: dataset.id.clone(),
            contact: Some(format!("genetics@{}.example.org", site.id)),
            // The oracle groups people by their true values.
            min_cohort_size: Some(1),
            queryable_columns: samples_path.iter().flat_map(|_| sheet::list_queryable_columns(model)).collect(),
            samples_path,
            sample_count: dataset.sample_count(),
            files,
            summary_path: model.pool.as_ref().map(|_| SUMMARY_PATH.to_owned()),
            trust_index: false,
            targets_path: dataset.is_exome.then(|| TARGETS_PATH.to_owned()),
        });
    }
    Ok(())
}

/// Returns the files of each dataset.
fn write_data_files(
    model: &Model,
    directory: &Path,
    sites: &[FederationSite],
    progress: &ProgressBar,
) -> Result<Vec<Vec<FederationFile>>> {
    let plans: Vec<_> =
        model.split_datasets().0.iter().flat_map(|dataset| data_file::plan_files(model, dataset)).collect();
    progress.set_length(plans.iter().map(|plan| plan.segments.len() as u64).sum());
    let write_file = |plan: &data_file::FilePlan| {
        data_file::write_file(model, plan, &directory.join(&sites[plan.dataset.site_index].directory), progress)
    };
    let files = plans.par_iter().with_max_len(1).map(write_file).collect::<Result<Vec<_>>>()?;
    let mut files_by_dataset = vec![Vec::new(); model.datasets.len()];
    plans.iter().zip(files).for_each(|(plan, file)| files_by_dataset[plan.dataset.index].push(file));
    Ok(files_by_dataset)
}

/// The first site of `peak`, `full` and `hospitals` is the one that stalls.
fn describe_site(model: &Model, site_index: usize) -> FederationSite {
    let id = format_site_id(site_index);
    let is_computed = model.options.profile.is_computed();
    let is_stalling =
        matches!(model.options.profile, Profile::Peak | Profile::Full | Profile::Hospitals) && site_index == 0;
    FederationSite {
        directory: PathBuf::from("sites").join(&id),
        id,
        is_computed,
        max_concurrent_reads: 300,
        max_read_duration_s: if model.options.profile == Profile::Demo { 10 } else { 60 },
        cache_ttl_s: 300,
        stale_if_error_s: None,
        resident: None,
        latency_median_ms: 30.0,
        latency_p99_ms: 150.0,
        bandwidth_mbit_s: Some(if is_computed { 10_000.0 } else { 1000.0 }),
        stall_probability: if is_stalling { 0.02 } else { 0.0 },
        stall_ms: if is_stalling { 8000.0 } else { 0.0 },
        datasets: Vec::new(),
    }
}

/// Returns a variant that several sites share, and the last position of ten rows from it on.
fn select_example(model: &Model) -> Result<(Variant, u64)> {
    let contig = &model.contigs[0];
    if model.consortium.is_some() {
        let allele = consortium::genome::get_shared_allele();
        return Ok((allele.build_variant(contig, 0), allele.get_span().end + 9));
    }
    let rows: Vec<_> = Oracle::new(model, &[]).iter_rows(contig.index, contig.get_extent()).take(500).collect();
    let (row_index, row) = (rows.iter().enumerate())
        .filter(|(_, row)| row.reference.len() + row.alternate.len() == 2)
        .min_by_key(|(_, row)| row.counts.carrier_count.abs_diff(12))
        .context("the first contig has no substitution")?;
    Ok((row.to_variant(), rows[(row_index + 9).min(rows.len() - 1)].position))
}

fn build_example_queries(model: &Model) -> Result<Vec<serde_json::Value>> {
    let (Variant { position, reference, alternate, .. }, last_position) = select_example(model)?;
    let variant = format!("{}:{position}:{reference}:{alternate}", model.contigs[0].name);
    let region = format!("{}:{position}-{last_position}", model.contigs[0].name);
    Ok(vec![
        json!({"kind": "exists", "assembly": ASSEMBLY, "variant": variant}),
        json!({"kind": "count", "assembly": ASSEMBLY, "variant": variant}),
        json!({"kind": "records", "assembly": ASSEMBLY, "region": region}),
    ])
}
