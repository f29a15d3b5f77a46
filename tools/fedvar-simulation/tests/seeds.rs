//! A short run of each scenario, its replay, and the detection of deliberate defects.

use std::process::{Command, Output};

fn run_simulation(arguments: &str) -> Output {
    Command::new(std::env::var_os("CARGO_BIN_EXE_fedvar-simulation").expect("Cargo runs this test"))
        .args(arguments.split(' '))
        .env_remove("RUST_LOG")
        .output()
        .unwrap()
}

fn assert_passes(arguments: &str) -> String {
    let output = run_simulation(arguments);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn queries_keep_the_promises() {
    let report = assert_passes("queries --seed-count 8");
    let faults = ["damaged logs", "damaged states", "damaged segments", "hung disks", "clock steps", "older disks"];
    for event in ["complete queries", "expired queries"].into_iter().chain(faults) {
        assert!(report.contains(event), "the seeds have no {event}: {report}");
    }
}

#[test]
fn removals_and_read_errors_keep_other_results() {
    let report = assert_passes("removals --seed-count 8");
    for event in ["released queries", "erased queries", "cancelled large queries", "periods of read errors"] {
        assert!(report.contains(event), "the seeds have no {event}: {report}");
    }
}

#[test]
fn quota_that_full_disks_reduce_to_zero_is_reported_as_a_full_disk() {
    assert_passes("removals --seed 700152");
}

#[test]
fn commits_keep_their_ids_and_keys() {
    let report = assert_passes("commits --seed-count 8");
    for event in
        ["acknowledged queries", "audit records", "released queries", "older disks", "damaged write-ahead logs"]
    {
        assert!(report.contains(event), "the seeds have no {event}: {report}");
    }
}

/// The seed reopens a replica whose slow disk still delays the former state machine.
#[test]
fn reopened_replica_applies_each_entry_in_order() {
    assert_passes("commits --seed 700181");
}

#[test]
fn keys_survive_the_lost_disks_of_a_minority() {
    assert!(assert_passes("keys --seed-count 8").contains("lost minorities"));
}

#[test]
fn damaged_state_after_a_snapshot_is_repaired_beside_a_lost_disk() {
    assert_passes("keys --seed 700192");
}

/// The seed destroys every copy of some entries while two coordinators run Raft.
#[test]
fn every_coordinator_names_the_loss_of_every_copy() {
    assert_passes("commits --seed 3204634");
}

#[test]
fn seed_replays_exactly() {
    assert_eq!(assert_passes("queries --seed 100"), assert_passes("queries --seed 100"));
}

#[test]
fn defects_are_detected() {
    for (defect, symptom) in [("empty-on-error", "expected"), ("ignore-sync", "FAILED")] {
        let output = run_simulation(&format!("queries --seed-count 4 --defect {defect}"));
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(symptom), "{defect}");
    }
}

#[test]
fn permits_keep_the_cap() {
    let report = assert_passes("permits --seed-count 8");
    assert!(report.contains("site requests at saturation"), "{report}");
    assert_eq!(assert_passes("permits --seed 100"), assert_passes("permits --seed 100"));
}

/// The seed empties the disk of one coordinator before another has received its first log entry.
#[test]
fn disk_loss_before_all_voters_have_joined_is_repaired() {
    assert_passes("permits --seed 700297");
}

#[test]
fn read_above_the_cap_is_detected() {
    let output = run_simulation("permits --seed-count 10 --defect reuse-worker-id");
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("above cap"));
}
