//! Exports of a complete or partial answer. Every format states the verdict, the scope and the coverage.

mod arrow;
mod columns;
mod json;
mod parquet;
mod table;
mod tsv;
mod vcf;

use std::io;

use fedvar_api::export::ExportFormat;
use fedvar_api::query::{GeneFeature, GroupResult, Matching, QueryDocument, QueryKind, QueryRequest, QueryResult, Row};

use itertools::Itertools;

use table::{AnswerTable, NamedCell, list_answers, list_row_cells, list_row_columns};

/// Encodes an answer in pieces, so that a record list of any length needs bounded memory.
pub trait Exporter: Send {
    /// Returns the bytes for the next page of a `records` query.
    fn encode_rows(&mut self, rows: &[Row]) -> io::Result<Vec<u8>>;

    /// Returns the remaining bytes.
    fn finish(self: Box<Self>) -> io::Result<Vec<u8>>;
}

/// A file format for a table.
trait TableWriter: Send {
    fn write_row(&mut self, cells: &[NamedCell<'_>]) -> io::Result<()>;

    /// Returns the bytes written since the last call.
    fn take_bytes(&mut self) -> io::Result<Vec<u8>>;

    fn finish(&mut self) -> io::Result<Vec<u8>> {
        self.take_bytes()
    }
}

struct TableExporter(Box<dyn TableWriter>);

impl Exporter for TableExporter {
    fn encode_rows(&mut self, rows: &[Row]) -> io::Result<Vec<u8>> {
        let mut cells = Vec::new();
        for row in rows {
            cells.clear();
            cells.extend(list_row_cells(row));
            self.0.write_row(&cells)?;
        }
        self.0.take_bytes()
    }

    fn finish(mut self: Box<Self>) -> io::Result<Vec<u8>> {
        self.0.finish()
    }
}

/// Returns whether the export holds the pages of a record list. The entries of `variants` have their own rows.
pub fn needs_pages(format: ExportFormat, query: &QueryRequest) -> bool {
    query.kind == QueryKind::Records && (format == ExportFormat::Json || query.variants.is_none())
}

/// Starts an export. If it [`needs_pages`], the caller passes every page, the first one included.
pub fn create_exporter(format: ExportFormat, document: QueryDocument) -> io::Result<Box<dyn Exporter>> {
    let result = document.result.as_ref().ok_or_else(|| io::Error::other("the query has no result"))?;
    let (query, metadata) = (&document.query, list_metadata(&document, result));
    let (answers, table) = (list_answers(query, result), AnswerTable::new(query));
    let columns = if answers.is_empty() { list_row_columns(query) } else { table.list_columns() };
    let mut writer: Box<dyn TableWriter> = match format {
        ExportFormat::Json => return Ok(Box::new(json::JsonExporter::new(document)?)),
        ExportFormat::Vcf => return Ok(Box::new(vcf::VcfExporter::new(query, result, &metadata)?)),
        ExportFormat::Tsv => Box::new(tsv::TsvWriter::new(&columns, &metadata)?),
        ExportFormat::Arrow => Box::new(arrow::ArrowWriter::new(&columns, &metadata)?),
        ExportFormat::Parquet => Box::new(parquet::ParquetWriter::new(&columns, &metadata)?),
    };
    answers.iter().try_for_each(|answer| table.visit_rows(answer, |cells| writer.write_row(cells)))?;
    Ok(Box::new(TableExporter(writer)))
}

/// Returns a name such as `fedvar-BRCA1-exon-records.tsv`, whose characters are safe in a header and a shell.
pub fn build_file_name(format: ExportFormat, document: &QueryDocument) -> String {
    const MAX_TARGET_LENGTH: usize = 60;
    let query = &document.query;
    let name = query.get_target_name();
    let words = name.split(|character: char| !character.is_ascii_alphanumeric());
    let mut target = words.filter(|word| !word.is_empty()).join("-");
    target.truncate(MAX_TARGET_LENGTH);
    let feature = query.feature.filter(|&feature| feature != GeneFeature::Gene).map(GeneFeature::name);
    let kind = (query.kind == QueryKind::Records).then_some("records");
    let state = (!document.incomplete_sites.is_empty()).then_some("partial");
    format!(
        "fedvar-{}.{}",
        [Some(target.as_str()), feature, kind, state].into_iter().flatten().join("-"),
        format.name()
    )
}

/// Keys and single-line values that describe an answer.
type Metadata = [(&'static str, String)];

fn list_metadata(document: &QueryDocument, result: &QueryResult) -> Vec<(&'static str, String)> {
    let is_partial = !document.incomplete_sites.is_empty();
    let query = &document.query;
    let unconsulted = result.unconsulted_datasets.as_deref().unwrap_or_default();
    let format_count = |count: Option<u32>| count.filter(|&count| count > 0).iter().join("");
    let warning = "PARTIAL RESULT. The incomplete sites are not counted. A variant without a hit is not absent.";
    let entries = [
        ("state", if is_partial { "partial" } else { "complete" }.to_owned()),
        ("warning", if is_partial { warning } else { "" }.to_owned()),
        ("incomplete_sites", document.incomplete_sites.join(" ")),
        ("stale_sites", document.stale_sites.iter().map(|site| &site.id).join(" ")),
        ("query_id", document.id.clone()),
        ("assembly", query.assembly.clone()),
        ("target", query.get_target_name()),
        ("matching", if document.matching == Matching::Trimmed { "trimmed" } else { "normalized" }.to_owned()),
    ];
    // Without `combine`, each entry of a list has its own verdict.
    let verdict = Some(result).filter(|_| query.has_single_verdict());
    let combined_groups = query.combine.and(result.exists).and(result.groups.as_ref()).into_iter().flatten();
    let result_entries = [
        ("verdict", verdict.iter().map(|result| result.verdict.name()).join("")),
        (
            "verdict_reasons",
            verdict.iter().flat_map(|result| &result.verdict_reasons).map(|reason| reason.name()).join(" "),
        ),
        ("related_variants", result.related_variants.iter().flatten().join(", ")),
        (
            "combined_carrier_count",
            query.combine.and(result.exists).and(result.carrier_count.flatten()).iter().join(""),
        ),
        ("combined_groups", combined_groups.map(format_group).join("; ")),
        ("sample_count", result.sample_count.to_string()),
        ("uncovered_datasets", result.uncovered_datasets.iter().flatten().join(" ")),
        ("partly_covered_datasets", result.partly_covered_datasets.join(" ")),
        ("uncounted_datasets", result.uncounted_datasets.iter().flatten().join(" ")),
        ("unconsulted_datasets", unconsulted.iter().map(|dataset| &dataset.id).join(" ")),
        ("unconsulted_reasons", unconsulted.iter().join(", ")),
        ("unverified_datasets", result.unverified_datasets.join(" ")),
        ("lifted_datasets", result.lifted_datasets.join(" ")),
        ("uncovered_dataset_count", format_count(result.uncovered_dataset_count)),
        ("partly_covered_dataset_count", format_count(result.partly_covered_dataset_count)),
        ("uncounted_dataset_count", format_count(result.uncounted_dataset_count)),
        ("unconsulted_dataset_count", format_count(result.unconsulted_dataset_count)),
        ("unverified_dataset_count", format_count(result.unverified_dataset_count)),
        ("lifted_dataset_count", format_count(result.lifted_dataset_count)),
    ];
    entries
        .into_iter()
        .chain(query.list_scope())
        .chain(result_entries)
        .filter(|(_, value)| !value.is_empty())
        .map(|(key, value)| (key, remove_controls(&value)))
        .collect()
}

fn format_group(group: &GroupResult) -> String {
    let [carrier_count, allele_count] = [group.carrier_count, group.allele_count]
        .map(|count| count.map_or("unknown".into(), |count| count.to_string()));
    let (values, sample_count) = (group.format_values(), group.sample_count);
    format!("{values} (carrier_count {carrier_count}, allele_count {allele_count}, sample_count {sample_count})")
}

fn remove_controls(text: &str) -> String {
    text.replace(char::is_control, " ")
}
