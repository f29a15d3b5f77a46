//! Answers as text for a terminal.

use std::collections::BTreeMap;

use fedvar_api::query::{
    GroupResult, Matching, Nullable, QueryDocument, QueryResult, Row, SiteResult, SiteState, VariantConsequence,
    VariantResult, VerdictReason,
};
use fedvar_genome::text::truncate_text;

use crate::table::format_table;

const MAX_ALLELE_LENGTH: usize = 30;
const MAX_DESCRIPTION_LENGTH: usize = 40;
const SIGNIFICANT_DIGIT_COUNT: f64 = 3.0;

const CONSEQUENCE_TITLES: [&str; 5] = ["GENE", "TRANSCRIPT", "CONSEQUENCE", "HGVS_C", "HGVS_P"];

type SummaryLine = (&'static str, String);

/// Formats a terminal document. `include_sites` adds the answer of each site.
pub fn format_document(document: &QueryDocument, include_sites: bool) -> String {
    let mut text = format_table(&[], list_summary(document).into_iter().map(|(name, value)| vec![name.into(), value]));
    let mut append_table = |header: &[&str], rows: Vec<Vec<String>>| {
        if !rows.is_empty() {
            text += &format!("\n{}", format_table(header, rows));
        }
    };
    let sites = document.sites.iter().filter(|site| include_sites || site.state == SiteState::Incomplete);
    let unlisted_failures = document.incomplete_reasons.iter().filter(|_| !document.query.names_datasets());
    let failure_rows =
        unlisted_failures.map(|(id, reason)| [id, "incomplete", "", "", "", "", "", reason].map(str::to_owned).into());
    append_table(
        &["SITE", "ANSWER", "CARRIERS", "PEOPLE", "ALLELES", "AF", "HOMOZYGOUS", "REASON"],
        sites.map(|site| list_site_cells(site, document.query.people.is_some())).chain(failure_rows).collect(),
    );
    let Some(result) = &document.result else { return text };
    let groups = result.groups.iter().flatten().filter(|_| result.exists.is_some());
    let group_titles: &[_] = match document.query.variant {
        Some(_) => &["GROUP", "CARRIERS", "PEOPLE", "ALLELES", "AF", "HOMOZYGOUS"],
        None => &["GROUP", "CARRIERS", "PEOPLE", "ALLELES", "CARRIER_FREQUENCY"],
    };
    append_table(group_titles, groups.map(list_group_cells).collect());
    let consequence_titles = if document.query.include_consequences { &CONSEQUENCE_TITLES[..] } else { &[] };
    let entry_titles =
        [&["INPUT", "ANSWER", "CARRIERS", "PEOPLE", "AF", "HOMOZYGOUS"], consequence_titles, &["NOTE"]].concat();
    let entries = result.variants.iter().flatten();
    append_table(&entry_titles, entries.map(|entry| list_variant_cells(entry, entry_titles.len())).collect());
    let rows = result.records.as_deref().unwrap_or_default();
    let count_titles =
        ["CARRIERS", "ALLELES", "HOMOZYGOUS", "CALLED", "SITES", "UNLISTED", "MISSING", "CARRIER_FREQUENCY", "AF"];
    let row_titles = [&["CONTIG", "POSITION", "END", "REF", "ALT"][..], &count_titles, consequence_titles].concat();
    append_table(&row_titles, rows.iter().map(list_row_cells).collect());
    if let Some(variant_count) = result.variant_count.filter(|&count| count > rows.len() as u64) {
        text += &format!("The first {} of {variant_count} rows are shown; --output FILE.tsv saves all.\n", rows.len());
    }
    text
}

fn format_allele(allele: &str) -> String {
    match allele.len() > MAX_ALLELE_LENGTH && allele.bytes().all(|base| base.is_ascii_alphabetic()) {
        true => format!("{}... ({} bases)", &allele[..MAX_ALLELE_LENGTH / 2], allele.len()),
        false => allele.to_owned(),
    }
}

fn format_count(count: Option<u64>) -> String {
    count.map_or("unknown".into(), |count| count.to_string())
}

/// Keeps enough digits to tell a frequency from 0 and from 1.
fn format_frequency(frequency: Option<f64>) -> String {
    let Some(frequency) = frequency else { return "unknown".into() };
    let distance = frequency.min(1.0 - frequency);
    let decimal_count = if distance > 0.0 { (SIGNIFICANT_DIGIT_COUNT - distance.log10()) as usize } else { 0 };
    format!("{frequency:.decimal_count$}")
}

fn format_optional_frequency(frequency: Nullable<f64>) -> String {
    frequency.map(format_frequency).unwrap_or_default()
}

fn list_summary(document: &QueryDocument) -> Vec<SummaryLine> {
    let query = &document.query;
    let mut lines = vec![("Target", format!("{} ({})", query.get_target_name(), query.assembly))];
    let scope = query.list_scope().into_iter().filter(|(_, value)| value != "false");
    lines.extend(scope.map(|(field, value)| ("Scope", format!("{field}: {value}"))));
    if let Some(error) = &document.error {
        lines.push(("Failed", format!("{} ({})", error.message, error.code)));
    }
    if let Some(result) = &document.result {
        let site_count = document.site_count.unwrap_or(document.sites.len() as u32);
        let incomplete_count = document.incomplete_sites.len();
        let consequence = result.consequence.iter().flat_map(|consequence| consequence.list_values()).flatten();
        lines
            .extend(Some(("Consequence", consequence.collect::<Vec<_>>().join(" "))).filter(|line| !line.1.is_empty()));
        if query.has_single_verdict() {
            lines.push(("Answer", result.verdict.name().into()));
            lines.extend(result.verdict_reasons.iter().map(|reason| ("Reason", reason.to_string())));
            if query.people.is_some()
                && result.sample_count == 0
                && result.verdict_reasons.contains(&VerdictReason::NoGenotypes)
            {
                lines.push(("Reason", "no covered person shows the values of --people; rare values are hidden".into()));
            }
            lines.extend(list_counts(result));
            lines.extend(
                result.related_variants.iter().flatten().map(|related| ("Related variant", related.to_string())),
            );
        }
        lines.push(match incomplete_count {
            0 => ("Sites", format!("{site_count}, all complete")),
            _ => ("Sites", format!("PARTIAL: {incomplete_count} of {site_count} are incomplete and not counted")),
        });
        lines.extend(document.stale_sites.iter().map(|site| {
            ("Stale", format!("{} is down; its data was last confirmed {} s ago", site.id, site.data_age_s))
        }));
        lines.extend(list_dataset_notes(result));
    }
    if document.matching == Matching::Trimmed {
        lines.push(("Matching", "trimmed: other spellings of an indel in a repeat are not found".into()));
    }
    lines.push(("Query ID", document.id.clone()));
    lines
}

fn list_dataset_notes(result: &QueryResult) -> Vec<SummaryLine> {
    // Its genotyped people can have other, unknown or hidden values.
    let uncovered_title =
        if result.unknown_value_carrier_count.is_some() { "Nobody selected in" } else { "Not covered by" };
    let lists: [(_, &[String], _); 6] = [
        (uncovered_title, result.uncovered_datasets.as_deref().unwrap_or_default(), result.uncovered_dataset_count),
        ("Partly covered by", &result.partly_covered_datasets, result.partly_covered_dataset_count),
        (
            "Not fully counted in",
            result.uncounted_datasets.as_deref().unwrap_or_default(),
            result.uncounted_dataset_count,
        ),
        ("Outdated or unverified", &result.unverified_datasets, result.unverified_dataset_count),
        ("Lifted for", &result.lifted_datasets, result.lifted_dataset_count),
        ("Not consulted", &[], result.unconsulted_dataset_count.filter(|_| result.unconsulted_datasets.is_none())),
    ];
    let format_list = |(name, ids, count): (_, &[String], _)| match (ids, count) {
        ([], None | Some(0)) => None,
        ([], Some(1)) => Some((name, "1 dataset".to_owned())),
        ([], Some(count)) => Some((name, format!("{count} datasets"))),
        (ids, _) => Some((name, ids.join(" "))),
    };
    let mut lines: Vec<_> = lists.into_iter().filter_map(format_list).collect();
    let mut ids_by_reason = BTreeMap::<_, Vec<_>>::new();
    for dataset in result.unconsulted_datasets.iter().flatten() {
        ids_by_reason.entry(dataset.format_reason()).or_default().push(dataset.id.as_str());
    }
    lines.extend(ids_by_reason.iter().map(|(reason, ids)| ("Not consulted", format!("{} ({reason})", ids.join(" ")))));
    lines
}

/// Omits the zero carriers of an inconclusive answer, which could be mistaken for "absent".
fn list_counts(result: &QueryResult) -> Vec<SummaryLine> {
    let format_known = |count: Option<u64>| count.map(|count| count.to_string());
    let format_nonzero = |count: Option<u64>| format_known(count.filter(|&count| count > 0));
    let carrier_lines = [
        ("Variants", format_known(result.variant_count)),
        ("Carriers", result.carrier_count.map(format_count)),
        ("Carrier frequency", result.carrier_count.flatten().and(result.carrier_frequency).map(format_frequency)),
        ("Alleles", result.allele_count.map(format_count)),
        ("Allele frequency", result.carrier_count.flatten().and(result.allele_frequency).map(format_frequency)),
        ("Filtering frequency", result.faf95.flatten().map(|frequency| format_frequency(Some(frequency)))),
        ("Homozygous", result.homozygous_count.map(format_count)),
        ("Hemizygous", format_nonzero(result.hemizygous_count.flatten())),
        ("Unknown zygosity", format_nonzero(result.unknown_zygosity_carrier_count)),
        ("Filtered carriers", format_nonzero(result.filtered_carrier_count.flatten())),
        ("Low-quality carriers", format_nonzero(result.low_quality_carrier_count.flatten())),
        ("Unknown quality", format_nonzero(result.unknown_quality_carrier_count.flatten())),
        ("Off-target carriers", format_nonzero(result.off_target_carrier_count.flatten())),
    ];
    let coverage_lines = [
        ("Carriers with unknown values", format_nonzero(result.unknown_value_carrier_count)),
        ("Overlapping variants", format_nonzero(result.overlapping_variant_count)),
        ("People covered", Some(result.sample_count.to_string())),
        ("  called", format_known(result.called_sample_count)),
        ("  unlisted (as reference)", format_known(result.unlisted_sample_count)),
        ("  missing (no call)", format_known(result.missing_sample_count)),
    ];
    let lines = carrier_lines.into_iter().filter(|_| result.exists.is_some()).chain(coverage_lines);
    lines.filter_map(|(name, value)| Some((name, value?))).collect()
}

fn list_site_cells(site: &SiteResult, selects_people: bool) -> Vec<String> {
    // Only the whole answer has a verdict.
    let finding = match (site.state, site.exists) {
        (SiteState::Complete, Some(true)) => "present",
        (SiteState::Complete, None) if site.carrier_count == Some(None) => "filtered",
        (SiteState::Complete, None) if site.sample_count == 0 && selects_people => "nobody selected",
        (SiteState::Complete, None) if site.sample_count == 0 => "not covered",
        (SiteState::Complete, _) => "no hit",
        _ => "incomplete",
    };
    let [carrier_count, allele_count, homozygous_count] =
        [site.carrier_count, site.allele_count, site.homozygous_count.map(Some)]
            .map(|count| site.exists.and(count).map(format_count).unwrap_or_default());
    let frequency = format_optional_frequency(site.exists.and(site.allele_frequency));
    let (sample_count, reason) = (site.sample_count.to_string(), site.reason.clone().unwrap_or_default());
    vec![
        site.id.clone(),
        finding.into(),
        carrier_count,
        sample_count,
        allele_count,
        frequency,
        homozygous_count,
        reason,
    ]
}

fn format_group_carriers(group: &GroupResult) -> String {
    match (group.carrier_count, group.has_withheld_calls) {
        (None, true) => "withheld".into(),
        (Some(count), true) => format!("at least {count}"),
        (count, false) => format_count(count),
    }
}

fn list_group_cells(group: &GroupResult) -> Vec<String> {
    let counts = [format_group_carriers(group), group.sample_count.to_string(), format_count(group.allele_count)];
    // Only one variant has an allele frequency.
    let carrier_share =
        group.carrier_count.filter(|_| group.sample_count > 0).map(|count| count as f64 / group.sample_count as f64);
    let frequency = format_frequency(group.allele_frequency.unwrap_or(carrier_share));
    let homozygous_count = group.homozygous_count.map(format_count);
    [group.format_values()].into_iter().chain(counts).chain([frequency]).chain(homozygous_count).collect()
}

fn list_consequence_cells(consequence: Option<&VariantConsequence>) -> impl Iterator<Item = String> {
    let values = consequence.into_iter().flat_map(VariantConsequence::list_values);
    values.map(|value| truncate_text(value.unwrap_or_default(), MAX_DESCRIPTION_LENGTH))
}

fn list_variant_cells(entry: &VariantResult, column_count: usize) -> Vec<String> {
    let Some(result) = &entry.result else {
        let message = entry.error.as_ref().map_or("", |error| &error.message);
        let empty_cells = std::iter::repeat_n("", column_count - 3);
        return [&entry.input, "error"].into_iter().chain(empty_cells).chain([message]).map(str::to_owned).collect();
    };
    let mut notes: Vec<_> = result.verdict_reasons.iter().map(|reason| reason.name().to_owned()).collect();
    notes.extend(result.related_variants.iter().flatten().map(|related| format!("related: {related}")));
    notes.extend(list_dataset_notes(result).iter().map(|(name, ids)| format!("{} {ids}", name.to_lowercase())));
    for group in result.groups.iter().flatten().filter(|group| group.carrier_count != Some(0)) {
        notes.push(format!("{}: {} of {}", group.format_values(), format_group_carriers(group), group.sample_count));
    }
    let cells = [
        entry.input.clone(),
        result.verdict.name().into(),
        result.exists.and(result.carrier_count).map(format_count).unwrap_or_default(),
        result.sample_count.to_string(),
        format_optional_frequency(result.exists.and(result.carrier_count.flatten()).and(result.allele_frequency)),
        result.exists.and(result.homozygous_count).map(format_count).unwrap_or_default(),
    ];
    cells.into_iter().chain(list_consequence_cells(result.consequence.as_deref())).chain([notes.join("; ")]).collect()
}

fn list_row_cells(row: &Row) -> Vec<String> {
    let cells = [
        row.contig.to_string(),
        row.position.to_string(),
        row.end.to_string(),
        format_allele(&row.reference),
        format_allele(&row.alternate),
        format_count(row.carrier_count),
        format_count(row.allele_count),
        format_count(row.homozygous_count),
        row.called_sample_count.to_string(),
        row.site_count.to_string(),
        row.unlisted_sample_count.to_string(),
        format_count(row.missing_sample_count),
        format_optional_frequency(row.carrier_count.and(row.carrier_frequency)),
        format_optional_frequency(row.carrier_count.and(row.allele_frequency)),
    ];
    cells.into_iter().chain(list_consequence_cells(row.consequence.as_deref())).collect()
}
