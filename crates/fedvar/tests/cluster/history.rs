//! A short run of the history checker, and altered histories that it must reject.

use std::fs;
use std::path::Path;

use fedvar_api::admin::DatasetState;
use fedvar_api::query::{QueryDocument, QueryState, SiteState, Verdict};
use fedvar_api::watch::WatchEvent;
use fedvar_history::{
    AnnotationRecord, AuditRecord, Entry, Event, HISTORY_FILE_NAME, History, LargeResult, Observation, Outcome,
    Promise, RecordOptions, Scenario, WatchRecord, check_history, prepare_federation, record_local_history, scan_disks,
};
use indicatif::ProgressBar;

use crate::harness::{EXECUTABLE, run_script};

/// Alters an entry, and returns `true` to leave the earlier entries unchanged.
type Alteration = fn(&mut Entry) -> bool;

fn get_observation(entry: &mut Entry) -> Option<&mut Observation> {
    match &mut entry.event {
        Event::Submit { outcome: Outcome::Success(observation), .. }
        | Event::Read { outcome: Outcome::Success(observation), .. } => Some(observation),
        _ => None,
    }
}

/// Applies `alter` to a document that is complete and has a carrier.
fn alter_answer(entry: &mut Entry, alter: impl FnOnce(&mut QueryDocument)) -> bool {
    let document = get_observation(entry).and_then(|observation| observation.document.as_deref_mut());
    let has_carrier = |document: &&mut QueryDocument| {
        document.state == QueryState::Complete
            && document.result.as_ref().is_some_and(|result| result.carrier_count.flatten() > Some(0))
    };
    document.filter(has_carrier).map(alter).is_some()
}

const ALTERATIONS: [(Promise, Alteration); 19] = [
    (Promise::Finality, |entry| alter_answer(entry, |answer| answer.result.as_mut().unwrap().exists = Some(false))),
    (Promise::Finality, |entry| alter_answer(entry, |answer| answer.sites[0].state = SiteState::Incomplete)),
    (Promise::Exactness, |entry| {
        alter_answer(entry, |answer| *answer.result.as_mut().unwrap().allele_count.as_mut().unwrap() = Some(1 << 40))
    }),
    (Promise::Exactness, |entry| {
        let Event::ReadRows { outcome: Outcome::Success((_, Some(rows))), .. } = &mut entry.event else { return false };
        rows.last().cloned().map(|row| rows.push(row)).is_some()
    }),
    (Promise::Cap, |entry| {
        let Event::SiteCounters { cap, counters, .. } = &mut entry.event else { return false };
        counters.max_concurrency = *cap + 1;
        true
    }),
    (Promise::NoLostQuery, |entry| {
        let Event::Read { outcome, .. } = &mut entry.event else { return false };
        *outcome = Outcome::Error { status: 404, code: "not_found".into(), message: String::new() };
        true
    }),
    (Promise::NoLostQuery, |entry| get_observation(entry).map(|observation| observation.id.push('0')).is_some()),
    (Promise::NoLostQuery, |entry| get_observation(entry).map(|observation| observation.digest.clear()).is_some()),
    (Promise::NoLostQuery, |entry| get_observation(entry).map(|seen| seen.state = QueryState::Running).is_some()),
    (Promise::Registration, |entry| alter_answer(entry, |answer| answer.sites.clear())),
    (Promise::Registration, |entry| alter_answer(entry, |answer| answer.catalog_version = 1)),
    // The answers are then those of the dataset's other cohort.
    (Promise::Registration, |entry| {
        let Event::ChangeDataset { registration: Some(registration), .. } = &mut entry.event else { return false };
        registration.cohort = if registration.cohort == 7 { 9 } else { registration.cohort };
        false
    }),
    // The answers then count people who have withdrawn, or lack new ones.
    (Promise::Registration, |entry| {
        let Event::ChangeDataset { registration: Some(registration), .. } = &mut entry.event else { return false };
        registration.week = registration.week.map(|week| (week + 3) % 6);
        false
    }),
    (Promise::Exactness, |entry| {
        alter_answer(entry, |answer| answer.sites.iter_mut().for_each(|site| site.exists = Some(false)))
    }),
    // As from a coordinator whose clock has expired the token.
    (Promise::NoLostQuery, |entry| {
        let Event::ReadRows { outcome, .. } = &mut entry.event else { return false };
        *outcome = Outcome::Error { status: 401, code: "expired_token".into(), message: String::new() };
        true
    }),
    // As from a damaged copy.
    (Promise::NoLostQuery, |entry| {
        let Event::ReadRows { outcome: Outcome::Success((_, rows @ None)), .. } = &mut entry.event else {
            return false;
        };
        *rows = Some(Vec::new());
        true
    }),
    (Promise::Cap, |entry| {
        let Event::SiteCounters { counters, .. } = &mut entry.event else { return false };
        counters.over_cap_count = 1;
        true
    }),
    (Promise::Recovery, |entry| {
        entry.event = Event::RecoveryFailure { message: "a node exited".into() };
        true
    }),
    (Promise::Recovery, |entry| {
        let Event::ChangeDataset { is_acknowledged, .. } = &mut entry.event else { return false };
        *is_acknowledged = false;
        true
    }),
];

