//! `fedvar annotate`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use fedvar_annotate::{OutputFormat, ScannedFile, Summary};
use fedvar_api::admin::AssemblyList;
use fedvar_api::annotation::AnnotationOptions;
use fedvar_api::query::Calls;
use fedvar_client::{Client, ClientConfig};
use tokio::task::spawn_blocking;

use super::query::{PARTIAL_EXIT_CODE, resolve_assembly};
use crate::output::{Destination, UsageError, parse_api_name};
use crate::process::listen_for_shutdown;
use crate::progress::create_progress_bar;

#[derive(clap::Args)]
#[command(after_help = "Only contigs, positions and alleles are sent, and the service stores none of them.\n\
    Exit code: 0, 3 if a site is incomplete, and 1 for an error, which leaves no output.")]
pub struct Arguments {
    /// A VCF, gVCF or BCF file in any order, or - for standard input.
    input: PathBuf,
    /// The copy, which appears once it is whole. It ends in .vcf, .vcf.gz or .bcf. Its directory holds the temporary files.
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    /// The assembly [default: the one that the file's header states, or the only registered one].
    #[arg(long, env = "FEDVAR_ASSEMBLY")]
    assembly: Option<String>,
    /// Consults only these sites, separated by commas.
    #[arg(long, value_delimiter = ',')]
    sites: Option<Vec<String>>,
    /// Does not consult these sites, such as your own, separated by commas.
    #[arg(long, value_delimiter = ',', value_name = "SITES")]
    exclude_sites: Option<Vec<String>>,
    /// Consults only these datasets, separated by commas.
    #[arg(long, value_delimiter = ',')]
    datasets: Option<Vec<String>>,
    /// Counts only the consortium's records whose FILTER is PASS or missing.
    #[arg(long)]
    pass_only: bool,
    /// With high_quality, a call is missing if its GQ is below 20, its DP below 10 or its allele balance below 0.2. A call without these fields counts.
    #[arg(long, value_name = "all|high_quality", value_parser = parse_api_name::<Calls>)]
    calls: Option<Calls>,
    /// After this time, the unfinished sites of a batch of variants are incomplete [default: by plan size].
    #[arg(long, value_name = "SECONDS")]
    timeout_s: Option<f64>,
    #[command(flatten)]
    connection: ClientConfig,
}

pub async fn run(arguments: Arguments) -> Result<ExitCode> {
    // An interruption drops the destination, which removes its temporary file.
    let summary =
        listen_for_shutdown()?.run_until_cancelled(annotate_file(arguments)).await.context("interrupted")??;
    eprintln!("Annotated {} alleles.", summary.annotated_count);
    for (code, allele_count) in &summary.error_counts {
        eprintln!("warning: {allele_count} alleles have no values: {code}");
    }
    if summary.inconclusive_count > 0 {
        eprintln!("warning: {} alleles are inconclusive, and have no counts", summary.inconclusive_count);
    }
    for (dataset_id, reason) in &summary.unconsulted_reasons {
        eprintln!("warning: dataset {dataset_id} was not consulted: {reason}");
    }
    for (site_id, age_s) in &summary.stale_ages_s {
        eprintln!("warning: site {site_id} was down, and last confirmed its data {age_s} s earlier");
    }
    for (site_id, reason) in &summary.incomplete_reasons {
        eprintln!("warning: site {site_id} is incomplete: {reason}");
    }
    if summary.incomplete_reasons.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    eprintln!(
        "warning: the answer is partial for {} alleles, whose records have FEDVAR_PARTIAL",
        summary.partial_count
    );
    Ok(PARTIAL_EXIT_CODE.into())
}

async fn annotate_file(arguments: Arguments) -> Result<Summary> {
    let format = OutputFormat::from_path(&arguments.output).map_err(UsageError)?;
    let client = Client::new(&arguments.connection)?;
    // A wrong URL or token must not show only after a long read.
    let registered: AssemblyList = client.get_collection("assemblies").await?;
    let destination = Destination::open(Some(&arguments.output))?;
    let Destination::File { file, path } = &destination else { unreachable!("it has a path") };
    let (output_file, directory) = (file.reopen()?, path.parent().unwrap_or(path).to_owned());

    let progress = create_progress_bar("Reading bytes");
    let (input, scan_progress) = (arguments.input.clone(), progress.clone());
    let scanned = spawn_blocking(move || ScannedFile::scan(&input, format, &directory, &scan_progress)).await?;
    let scanned = scanned.with_context(|| format!("cannot read {}", arguments.input.display()))?;

    let is_registered = |name: &&str| registered.assemblies.iter().any(|assembly| assembly.id == *name);
    let stated_assembly = scanned.stated_assembly.name.filter(is_registered).map(String::from);
    let options = AnnotationOptions {
        assembly: resolve_assembly(&client, arguments.assembly.or(stated_assembly)).await?,
        sites: arguments.sites.map(|ids| ids.join(",")),
        exclude_sites: arguments.exclude_sites.map(|ids| ids.join(",")),
        datasets: arguments.datasets.map(|ids| ids.join(",")),
        pass_only: arguments.pass_only,
        calls: arguments.calls,
        timeout_s: arguments.timeout_s,
    };
    progress.set_message("Annotating alleles");
    let mut annotated = scanned.fetch_annotations(&client, options, &progress).await?;

    progress.set_message("Copying bytes");
    let summary = spawn_blocking(move || annotated.write(output_file, &progress).map(|()| annotated.summary)).await?;
    let summary = summary
        .with_context(|| format!("cannot copy {} to {}", arguments.input.display(), arguments.output.display()))?;
    destination.finish()?;
    Ok(summary)
}
