//! Checks a history against the five promises.

mod annotations;
mod answers;
mod audit;
mod availability;
mod catalog;
mod memory_limits;
mod queries;
mod removals;
mod report;
mod watches;

use anyhow::Result;
use fedvar_api::admin::DatasetState;
use fedvar_testkit::model::Model;
use rayon::prelude::*;

use self::answers::AnswerChecker;
use self::catalog::{CatalogHistory, VersionTimes, check_version_order};
use self::queries::group_by_query;
pub use self::report::{Promise, Report, Violation};
use crate::history::{Event, History, Outcome};
use crate::scenario::{build_model_options, generate_queries};

pub fn check_history(history: &History) -> Result<Report> {
    let model = Model::new(build_model_options(history.seed))?;
    let query_histories = group_by_query(&history.entries)?;
    let queries: Vec<_> = generate_queries(&model).take(query_histories.len()).collect();
    let checker =
        AnswerChecker::new(&model, CatalogHistory::new(&history.entries), VersionTimes::new(&query_histories));
    let erasures: Vec<_> =
        history.entries.iter().filter(|entry| matches!(entry.event, Event::EraseResults { .. })).collect();

    let mut report = Report::summarize_history(&history.entries, &query_histories);
    report.violations.par_extend(query_histories.par_iter().zip(&queries).flat_map_iter(|(query_history, query)| {
        let violations = [
            query_history.check_lifecycle(&erasures, &checker.catalog).err(),
            checker.check_answers(query, query_history).err(),
        ];
        violations.into_iter().flatten().map(|violation| query_history.add_context(violation))
    }));
    report.violations.extend(check_version_order(&query_histories));
    availability::check_availability(&history.entries, &query_histories, &mut report);
    memory_limits::check_memory_limits(&history.entries, &query_histories, &mut report);
    annotations::check_annotations(&checker, &history.entries, &mut report);
    audit::check_audit_log(&model, &history.entries, &query_histories, &mut report);
    watches::check_watches(&model, &history.entries, &mut report);
    for entry in &history.entries {
        let period = format!("from {:.3} s to {:.3} s", entry.start_us as f64 / 1e6, entry.end_us as f64 / 1e6);
        match &entry.event {
            Event::SiteCounters { site, cap, counters }
                if counters.over_cap_count > 0 || counters.max_concurrency > *cap =>
            {
                let message = format!("{period}, site {site} with cap {cap} counted {counters:?}");
                report.violations.push(Promise::Cap.create_violation(message));
            }
            Event::UseToken { is_revoked: true, outcome: outcome @ Outcome::Success(()) }
            | Event::UseToken { is_revoked: false, outcome: outcome @ Outcome::Error { status: 401 | 403, .. } } => {
                let message = format!("{period}, a submission with a new or revoked token gave {outcome:?}");
                report.violations.push(Promise::Revocations.create_violation(message));
            }
            Event::RecoveryFailure { message } => {
                report.violations.push(Promise::Recovery.create_violation(format!("{period}: {message}")));
            }
            Event::ChangeDataset { dataset, is_acknowledged: false, .. } => {
                let message = format!("{period}, a change of dataset {dataset} was not acknowledged");
                report.violations.push(Promise::Recovery.create_violation(message));
            }
            Event::SupersededRegistration { dataset, outcome: Outcome::Success(DatasetState::Active) } => {
                let message =
                    format!("{period}, a registration of dataset {dataset} undid a later, acknowledged change");
                report.violations.push(Promise::Registration.create_violation(message));
            }
            Event::ReadLargeQuery { id, expected, outcome } if !matches!(outcome, Outcome::Success(result) if result == expected) =>
            {
                let message = format!("{period}, large query {id} gave {outcome:?}, expected {expected:?}");
                report.violations.push(Promise::NoLostQuery.create_violation(message));
            }
            _ => {}
        }
    }
    if report.get_state_count("complete") == 0 {
        report.violations.push(Promise::Recovery.create_violation("no query is complete"));
    }
    Ok(report)
}
