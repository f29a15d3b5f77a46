//! Exports of a complete or partial answer. Every format states the query's state and coverage.

mod json;
mod parquet;
mod table;
mod tsv;
mod vcf;

use std::io;

use fedvar_api::export::ExportFormat;
use fedvar_api::query::{QueryDocument, QueryResult, Row};

use table::{Cell, Table};

/// Encodes an answer in pieces, so that a record list of any length needs bounded memory.
pub trait Exporter: Send {
    /// Returns the bytes for the next page of a `records` query.
    fn encode_rows(&mut self, rows: &[Row]) -> io::Result<Vec<u8>>;

    /// Returns the remaining bytes.
    fn finish(self: Box<Self>) -> io::Result<Vec<u8>>;
}

/// A file format for a [`Table`].
trait TableWriter: Send {
    fn write_row(&mut self, cells: &[Cell<'_>]) -> io::Result<()>;

    /// Returns the bytes written since the last call.
    fn take_bytes(&mut self) -> io::Result<Vec<u8>>;

    fn finish(&mut self) -> io::Result<Vec<u8>> {
        self.take_bytes()
    }
}

struct TableExporter(Box<dyn TableWriter>);

impl Exporter for TableExporter {
    fn encode_rows(&mut self, rows: &[Row]) -> io::Result<Vec<u8>> {
        rows.iter().try_for_each(|row| self.0.write_row(&table::list_row_cells(row)))?;
        self.0.take_bytes()
    }

    fn finish(mut self: Box<Self>) -> io::Result<Vec<u8>> {
        self.0.finish()
    }
}

/// Starts an export. The caller passes every page of a record list, the first one included.
pub fn create_exporter(format: ExportFormat, document: &QueryDocument) -> io::Result<Box<dyn Exporter>> {
    let result = document.result.as_ref().ok_or_else(|| io::Error::other("the query has no result"))?;
    let (table, metadata) = (Table::new(document, result), list_metadata(document, result));
    let mut writer: Box<dyn TableWriter> = match format {
        ExportFormat::Json => return Ok(Box::new(json::JsonExporter::new(document)?)),
        ExportFormat::Vcf => return Ok(Box::new(vcf::VcfExporter::new(document, result, &metadata)?)),
        ExportFormat::Tsv => Box::new(tsv::TsvWriter::new(&table.columns, &metadata)?),
        ExportFormat::Parquet => Box::new(parquet::ParquetWriter::new(&table.columns, &metadata)?),
    };
    table.rows.iter().try_for_each(|cells| writer.write_row(cells))?;
    Ok(Box::new(TableExporter(writer)))
}

/// Keys and single-line values that describe an answer.
type Metadata = [(&'static str, String)];

fn list_metadata(document: &QueryDocument, result: &QueryResult) -> Vec<(&'static str, String)> {
    let is_partial = !document.incomplete_sites.is_empty();
    let query = &document.query;
    let unconsulted: Vec<_> = result.unconsulted_datasets.iter().map(|dataset| dataset.id.as_str()).collect();
    let warning = "PARTIAL RESULT. The incomplete sites are not counted. A variant without a hit is not absent.";
    let entries = [
        ("state", if is_partial { "partial" } else { "complete" }.to_owned()),
        ("warning", if is_partial { warning } else { "" }.to_owned()),
        ("incomplete_sites", document.incomplete_sites.join(" ")),
        ("query_id", document.id.clone()),
        ("assembly", query.assembly.clone()),
        ("target", table::get_target(query).to_owned()),
        ("pass_only", query.pass_only.to_string()),
        ("sample_count", result.sample_count.to_string()),
        ("uncovered_datasets", result.uncovered_datasets.join(" ")),
        ("partly_covered_datasets", result.partly_covered_datasets.join(" ")),
        ("uncounted_datasets", result.uncounted_datasets.join(" ")),
        ("unconsulted_datasets", unconsulted.join(" ")),
    ];
    entries
        .into_iter()
        .filter(|(_, value)| !value.is_empty())
        .map(|(key, value)| (key, remove_controls(&value)))
        .collect()
}

fn remove_controls(text: &str) -> String {
    text.replace(char::is_control, " ")
}