#[tokio::test(flavor = "multi_thread")]
async fn promises_hold_while_nodes_fail_and_altered_histories_are_rejected() {
    let directory = tempfile::tempdir().unwrap();
    let options = RecordOptions {
        directory: directory.path().into(),
        duration_s: 45,
        retention_s: None,
        rate: 10,
        fault_interval_s: 5,
        max_fault_duration_s: 4,
        seed: 1,
        scenarios: vec![Scenario::Faults],
    };
    let paths = record_local_history(Path::new(EXECUTABLE), &options, &ProgressBar::hidden()).await.unwrap();
    let history = History::read_file(&directory.path().join(HISTORY_FILE_NAME)).unwrap();
    let report = check_history(&history).unwrap();
    println!("{report}");
    assert!(report.violations.is_empty());
    assert!(report.get_state_count("complete") >= 20 && report.counts["Node faults"].values().sum::<u64>() >= 4);
    assert_eq!(scan_disks(directory.path(), options.seed, &options.scenarios, &paths).unwrap().findings, [""; 0]);

    for (index, (promise, alter)) in ALTERATIONS.into_iter().enumerate() {
        let mut altered_history = history.clone();
        altered_history.entries.iter_mut().rev().any(alter);
        let violations = check_history(&altered_history).unwrap().violations;
        assert!(violations.iter().any(|violation| violation.promise == promise), "alteration {index}: {violations:?}");
    }
    assert_only_late_expiry_is_accepted(&history);
    assert_only_explained_outage_is_accepted(&history);
}

fn is_violated(history: &History, promise: Promise) -> bool {
    check_history(history).unwrap().violations.iter().any(|violation| violation.promise == promise)
}

fn assert_only_late_expiry_is_accepted(history: &History) {
    const RETENTION_S: u64 = 10_000;
    for (delay_s, is_early) in [(0, true), (RETENTION_S, false)] {
        let mut history = history.clone();
        let Event::Start { retention_s, .. } = &mut history.entries[0].event else { unreachable!() };
        *retention_s = Some(RETENTION_S);
        let entry = history.entries.iter_mut().rfind(|entry| matches!(entry.event, Event::Read { .. })).unwrap();
        let Event::Read { outcome, .. } = &mut entry.event else { unreachable!() };
        *outcome = Outcome::Error { status: 410, code: "expired".into(), message: String::new() };
        entry.end_us += delay_s * 1_000_000;
        assert_eq!(is_violated(&history, Promise::NoLostQuery), is_early);
    }
}

