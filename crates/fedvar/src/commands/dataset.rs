//! `fedvar dataset`.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow};
use fedvar_api::admin::{
    ActiveDataset, CallSetProfile, DatasetDocument, DatasetFile, DatasetList, DatasetRequest, RegistrationEstimate,
};
use fedvar_api::query::QueryKind;
use fedvar_client::{Client, ClientConfig};
use indicatif::DecimalBytes;

use super::admin::{OutputFormat, format_api_name, format_optional};
use super::query::resolve_assembly;
use crate::output::{parse_api_name, print_json};
use crate::progress::create_progress_bar;
use crate::table::format_table;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ClientConfig,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Registers or replaces a dataset, and waits until it is active. All paths are relative to the site's URL.
    ///
    /// A replacement keeps each option from --targets to --contact that it omits, and the value `none` resets one.
    Add(Box<Definition>),
    /// Lists the datasets.
    List,
    /// Prints one dataset as JSON.
    Show { id: String },
    /// Removes a dataset from every later query and from every cache.
    Remove { id: String },
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true))]
struct Definition {
    id: String,
    /// Data files. Each has a .tbi or .csi index beside it.
    #[arg(group = "source")]
    paths: Vec<String>,
    /// A text file at the site. Each line has a path and, after tabs, an optional index path and summary path.
    /// A first row can name other columns: path, index_path, summary_path, person, sample_prefix, targets_path,
    /// targets_format, call_set and assay.
    #[arg(long, group = "source", value_name = "PATH")]
    manifest: Option<String>,
    /// At an S3 or Azure site, every VCF and BCF file whose path starts with this text, with its index and summary.
    #[arg(long, group = "source")]
    prefix: Option<String>,
    /// The --output directory of `fedvar summarize --manifest`. Queries read its newest version, and not the files.
    #[arg(long, group = "source", value_name = "PATH")]
    summary: Option<String>,
    /// Each of PATHS has the PATH.fvs of `fedvar summarize` beside it.
    #[arg(long, conflicts_with_all = ["manifest", "prefix", "summary"])]
    summaries: bool,
    /// The site that holds the files.
    #[arg(long)]
    site: String,
    /// The assembly [default: the only registered one].
    #[arg(long, env = "FEDVAR_ASSEMBLY")]
    assembly: Option<String>,
    /// A BED file at the site with the loci that an exome or a panel covers.
    #[arg(long, value_name = "PATH")]
    targets: Option<String>,
    /// For targets with a 0 after the third column: intervals, or depth:COLUMN with a number or a title.
    #[arg(long, value_name = "FORMAT")]
    targets_format: Option<String>,
    /// sequenced; listed, for arrays and imputation; or merged, if ./. stands for a file without a line [default: by the files].
    #[arg(long)]
    assay: Option<String>,
    /// What a call set covers although its files do not show it: substitution, short_indel, cnv, other_sv or repeat.
    /// Repeat the option for each call set.
    #[arg(long, value_name = "NAME=CLASS,...")]
    call_set_classes: Option<Vec<String>>,
    /// The only types that the files cover, such as SNV,INDEL [default: all that each call set shows].
    #[arg(long, value_delimiter = ',', value_name = "TYPE")]
    variant_types: Option<Vec<String>>,
    /// Limits queries to the users in one of these groups.
    #[arg(long, value_delimiter = ',', value_name = "GROUP")]
    groups: Option<Vec<String>>,
    /// The most detailed kind of answer to which the dataset contributes: exists, count or records [default: records].
    #[arg(long, value_name = "KIND")]
    max_detail: Option<String>,
    /// A sample sheet at the site: a TSV or CSV file with the column sample, an optional column withdrawn, and others.
    #[arg(long, value_name = "PATH")]
    samples: Option<String>,
    /// The columns of the sample sheet by which researchers can select and group people, the most important first.
    #[arg(long, value_delimiter = ',', value_name = "COLUMN")]
    queryable_columns: Option<Vec<String>>,
    /// The column of the sample sheet with male and female, which gives the ploidy on X and Y.
    #[arg(long, value_name = "COLUMN")]
    sex_column: Option<String>,
    /// Generalizes each combination of values that fewer people share; 1 shows every value [default: 5].
    #[arg(long, value_name = "COUNT")]
    min_cohort_size: Option<String>,
    /// The users in these groups see the true values.
    #[arg(long, value_delimiter = ',', value_name = "GROUP")]
    trusted_groups: Option<Vec<String>>,
    /// A title that researchers see.
    #[arg(long)]
    name: Option<String>,
    /// A text that researchers see.
    #[arg(long)]
    description: Option<String>,
    /// Whom a researcher can ask about a hit.
    #[arg(long)]
    contact: Option<String>,
    /// Allows the replacement to remove more than a tenth of the dataset's people.
    #[arg(long)]
    replace: bool,
    /// Samples the files instead of reading them whole. Answers then name the dataset as unverified.
    #[arg(long)]
    trust_index: bool,
    /// Confirms that the files cover whole genomes or all their targets, although their records do not show it.
    #[arg(long)]
    whole_genome: bool,
    /// Accepts people whose names are in another dataset of the site. If they are the same people, they count twice.
    #[arg(long)]
    allow_shared_names: bool,
    /// Also reads each file that has a summary whole, to compare it with the summary.
    #[arg(long, conflicts_with = "trust_index")]
    full_scan: bool,
    /// Prints the bytes that the registration would read, and changes nothing.
    #[arg(long)]
    dry_run: bool,
}

