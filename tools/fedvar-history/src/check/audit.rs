//! The audit log has each acknowledged query once, with its user and sites, and each annotation without its variants.

use anyhow::{Result, bail, ensure};
use fedvar_api::query::SiteState;
use fedvar_testkit::model::Model;
use itertools::Itertools;

use super::queries::QueryHistory;
use super::{Promise, Report};
use crate::history::{AuditRecord, Entry, Event, Outcome};
use crate::scenario::{format_annotated_batch, format_user_name, generate_annotated_batches};

/// `records` are those with the ID of `query`.
fn check_records(query: &QueryHistory, records: &[&AuditRecord]) -> Result<()> {
    let [record] = records else { bail!("its audit records are {records:?}") };
    ensure!(record.user == format_user_name(query.index), "{record:?} has another user");
    for site in query.iter_documents().flat_map(|(_, document)| &document.sites) {
        let has_used_data = site.state == SiteState::Complete && site.sample_count > 0;
        ensure!(!has_used_data || record.sites.contains(&site.id), "{record:?} lacks site {}", site.id);
    }
    Ok(())
}

pub(super) fn check_audit_log(model: &Model, entries: &[Entry], queries: &[QueryHistory], report: &mut Report) {
    for entry in entries {
        let Event::ReadAuditLog { records, gap_count } = &entry.event else { continue };
        let mut add_violation = |message: String| report.violations.push(Promise::Audit.create_violation(message));
        if *gap_count > 0 {
            add_violation(format!("the audit log has {gap_count} gaps"));
        }
        for (index, batch) in generate_annotated_batches(model).iter().enumerate() {
            let digest = blake3::hash(format_annotated_batch(model, batch).as_bytes()).to_string();
            let is_recorded =
                |record: &&AuditRecord| record.variant_digest.as_ref() == Some(&digest) && !record.has_variants;
            let is_answered = |entry: &&Entry| matches!(entry.event, Event::Annotate { batch_index, outcome: Outcome::Success(_), .. } if batch_index == index);
            let (record_count, answer_count) =
                (records.iter().filter(is_recorded).count(), entries.iter().filter(is_answered).count());
            if record_count < answer_count {
                add_violation(format!(
                    "batch {index} was annotated {answer_count} times, and has {record_count} records without variants"
                ));
            }
        }
        let records_by_id = records.iter().into_group_map_by(|record| &record.query_id);
        for query in queries {
            let Some((_, observation)) = query.iter_observations().next() else { continue };
            if let Err(error) = check_records(query, records_by_id.get(&observation.id).map_or(&[], Vec::as_slice)) {
                report.violations.push(query.add_context(Promise::Audit.create_violation(error)));
            }
        }
    }
}
