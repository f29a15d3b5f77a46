"""A backup has no hash of a sample name, and the cluster that is restored from it keeps its guards."""

import time
from contextlib import contextmanager

import pytest
from support.federation import format_snv, start_federation
from support.recoveries import (
    begin_lagging_recovery,
    begin_recovery,
    list_recovered_audit_positions,
    query_ledger_time_ms,
)


@pytest.fixture
def source(tmp_path):
    with start_federation(tmp_path) as federation:
        yield federation


@contextmanager
def restore_backup(source):
    with begin_recovery(source) as restored:
        restored.run_command("admin", "confirm-recovery", "--keep-tokens")
        yield restored


def get_changes(federation):
    changes = federation.service.administer("GET", "/v1/datasets/lab", None)["changes"]
    return changes["added_person_count"], changes["removed_person_count"]


def summarize_files(federation, name, *paths):
    federation.write_table(f"{name}.tsv", *paths)
    federation.run_command("summarize", "--manifest", f"{name}.tsv", "--output", name)
    return ["--summary", name]


def test_restored_cluster_confirms_no_sample_name(source):
    """With the hashes, the changes would tell that one of the two candidate names was in the dataset."""
    source.add_dataset(source.write_vcf("cohort", "MRN1 MRN2", [format_snv(100, "0/1 0/1")]))
    with restore_backup(source) as restored:
        candidates = restored.write_vcf("candidates", "MRN2 MRN3", [format_snv(100, "0/1 0/1")])
        assert "--replace" in restored.add_dataset(candidates, check=False).stderr
        restored.add_dataset(candidates, "--replace")
        assert get_changes(restored) == (0, 0)
        restored.add_dataset("cohort.vcf.gz", "--replace")
        assert get_changes(restored) == (1, 1)


@pytest.mark.parametrize("is_summary", [False, True])
def test_restored_cluster_keeps_withdrawals_and_refuses_shared_files(source, is_summary):
    paths = [source.write_vcf(f"P{index}", f"P{index}", [format_snv(100)]) for index in range(4)]
    source.write_table("sheet.tsv", "sample withdrawn", "P1 yes")
    source.write_table("later.tsv", "sample withdrawn", "P3 ")
    summary = summarize_files(source, "summary", *paths[:3])
    source.add_dataset(*(summary if is_summary else paths[:3]), "--samples", "sheet.tsv")
    with restore_backup(source) as restored:
        assert restored.get_result(variant="chr1:100:A:G")["carrier_count"] == 2
        copy = paths[:1] if is_summary else summary
        assert "already in dataset" in restored.add_dataset(*copy, dataset_id="copy", check=False).stderr
        release = summarize_files(source, "summary", *paths) if is_summary else paths
        restored.add_dataset(*release, "--samples", "later.tsv")
        assert get_changes(restored) == (1, 0)
        assert restored.get_result(variant="chr1:100:A:G")["carrier_count"] == 3


@pytest.mark.parametrize("is_summary", [False, True])
def test_refused_registration_after_a_restore_withdraws(source, is_summary):
    paths = [source.write_vcf(f"P{index}", f"P{index}", [format_snv(100)]) for index in range(3)]
    release = summarize_files(source, "summary", *paths) if is_summary else paths
    source.add_dataset(*release)
    source.write_table("sheet.tsv", "sample withdrawn", "P1 yes", "former erased")
    source.write_table("later.tsv", "sample withdrawn", "P0 no")
    with restore_backup(source) as restored:
        message = restored.add_dataset(*release, "--samples", "sheet.tsv", "--targets", "no.bed", check=False).stderr
        assert "are in force" in message
        assert restored.get_result(variant="chr1:100:A:G")["carrier_count"] == 2
        restored.add_dataset(*release, "--samples", "later.tsv")
        assert restored.get_result(variant="chr1:100:A:G")["carrier_count"] == 2