fn parse_classes(declarations: Vec<String>) -> Result<BTreeMap<String, Vec<String>>> {
    let mut classes_by_name = BTreeMap::<_, Vec<_>>::new();
    for text in declarations {
        let (name, classes) =
            text.rsplit_once('=').ok_or_else(|| anyhow!("--call-set-classes {text:?} is not NAME=CLASS,..."))?;
        classes_by_name
            .entry(name.to_owned())
            .or_default()
            .extend(classes.split(',').map(|class| class.trim().to_owned()));
    }
    Ok(classes_by_name)
}

pub(super) fn format_call_set(call_set: &CallSetProfile) -> String {
    let CallSetProfile { name, file_count, classes, has_reference_blocks, assay } = call_set;
    format!(
        "Call set {name}: {file_count} {}, {assay}{}; covers {}.",
        if *file_count == 1 { "file" } else { "files" },
        if *has_reference_blocks { ", with reference blocks" } else { "" },
        if classes.is_empty() { "nothing".into() } else { classes.join(", ") },
    )
}

/// Puts the shortest of `names` first, because a chromosome's name is shorter than a decoy's.
pub(super) fn format_ignored_contigs(names: &[String]) -> Option<String> {
    let mut names = names.to_vec();
    names.sort_by_key(String::len);
    let (count, names) = (names.len(), names.join(", "));
    (count > 0)
        .then(|| format!("Ignored {count} contigs that the reference lacks or contradicts: {}.", names.escape_debug()))
}

fn build_request(definition: Definition, assembly: String) -> Result<DatasetRequest> {
    let describe_file = |path: String| DatasetFile {
        summary_path: definition.summaries.then(|| format!("{path}.fvs")),
        path,
        ..DatasetFile::default()
    };
    let parse_text = |text: Option<String>| text.map(|text| Some(text).filter(|text| text != "none"));
    let parse_list = |list: Option<Vec<String>>| list.map(|list| Some(list).filter(|list| list != &["none"]));
    let parse_detail = |name: Option<String>| name.map(|name| parse_api_name::<QueryKind>(&name)).transpose();
    let max_detail = parse_text(definition.max_detail).map(parse_detail).transpose();
    Ok(DatasetRequest {
        site: definition.site,
        assembly,
        files: definition.paths.into_iter().map(describe_file).collect(),
        manifest_path: definition.manifest,
        prefix: definition.prefix,
        summary_path: definition.summary,
        targets_path: parse_text(definition.targets),
        targets_format: parse_text(definition.targets_format),
        assay: parse_text(definition.assay),
        call_set_classes: parse_list(definition.call_set_classes)
            .map(|list| list.map(parse_classes).transpose())
            .transpose()?,
        variant_types: parse_list(definition.variant_types),
        groups: parse_list(definition.groups),
        max_detail: max_detail.map_err(|error| anyhow!("--max-detail: {error}"))?,
        samples_path: parse_text(definition.samples),
        queryable_columns: parse_list(definition.queryable_columns),
        min_cohort_size: (parse_text(definition.min_cohort_size))
            .map(|text| text.map(|text| text.parse()).transpose())
            .transpose()
            .map_err(|error| anyhow!("--min-cohort-size: {error}"))?,
        sex_column: parse_text(definition.sex_column),
        trusted_groups: parse_list(definition.trusted_groups),
        name: parse_text(definition.name),
        description: parse_text(definition.description),
        contact: parse_text(definition.contact),
        trust_index: definition.trust_index,
        whole_genome: definition.whole_genome,
        limit_removals: !definition.replace,
        allow_shared_names: definition.allow_shared_names,
        full_scan: definition.full_scan,
    })
}