fn assert_only_explained_outage_is_accepted(history: &History) {
    for (failed_workers, is_explained) in [(&["worker-1"][..], false), (&["worker-1", "worker-2"], true)] {
        let mut history = history.clone();
        history.entries.retain(|entry| {
            !matches!(entry.event, Event::SiteFault { .. } | Event::NodeFault { .. } | Event::Overload)
        });
        for entry in &mut history.entries {
            alter_answer(entry, |answer| answer.sites.iter_mut().for_each(|site| site.state = SiteState::Incomplete));
        }
        let event =
            Event::NodeFault { kind: "Kill".into(), nodes: failed_workers.iter().map(|&id| id.into()).collect() };
        history.entries.push(Entry { start_us: 0, end_us: history.entries.last().unwrap().end_us, event });
        assert_eq!(is_violated(&history, Promise::Availability), !is_explained);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn promises_hold_with_removals_read_errors_and_overlapping_registrations() {
    let directory = tempfile::tempdir().unwrap();
    let options = RecordOptions {
        directory: directory.path().into(),
        duration_s: 30,
        retention_s: None,
        rate: 10,
        fault_interval_s: 5,
        max_fault_duration_s: 4,
        seed: 1,
        scenarios: vec![
            Scenario::Releases,
            Scenario::Erasures,
            Scenario::Cancellations,
            Scenario::ReadErrors,
            Scenario::OverlappingRegistrations,
        ],
    };
    record_local_history(Path::new(EXECUTABLE), &options, &ProgressBar::hidden()).await.unwrap();
    let history = History::read_file(&directory.path().join(HISTORY_FILE_NAME)).unwrap();
    let report = check_history(&history).unwrap();
    println!("{report}");
    assert!(report.violations.is_empty());
    for (section, name) in [
        ("Releases", "answered"),
        ("Changes", "erasures"),
        ("Reads of large queries", "complete"),
        ("Reads of large queries", "released"),
        ("Disk faults", "read errors"),
        ("Superseded registrations", "catalog_changed (409)"),
    ] {
        assert!(report.counts[section].get(name) > Some(&0), "{section} has no {name}");
    }

    for (index, (promise, alter)) in REMOVAL_ALTERATIONS.into_iter().enumerate() {
        let mut altered_history = history.clone();
        altered_history.entries.iter_mut().rev().any(alter);
        assert!(is_violated(&altered_history, promise), "alteration {index}");
    }
}

const REMOVAL_ALTERATIONS: [(Promise, Alteration); 5] = [
    // A query then gives 410 although its release was refused.
    (Promise::NoLostQuery, |entry| {
        let Event::Release { outcome, .. } = &mut entry.event else { return false };
        *outcome = Outcome::Error { status: 409, code: "running".into(), message: String::new() };
        false
    }),
    // A query is then readable after its release.
    (Promise::NoLostQuery, |entry| {
        let Event::Submit { query_index, .. } = entry.event else { return false };
        entry.event = Event::Release { query_index, outcome: Outcome::Success(()) };
        false
    }),
    (Promise::NoLostQuery, |entry| {
        let Event::ReadLargeQuery { outcome: Outcome::Success(LargeResult::Complete { row_digest }), .. } =
            &mut entry.event
        else {
            return false;
        };
        row_digest.clear();
        true
    }),
    // The results of a site are then readable after their erasure.
    (Promise::NoLostQuery, |entry| {
        let Event::SiteCounters { site, .. } = &entry.event else { return false };
        entry.event = Event::EraseResults { site: site.clone() };
        false
    }),
    (Promise::Registration, |entry| {
        let Event::SupersededRegistration { outcome, .. } = &mut entry.event else { return false };
        *outcome = Outcome::Success(DatasetState::Active);
        true
    }),
];

#[tokio::test(flavor = "multi_thread")]
async fn promises_hold_with_waiting_queries_stale_data_and_power_losses() {
    let directory = tempfile::tempdir().unwrap();
    let options = RecordOptions {
        directory: directory.path().into(),
        duration_s: 45,
        retention_s: None,
        rate: 10,
        fault_interval_s: 5,
        max_fault_duration_s: 4,
        seed: 1,
        scenarios: vec![
            Scenario::WaitingQueries,
            Scenario::StaleData,
            Scenario::MixedSiteFaults,
            Scenario::PowerLosses,
        ],
    };
    let paths = record_local_history(Path::new(EXECUTABLE), &options, &ProgressBar::hidden()).await.unwrap();
    let history = History::read_file(&directory.path().join(HISTORY_FILE_NAME)).unwrap();
    let report = check_history(&history).unwrap();
    println!("{report}");
    assert!(report.violations.is_empty());
    for (section, name) in [("Waiting queries", "complete"), ("Checked", "stale sites"), ("Disk faults", "lost writes")]
    {
        assert!(report.counts[section].get(name) > Some(&0), "{section} has no {name}");
    }
    assert_eq!(scan_disks(directory.path(), options.seed, &options.scenarios, &paths).unwrap().findings, [""; 0]);

    for (index, (promise, alter)) in OUTAGE_ALTERATIONS.into_iter().enumerate() {
        let mut altered_history = history.clone();
        altered_history.entries.iter_mut().rev().any(alter);
        assert!(is_violated(&altered_history, promise), "alteration {index}");
    }
}

/// Applies `alter` to the document of `entry`, if it has one, and goes on to the earlier entries.
fn alter_each_document(entry: &mut Entry, alter: impl FnOnce(&mut QueryDocument)) -> bool {
    get_observation(entry).and_then(|observation| observation.document.as_deref_mut()).map(alter);
    false
}

/// Replaces each fault of a site by an event that lasts for the whole run.
fn extend_site_fault(entry: &mut Entry, create_event: fn(String) -> Event) -> bool {
    if let Event::SiteFault { site, .. } = &entry.event {
        *entry = Entry { start_us: 0, end_us: u64::MAX, event: create_event(site.clone()) };
    }
    false
}

const OUTAGE_ALTERATIONS: [(Promise, Alteration); 6] = [
    (Promise::MemoryLimits, |entry| {
        alter_each_document(entry, |document| document.stale_sites.iter_mut().for_each(|site| site.data_age_s += 1000))
    }),
    (Promise::MemoryLimits, |entry| {
        alter_each_document(entry, |document| {
            document.stale_sites.iter_mut().for_each(|site| site.id = "cap300".into())
        })
    }),
    (Promise::MemoryLimits, |entry| extend_site_fault(entry, |site| Event::SiteOutage { site })),
    (Promise::MemoryLimits, |entry| extend_site_fault(entry, |site| Event::SitePause { site })),
    // The queries that a site's fault made partial then have waited for it.
    (Promise::NoLostQuery, |entry| {
        let Event::Query { request, .. } = &mut entry.event else { return false };
        (request.wait_for_sites, request.timeout_s) = (true, None);
        false
    }),
    // As from a part that a later registration did not discard.
    (Promise::Registration, |entry| {
        alter_each_document(entry, |document| {
            document.catalog_version += 1000 * u64::from(document.query.wait_for_sites)
        })
    }),
];

#[tokio::test(flavor = "multi_thread")]
async fn promises_hold_with_watches_annotations_revocations_and_disk_losses() {
    let directory = tempfile::tempdir().unwrap();
    let options = RecordOptions {
        directory: directory.path().into(),
        duration_s: 30,
        retention_s: None,
        rate: 10,
        fault_interval_s: 5,
        max_fault_duration_s: 4,
        seed: 1,
        scenarios: vec![
            Scenario::CachedAnswers,
            Scenario::Watches,
            Scenario::Annotations,
            Scenario::Revocations,
            Scenario::Audit,
            Scenario::DiskLosses,
        ],
    };
    let paths = record_local_history(Path::new(EXECUTABLE), &options, &ProgressBar::hidden()).await.unwrap();
    let history = History::read_file(&directory.path().join(HISTORY_FILE_NAME)).unwrap();
    let report = check_history(&history).unwrap();
    println!("{report}");
    assert!(report.violations.is_empty());
    assert_eq!(scan_disks(directory.path(), options.seed, &options.scenarios, &paths).unwrap().findings, [""; 0]);

    for (index, (promise, alter)) in CLIENT_ALTERATIONS.into_iter().enumerate() {
        let mut altered_history = history.clone();
        altered_history.entries.iter_mut().rev().any(alter);
        assert!(is_violated(&altered_history, promise), "alteration {index}");
    }
}

/// Applies `alter` to each poll and listing of events, so that they still agree.
fn alter_each_event_list(entry: &mut Entry, alter: fn(&mut Vec<WatchEvent>)) -> bool {
    if let Event::Watch(WatchRecord::Poll { events, .. } | WatchRecord::List { events, .. }) = &mut entry.event {
        alter(events);
    }
    false
}

/// Applies `alter` to the first row of an annotation that has `verdict`.
fn alter_annotation(entry: &mut Entry, verdict: Verdict, alter: fn(&mut AnnotationRecord)) -> bool {
    let Event::Annotate { outcome: Outcome::Success((_, rows)), .. } = &mut entry.event else { return false };
    // The last row is not checked.
    rows.iter_mut().rev().skip(1).flatten().rfind(|row| row.verdict == verdict).map(alter).is_some()
}

fn alter_audit_log(entry: &mut Entry, alter: fn(&mut Vec<AuditRecord>)) -> bool {
    let Event::ReadAuditLog { records, .. } = &mut entry.event else { return false };
    alter(records);
    true
}

const CLIENT_ALTERATIONS: [(Promise, Alteration); 16] = [
    (Promise::Watches, |entry| alter_each_event_list(entry, Vec::clear)),
    (Promise::Watches, |entry| {
        alter_each_event_list(entry, |events| {
            events.iter_mut().for_each(|event| *event.carrier_count.get_or_insert(0) += 1)
        })
    }),
    // As from a coordinator that has lost an event, or from an evaluation that was committed twice.
    (Promise::Watches, |entry| {
        let Event::Watch(WatchRecord::List { events, .. }) = &mut entry.event else { return false };
        events.pop().is_some()
    }),
    (Promise::Watches, |entry| {
        let Event::Watch(WatchRecord::List { events, .. }) = &mut entry.event else { return false };
        events.last().cloned().map(|event| events.push(WatchEvent { id: "repeated".into(), ..event })).is_some()
    }),
    (Promise::Watches, |entry| {
        let Event::Watch(WatchRecord::List { ids, .. }) = &mut entry.event else { return false };
        ids.pop().is_some()
    }),
    (Promise::Watches, |entry| {
        let Event::Watch(WatchRecord::Notify { event_id, .. }) = &mut entry.event else { return false };
        event_id.clear();
        false
    }),
    (Promise::Annotations, |entry| alter_annotation(entry, Verdict::Present, |row| row.verdict = Verdict::Absent)),
    (Promise::Annotations, |entry| alter_annotation(entry, Verdict::Present, |row| row.carrier_count = Some(0))),
    (Promise::Annotations, |entry| alter_annotation(entry, Verdict::Absent, |row| row.is_partial = true)),
    (Promise::Revocations, |entry| {
        let Event::UseToken { is_revoked, .. } = &mut entry.event else { return false };
        *is_revoked = true;
        false
    }),
    (Promise::Audit, |entry| alter_audit_log(entry, |records| records.retain(|record| record.user != "user7"))),
    (Promise::Audit, |entry| {
        alter_audit_log(entry, |records| records.iter_mut().for_each(|record| record.sites.clear()))
    }),
    (Promise::Audit, |entry| {
        alter_audit_log(entry, |records| records.retain(|record| record.variant_digest.is_none()))
    }),
    (Promise::NoLostQuery, |entry| {
        let Event::Read { query_index, .. } = entry.event else { return false };
        entry.event = Event::ReuseKey { query_index, outcome: Outcome::Success(()) };
        true
    }),
    (Promise::Finality, |entry| {
        alter_each_document(entry, |document| {
            document.interim.iter_mut().for_each(|result| result.exists = Some(false))
        })
    }),
    (Promise::Exactness, |entry| {
        alter_each_document(entry, |document| document.interim.iter_mut().for_each(|result| result.sample_count += 1))
    }),
];

#[test]
fn disk_scan_finds_each_kind_of_data() {
    let directory = tempfile::tempdir().unwrap();
    let (federation_directory, federation) = prepare_federation(directory.path(), 1).unwrap();
    let site = &federation.sites[0];
    let data_path = federation_directory.join(&site.directory).join(&site.datasets[0].files[0].path);
    let disk = directory.path().join("disk");
    fs::create_dir(&disk).unwrap();
    let script = r#"
        tail -c +1002 "$0" | head -c 400 > source
        tail -c +33 "$0.tbi" | head -c 50 > index
        gzip -dc "$0" | grep -m 1 '^#CHROM' | cut -f 20 > name
        gzip -dc "$0" | grep -m 1 -v '^#' | cut -f 10-40 > genotypes
        echo 'chr1:9:A:AGATTACAGGCTTAACCGTAGCATCGGATCCTTAGACGT' > annotation
        echo 'chr1:100:A:C has 12 carriers' > answer"#;
    run_script(&disk, script, data_path.to_str().unwrap());
    fs::write(disk.join("compressed"), zstd::encode_all(&fs::read(disk.join("genotypes")).unwrap()[..], 3).unwrap())
        .unwrap();
    let scan = scan_disks(directory.path(), 1, &[], &[disk]).unwrap();
    assert_eq!((scan.file_count, scan.findings.len()), (7, 6), "{scan}");
    assert!(!scan.to_string().contains("answer"), "{scan}");
}
