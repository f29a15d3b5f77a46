//! Answers as text for a terminal.

use std::fmt::Write;

use comfy_table::Table;
use fedvar_api::query::{Matching, QueryDocument, QueryResult, Row, SiteResult, SiteState, VariantResult};

/// Returns a table without borders. Control characters in cells become spaces.
pub fn format_table(header: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table.load_style(comfy_table::presets::NOTHING);
    if !header.is_empty() {
        table.set_header(header);
    }
    table.add_rows(rows.into_iter().map(|row| row.into_iter().map(|cell| cell.replace(char::is_control, " "))));
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt() + "\n"
}

fn format_count(count: Option<u64>) -> String {
    count.map_or("unknown".into(), |count| count.to_string())
}

fn format_verdict(exists: Option<bool>) -> &'static str {
    match exists {
        Some(true) => "present",
        Some(false) => "absent",
        None => "unknown",
    }
}

/// Formats a terminal document. `include_sites` adds the answer of each site.
pub fn format_document(document: &QueryDocument, include_sites: bool) -> String {
    let mut text = format_table(&[], list_summary(document).into_iter().map(|(name, value)| vec![name.into(), value]));
    let sites = document.sites.iter().filter(|site| include_sites || site.state == SiteState::Incomplete);
    let site_rows: Vec<_> = sites.map(list_site_cells).collect();
    if !site_rows.is_empty() {
        let _ = write!(text, "\n{}", format_table(&["SITE", "ANSWER", "CARRIERS", "PEOPLE", "REASON"], site_rows));
    }
    let Some(result) = &document.result else { return text };
    if let Some(variants) = &result.variants {
        let header = ["INPUT", "ANSWER", "CARRIERS", "PEOPLE", "NOTE"];
        let _ = write!(text, "\n{}", format_table(&header, variants.iter().map(list_variant_cells)));
    }
    if let Some(rows) = result.records.as_ref().filter(|rows| !rows.is_empty()) {
        let header =
            ["CONTIG", "POSITION", "END", "REF", "ALT", "CARRIERS", "ALLELES", "HOMOZYGOUS", "CALLED", "SITES"];
        let _ = write!(text, "\n{}", format_table(&header, rows.iter().map(list_row_cells)));
        if let Some(variant_count) = result.variant_count.filter(|&count| count > rows.len() as u64) {
            let _ = writeln!(
                text,
                "The first {} of {variant_count} rows are shown; --output FILE.tsv saves all.",
                rows.len()
            );
        }
    }
    text
}

fn list_summary(document: &QueryDocument) -> Vec<(&'static str, String)> {
    let query = &document.query;
    let mut lines = Vec::new();
    if let Some(target) = [&query.variant, &query.gene, &query.region].into_iter().find_map(Option::as_ref) {
        lines.push(("Target", format!("{target} ({})", query.assembly)));
    }
    if let Some(error) = &document.error {
        lines.push(("Failed", format!("{} ({})", error.message, error.code)));
    }
    if let Some(result) = &document.result {
        let (site_count, incomplete_count) = (document.sites.len(), document.incomplete_sites.len());
        if result.variants.is_none() {
            lines.push(("Answer", format_verdict(result.exists).into()));
            lines.extend(list_counts(result));
        }
        lines.push(match incomplete_count {
            0 => ("Sites", format!("{site_count}, all complete")),
            _ => ("Sites", format!("PARTIAL: {incomplete_count} of {site_count} are incomplete and not counted")),
        });
        let unconsulted: Vec<_> = result.unconsulted_datasets.iter().map(|dataset| dataset.id.clone()).collect();
        let dataset_lists = [
            ("Not covered by", &result.uncovered_datasets),
            ("Partly covered by", &result.partly_covered_datasets),
            ("No genotypes in", &result.uncounted_datasets),
            ("Not consulted", &unconsulted),
        ];
        lines.extend(dataset_lists.iter().filter(|(_, ids)| !ids.is_empty()).map(|(name, ids)| (*name, ids.join(" "))));
    }
    if document.matching == Matching::Trimmed {
        lines.push(("Matching", "trimmed: other spellings of an indel in a repeat are not found".into()));
    }
    lines.push(("Query ID", document.id.clone()));
    lines
}

/// Omits the zero counts of an unknown answer, which could be mistaken for "absent".
fn list_counts(result: &QueryResult) -> Vec<(&'static str, String)> {
    let counts = [
        ("Variants", result.variant_count.map(Some)),
        ("Carriers", result.carrier_count),
        ("Alleles", result.allele_count),
        ("Homozygous", result.homozygous_count.map(Some)),
        ("Hemizygous", result.hemizygous_count.filter(|&count| count > 0).map(Some)),
        ("Filtered carriers", result.filtered_carrier_count.filter(|&count| count > 0).map(Some)),
        ("Overlapping variants", result.overlapping_variant_count.filter(|&count| count > 0).map(Some)),
    ];
    let known_counts = counts.into_iter().filter(|_| result.exists.is_some());
    let lines = known_counts.filter_map(|(name, count)| Some((name, format_count(count?))));
    lines.chain([("People covered", result.sample_count.to_string())]).collect()
}

fn list_site_cells(site: &SiteResult) -> Vec<String> {
    let verdict = match (site.state, site.exists) {
        (SiteState::Complete, None) => "not covered",
        (SiteState::Complete, exists) => format_verdict(exists),
        _ => "incomplete",
    };
    let carrier_count = site.carrier_count.filter(|_| site.exists.is_some()).map(format_count).unwrap_or_default();
    let reason = site.reason.clone().unwrap_or_default();
    vec![site.id.clone(), verdict.into(), carrier_count, site.sample_count.to_string(), reason]
}

fn list_variant_cells(entry: &VariantResult) -> Vec<String> {
    let result = entry.result.as_ref();
    let uncovered = result.map(|result| &result.uncovered_datasets).filter(|ids| !ids.is_empty());
    let coverage_note = uncovered.map(|ids| format!("not covered by {}", ids.join(" ")));
    vec![
        entry.input.clone(),
        result.map_or("error", |result| format_verdict(result.exists)).into(),
        result.and_then(|result| result.exists.and(result.carrier_count)).map(format_count).unwrap_or_default(),
        result.map(|result| result.sample_count.to_string()).unwrap_or_default(),
        entry.error.as_ref().map(|error| error.message.clone()).or(coverage_note).unwrap_or_default(),
    ]
}

fn list_row_cells(row: &Row) -> Vec<String> {
    vec![
        row.contig.clone(),
        row.position.to_string(),
        row.end.to_string(),
        row.reference.clone(),
        row.alternate.clone(),
        format_count(row.carrier_count),
        format_count(row.allele_count),
        row.homozygous_count.to_string(),
        row.called_sample_count.to_string(),
        row.site_count.to_string(),
    ]
}
