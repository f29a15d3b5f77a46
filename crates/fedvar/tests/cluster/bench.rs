//! `fedvar bench` on a small federation. Its timings are not checked.

use std::path::Path;

use serde_json::Value;

use crate::harness::{EXECUTABLE, run_script};

const SYNTH: &str = "synth --profile demo --sites 6 --max-datasets-per-site 2 --exome";
const BENCH: &str = "bench --seed 1 --rate 40 --duration-s 3 --scan-count 4 --format summary --output report.json";

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

#[test]
fn run_checks_its_answers_and_reports_each_site() {
    let directory = tempfile::tempdir().unwrap();
    run_script(directory.path(), &format!("$0 {SYNTH} --directory data && $0 {BENCH} --federation data"), EXECUTABLE);
    let report = read_json(&directory.path().join("report.json"));
    assert_eq!(report["answers"]["wrong_count"], 0, "{report}");
    assert!(report["answers"]["complete_count"].as_u64() > Some(0), "{report}");
    let sites = report["reads"].as_object().unwrap();
    assert_eq!(sites.len(), 6);
    assert!(sites.values().all(|reads| reads["interactive_read_count"].as_f64() > Some(0.0)), "{report}");
}

#[test]
fn answers_of_trusted_indexes_are_exact_and_never_absent() {
    let directory = tempfile::tempdir().unwrap();
    let bench = "bench --seed 1 --duration-s 3 --output report.json --scenario unsummarized";
    let script = format!("$0 {SYNTH} --directory data && $0 {bench} --federation data");
    run_script(directory.path(), &script, EXECUTABLE);
    let report = read_json(&directory.path().join("report.json"));
    assert_eq!(report["answers"]["wrong_count"], 0, "{report}");
    assert!(report["answers"]["complete_count"].as_u64() > Some(0), "{report}");
}

#[test]
fn answers_that_lack_a_dataset_fail_the_run() {
    let directory = tempfile::tempdir().unwrap();
    run_script(directory.path(), &format!("$0 {SYNTH} --directory data"), EXECUTABLE);
    let manifest_path = directory.path().join("data/federation.json");
    let mut manifest = read_json(&manifest_path);
    manifest["sites"][1]["datasets"].as_array_mut().unwrap().pop();
    std::fs::write(manifest_path, manifest.to_string()).unwrap();
    run_script(directory.path(), &format!("! $0 {BENCH} --federation data"), EXECUTABLE);
    assert!(read_json(&directory.path().join("report.json"))["answers"]["wrong_count"].as_u64() > Some(0));
}

#[test]
fn timed_faults_divide_a_run_into_phases_without_a_wrong_answer() {
    let directory = tempfile::tempdir().unwrap();
    let faults = "--fault unavailable:site,at=1,for=1 --fault kill:worker,at=1,for=0 --fault register:dataset,every=2";
    let script = format!("$0 {SYNTH} --directory data && $0 {BENCH} --federation data --only-hits {faults}");
    run_script(directory.path(), &script, EXECUTABLE);
    let report = read_json(&directory.path().join("report.json"));
    assert_eq!(report["answers"]["wrong_count"], 0, "{}", report["answers"]);
    assert!(report["sites"]["site03"]["fault_count"].as_u64() > Some(0), "{report}");
    let phases: Vec<_> = report["phases"].as_array().unwrap().iter().map(|phase| &phase["phase"]).collect();
    assert_eq!(phases, ["start", "fault_onset"]);
}

#[test]
fn answers_on_the_consortium_are_exact_during_registrations_and_an_outage() {
    let directory = tempfile::tempdir().unwrap();
    let synth = "synth --profile consortium --sites 4 --scale 0.02 --people-scale 0.004 --directory data";
    let faults = "--fault register:dataset,every=2 --fault unavailable:site,at=3,for=1";
    let bench = format!("bench --seed 1 --scenario consortium --rate 30 --duration-s 5 --scan-count 4 {faults}");
    run_script(
        directory.path(),
        &format!("$0 {synth} && $0 {bench} --federation data --output report.json"),
        EXECUTABLE,
    );
    let answers = &read_json(&directory.path().join("report.json"))["answers"];
    assert_eq!(answers["wrong_count"], 0, "{answers}");
    assert!(answers["complete_count"].as_u64() > Some(50), "{answers}");
}

fn check_hospitals_scenario(scenario: &str) {
    let directory = tempfile::tempdir().unwrap();
    let synth = "synth --profile hospitals --sites 10 --scale 0.05 --people-scale 0.005 --directory data";
    let bench =
        format!("bench --seed 1 --rate 30 --duration-s 10 --scan-count 4 --hot-percent 30 --scenario {scenario}");
    run_script(
        directory.path(),
        &format!("$0 {synth} && $0 {bench} --federation data --output report.json"),
        EXECUTABLE,
    );
    let report = read_json(&directory.path().join("report.json"));
    for name in ["wrong_count", "partial_count", "busy_count", "failed_count", "lost_id_count"] {
        assert_eq!(report["answers"][name], 0, "{}", report["answers"]);
    }
    assert!(report["answers"]["complete_count"].as_u64() > Some(250), "{report}");
}

#[test]
fn answers_on_patient_files_are_exact_during_weekly_updates() {
    check_hospitals_scenario("weekly-update");
}

#[test]
fn groups_and_burdens_on_patient_files_are_exact() {
    check_hospitals_scenario("questions");
}

#[test]
fn rows_of_patient_files_are_exact() {
    check_hospitals_scenario("peak");
}

#[test]
fn classifications_on_patient_files_are_exact() {
    check_hospitals_scenario("classification");
}

#[test]
fn events_of_watches_equal_the_model() {
    let directory = tempfile::tempdir().unwrap();
    let bench = "bench --seed 1 --rate 10 --duration-s 10 --scan-count 0 --output report.json";
    let scenario = "--scenario follow-up --watch-count 400 --watch-user-count 20";
    let script = format!("$0 synth --sites 3 --directory data && $0 {bench} {scenario} --federation data");
    run_script(directory.path(), &script, EXECUTABLE);
    let watches = &read_json(&directory.path().join("report.json"))["watches"];
    assert_eq!((&watches["wrong_count"], &watches["registration_count"]), (&0.into(), &2.into()), "{watches}");
    assert!(watches["event_count"].as_u64() > Some(0), "{watches}");
}

#[test]
fn annotations_of_the_consortium_equal_its_model() {
    let directory = tempfile::tempdir().unwrap();
    let synth = "synth --profile consortium --sites 4 --scale 0.002 --people-scale 0.004 --directory data";
    let bench =
        "bench --seed 1 --scenario consortium-annotate --rate 10 --duration-s 3 --scan-count 0 --annotator-count 2";
    run_script(
        directory.path(),
        &format!("$0 {synth} && $0 {bench} --federation data --output report.json"),
        EXECUTABLE,
    );
    let annotation = &read_json(&directory.path().join("report.json"))["annotation"];
    assert!(annotation["checked_count"].as_u64() > Some(1000) && annotation["partial_count"] == 0, "{annotation}");
}