@pytest.mark.parametrize("lacks_manifest", [False, True])
def test_restored_files_withdraw_each_kind_of_person_while_new_data_is_refused(source, lacks_manifest):
    """Only the person with index `index` in `names` carries the variant at position `index + 1`."""
    names = ["J1", "J2", "lab-J1", "patient", "owner", "dropped", "kept"]
    source.write_vcf("joint", "J1 J2", [format_snv(1, "0/1 0/0"), format_snv(2, "0/0 0/1")])
    source.write_vcf("prefixed", "J1", [format_snv(3)])
    source.write_vcf("labeled", "TUMOR", [format_snv(4)])
    source.write_vcf("sites", "", ["chr1 5 . A G . PASS AC=1;AN=2"])
    source.write_vcf("dropped", "dropped", [format_snv(6)])
    source.write_vcf("kept", "kept", [format_snv(7)])
    rows = ["path person sample_prefix", "joint.vcf.gz  ", "prefixed.vcf.gz  lab-", "labeled.vcf.gz patient "]
    rows += ["sites.vcf.gz owner ", "kept.vcf.gz  "]
    source.write_table("files.tsv", *rows, "dropped.vcf.gz  ")
    source.write_table("refused.tsv", *rows, "missing.vcf.gz  ")
    source.add_dataset("--manifest", "files.tsv")

    def list_present_people(federation):
        entries = federation.get_result(variants=[f"chr1:{index + 1}:A:G" for index in range(len(names))])["variants"]
        return [name for name, entry in zip(names, entries, strict=True) if entry["verdict"] == "present"]

    with restore_backup(source) as restored:

        def withdraw_person(name, manifest):
            source.write_table("sheet.tsv", "sample withdrawn", f"{name} yes")
            return restored.add_dataset("--manifest", manifest, "--samples", "sheet.tsv", check=False).stderr

        # Without a manifest, the names that it gives are unknown, and a name of two people is not guessed.
        if lacks_manifest:
            for name in ("patient", "J1"):
                assert "may not be in force" in withdraw_person(name, "missing.tsv")
                assert "withheld" in restored.run_query(variant="chr1:4:A:G")["incomplete_reasons"]["a"]
            restored.add_dataset("--manifest", "files.tsv", "--samples", "none")
            assert list_present_people(restored) == names
        for index, name in enumerate(names[:-1]):
            assert "are in force" in withdraw_person(name, "refused.tsv"), name
            assert list_present_people(restored) == names[index + 1 :]
        source.write_table("sheet.tsv", "sample withdrawn", "J2 no")
        restored.add_dataset("--manifest", "files.tsv", "--samples", "sheet.tsv")
        assert list_present_people(restored) == ["J2", "kept"]


def test_restored_datasets_with_equal_file_identities_are_registered_again(source):
    summaries = {}
    for name in "AB":
        (source.directory / name).mkdir()
        path = source.write_vcf(f"{name}/calls", name, [format_snv(100)], compression_level=0)
        source.write_table(f"{name}/files.tsv", "calls.vcf.gz")
        source.run_command(
            "summarize", "--manifest", f"{name}/files.tsv", "--root", name, "--output", f"{name}/summary"
        )
        summaries[name] = ["--summary", path.replace("calls.vcf.gz", "summary")]
        source.add_dataset(*summaries[name], dataset_id=name)
    with restore_backup(source) as restored:
        source.run_command("summarize", "--manifest", "B/files.tsv", "--root", "B", "--output", "B/copy")
        for options, expected_error in [([], "would remove 1 of"), (["--replace"], "already in dataset")]:
            process = restored.add_dataset("--summary", "B/copy", *options, dataset_id="A", check=False)
            assert expected_error in process.stderr
        (source.directory / "A/summary").rename(source.directory / "A/own")
        (source.directory / "B/copy").rename(source.directory / "A/summary")
        assert "already in dataset" in restored.add_dataset(*summaries["A"], dataset_id="A", check=False).stderr
        (source.directory / "A/summary").rename(source.directory / "B/copy")
        (source.directory / "A/own").rename(source.directory / "A/summary")
        for name, arguments in summaries.items():
            restored.add_dataset(*arguments, dataset_id=name)
            process = restored.add_dataset("--summary", "B/copy", "--replace", dataset_id="A", check=False)
            assert "already in dataset" in process.stderr
        assert restored.get_result(variant="chr1:100:A:G")["carrier_count"] == 2


