//! `fedvar carriers`

use std::path::PathBuf;

use anyhow::Result;
use fedvar_genome::normalize::{AlleleKind, classify_allele};
use fedvar_reference::Reference;
use fedvar_summarize::{Carrier, DEFAULT_MAX_REQUEST_COUNT, DatasetOptions, list_carriers, require_local_path};

#[derive(clap::Args)]
pub struct Arguments {
    /// A variant in genomic coordinates, such as chr17:43045712:G:A
    variant: String,
    /// The --output of `fedvar summarize`. Its newest version is read
    #[arg(long, value_name = "DIRECTORY")]
    summary: PathBuf,
    /// The manifest of that version. The names come from the headers of its files
    #[arg(long, value_name = "TSV")]
    manifest: PathBuf,
    /// The directory or the bucket to which the manifest's paths are relative
    #[arg(long, value_name = "DIRECTORY", default_value = ".")]
    root: PathBuf,
    /// The indexed FASTA with which the summary was made
    #[arg(long, value_name = "FASTA")]
    reference: Option<PathBuf>,
    /// A sample sheet, whose withdrawn people are left out
    #[arg(long, value_name = "TSV")]
    samples: Option<PathBuf>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let Arguments { variant, summary, manifest, root, reference, samples } = arguments;
    let mut paths = [reference, samples].into_iter().flatten().chain([manifest]);
    paths.try_for_each(|path| require_local_path(&path.to_string_lossy()))?;
    let reference = reference.as_deref().map(Reference::open_local).transpose()?;
    let options = DatasetOptions {
        manifest_path: manifest,
        root_directory: root,
        output_directory: summary,
        reference: reference.as_ref(),
        samples_path: samples.as_deref(),
        rebuilds: false,
        thread_count: 0,
        max_request_count: DEFAULT_MAX_REQUEST_COUNT,
    };
    let carriers = list_carriers(&options, variant)?;
    println!("sample\tcopies\tfilter\tvariant");
    for Carrier { person, copy_count, is_passing, contig, variant } in &carriers {
        let filter = if *is_passing { "PASS" } else { "FAIL" };
        let is_symbolic = classify_allele(&variant.alternate) == AlleleKind::Symbolic;
        let end = if is_symbolic { format!(" END={}", variant.end) } else { String::new() };
        let (position, reference, alternate) = (variant.position, &variant.reference, &variant.alternate);
        println!("{person}\t{copy_count}\t{filter}\t{contig}:{position}:{reference}:{alternate}{end}");
    }
    if carriers.is_empty() {
        eprintln!(
            "No genotype has this variant. That is no verdict: a query also shows coverage and related variants."
        );
    }
    Ok(())
}