async fn register_dataset(client: &Client, mut definition: Definition) -> Result<DatasetDocument> {
    let (id, assembly) = (definition.id.clone(), resolve_assembly(client, definition.assembly.take()).await?);
    let request = build_request(definition, assembly)?;
    let (progress, mut is_scan_announced) = (create_progress_bar("Validating files"), false);
    let report_progress = |document: &DatasetDocument| {
        let Some(counts) = &document.progress else { return };
        progress.set_length(counts.file_count);
        progress.set_position(counts.validated_file_count);
        if counts.byte_count > 0 {
            let (read_size, size) = (DecimalBytes(counts.read_byte_count), DecimalBytes(counts.byte_count));
            progress.set_message(format!("Read {read_size} of {size}"));
            if !std::mem::replace(&mut is_scan_announced, true) {
                let notice = "Registration reads each new or changed file without a summary whole";
                progress.suspend(|| eprintln!("{notice}: about {size}."));
            }
        }
    };
    let document = client.register_dataset(&id, &request, report_progress).await?;
    progress.finish_and_clear();
    document.active.iter().flat_map(describe_registration).for_each(|line| eprintln!("{line}"));
    Ok(document)
}

fn format_counts(person_count: u32, file_count: u32) -> String {
    let people = if person_count == 1 { "person" } else { "people" };
    format!("{person_count} {people} and {file_count} {}", if file_count == 1 { "file" } else { "files" })
}

/// Returns what a steward should know about a registration that has succeeded.
fn describe_registration(dataset: &ActiveDataset) -> Vec<String> {
    let mut lines = Vec::new();
    if let Some(changes) = dataset.changes {
        let additions = format_counts(changes.added_person_count, changes.added_file_count);
        let removals = format_counts(changes.removed_person_count, changes.removed_file_count);
        lines.push(format!("Added {additions}; removed {removals}."));
    }
    if let Some(withdrawn_count @ 1..) = dataset.withdrawn_count {
        lines.push(format!("Withdrawn people: {withdrawn_count}."));
    }
    if !dataset.generalized_person_counts.is_empty() {
        let counts = dataset.generalized_person_counts.iter().map(|(column, count)| format!("{count} in {column}"));
        lines.push(format!(
            "People whose values are generalized or hidden, so that at least {} share each combination: {}. Queries of \
             --trusted-groups see the true values.",
            dataset.min_cohort_size,
            Vec::from_iter(counts).join(", ")
        ));
    }
    lines.extend(dataset.call_sets.iter().map(format_call_set));
    lines.extend(format_ignored_contigs(&dataset.ignored_contigs));
    if !dataset.is_verified {
        lines.push("Not every file was read whole, so answers name the dataset in unverified_datasets.".into());
    }
    if let Some(cost) = dataset.cost.filter(|_| dataset.summary_path.is_none()) {
        lines.push(format!(
            "Registration read {}. An uncached query of one variant costs {} read{} and {}, so the site can carry \
             about {} such queries/s. With `fedvar summarize --manifest` and --summary, it costs one small read.",
            DecimalBytes(cost.scanned_byte_count),
            cost.reads_per_query,
            if cost.reads_per_query == 1 { "" } else { "s" },
            DecimalBytes(cost.bytes_per_query),
            cost.max_queries_per_second
        ));
    }
    lines.extend(dataset.warnings.iter().map(|warning| format!("Warning: {warning}.")));
    lines
}

fn format_datasets(datasets: Vec<DatasetDocument>) -> String {
    let rows = datasets.into_iter().map(|dataset| {
        let active = dataset.active.as_ref();
        let outdated_mark = if active.is_some_and(|active| active.is_outdated) { " (outdated)" } else { "" };
        vec![
            dataset.id,
            dataset.site,
            dataset.assembly,
            format_api_name(dataset.state) + outdated_mark,
            format_optional(active.map(|active| active.sample_count)),
            format_optional(active.map(|active| active.file_count)),
            format_optional(active.map(|active| format_api_name(active.max_detail))),
            format_optional(active.map(|active| active.groups.join(",")).filter(|groups| !groups.is_empty())),
        ]
    });
    format_table(&["DATASET", "SITE", "ASSEMBLY", "STATE", "PEOPLE", "FILES", "DETAIL", "GROUPS"], rows)
}

pub async fn run(Arguments { action, format, connection }: Arguments) -> Result<()> {
    let client = &Client::new(&connection)?;
    match action {
        Action::Add(mut definition) if definition.dry_run => {
            let (id, assembly) = (definition.id.clone(), resolve_assembly(client, definition.assembly.take()).await?);
            let estimate = client.estimate_registration(&id, &build_request(*definition, assembly)?).await?;
            format.print_document(estimate, |RegistrationEstimate { byte_count, .. }| {
                format!(
                    "Registration would read {} ({byte_count} bytes). Nothing has changed.",
                    DecimalBytes(byte_count)
                )
            })
        }
        Action::Add(definition) => format
            .print_document(register_dataset(client, *definition).await?, |dataset| format_datasets(vec![dataset])),
        Action::List => {
            let list: DatasetList = client.get_collection("datasets").await?;
            format.print_document(list, |list| format_datasets(list.datasets))
        }
        Action::Show { id } => print_json(&client.get_resource::<DatasetDocument>("datasets", &id).await?),
        Action::Remove { id } => Ok(client.delete_resource("datasets", &id).await?),
    }
}