def test_restored_datasets_with_equal_file_identities_accept_updated_summaries(source):
    def summarize_cohort(name, *options):
        source.run_command("summarize", "--manifest", "files.tsv", "--root", name, "--output", f"{name}/s", *options)
        return ["--summary", f"{name}/s", *options]

    source.write_table("files.tsv", "calls.vcf.gz")
    for name in "AB":
        (source.directory / name).mkdir()
        source.write_vcf(f"{name}/calls", f"{name}1 {name}2", [format_snv(100, "0/1 0/1")], compression_level=0)
        source.write_table(f"{name}.tsv", "sample withdrawn", f"{name}1 yes")
        source.add_dataset(*summarize_cohort(name), dataset_id=name)
    with restore_backup(source) as restored:
        for name in "AB":
            restored.add_dataset(*summarize_cohort(name, "--samples", f"{name}.tsv"), dataset_id=name)
        assert restored.get_result(variant="chr1:100:A:G")["carrier_count"] == 2


def test_restored_sheet_without_queryable_columns_allows_group_by(source):
    paths = [source.write_vcf(name, f"{name}1 {name}2", [format_snv(100, "0/1 0/1")]) for name in "AB"]
    source.write_table("A.tsv", "sample sex", "A1 f", "A2 m")
    source.write_table("B.tsv", "sample withdrawn", "B1 yes")
    source.add_dataset(
        paths[0], "--samples", "A.tsv", "--min-cohort-size=1", "--queryable-columns", "sex", dataset_id="A"
    )
    source.add_dataset(paths[1], "--samples", "B.tsv", dataset_id="B")
    with restore_backup(source) as restored:
        assert restored.get_result(variant="chr1:100:A:G", group_by=["sex"])["carrier_count"] == 3


def test_documented_recovery_never_counts_a_person_who_withdrew_after_the_backup(source):
    path = source.write_vcf("cohort", "P1 P2", [format_snv(100, "0/1 0/1")])
    source.add_dataset(path)
    with begin_recovery(source) as restored:
        source.write_table("sheet.tsv", "sample withdrawn", "P1 yes")
        restored.run_command("dataset", "remove", "lab")
        restored.run_command("admin", "confirm-recovery", "--keep-tokens")
        assert not (restored.run_query(variant="chr1:100:A:G").get("result") or {}).get("carrier_count")
        restored.add_dataset(path, "--samples", "sheet.tsv")
        assert restored.get_result(variant="chr1:100:A:G")["carrier_count"] == 1


def test_recovery_gap_includes_a_site_that_only_a_later_audit_log_has(source):
    with restore_backup(source) as restored, source.start_site("b"):
        source.run_command("admin", "backup", "later")
        expected_gaps = restored.service.administer("GET", "/v1/audit", None)["gaps"]
        assert len(expected_gaps) == 1
        for _ in range(2):
            restored.run_command("admin", "restore", "--audit-only", "later")
        for path in ["/v1/audit", "/v1/sites/a/audit", "/v1/sites/b/audit"]:
            assert restored.service.administer("GET", path, None).get("gaps") == expected_gaps, path


@pytest.mark.slow
def test_restore_of_a_later_audit_log_does_not_advance_the_retention_clock(source):
    with begin_lagging_recovery(source) as restored:
        start_time = time.monotonic()
        start_ledger_time_ms = query_ledger_time_ms(restored)
        restored.run_command("admin", "restore", "--audit-only", "later")
        ledger_duration_s = (query_ledger_time_ms(restored) - start_ledger_time_ms) / 1000
        assert ledger_duration_s < time.monotonic() - start_time + 5


@pytest.mark.parametrize("is_confirmed_first", [False, True])
@pytest.mark.slow
def test_order_of_later_audit_log_after_a_recovery(federation, is_confirmed_first):
    positions = list_recovered_audit_positions(federation, is_confirmed_first)
    assert positions == [200, 100]
