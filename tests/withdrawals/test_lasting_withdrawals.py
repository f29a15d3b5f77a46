"""A withdrawal holds beside faults, restores, earlier validations and removals, and each refusal says which do."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import urllib3
from support.federation import format_snv
from support.known_bugs import check_promise
from support.polling import wait_until
from support.recoveries import begin_recovery

# Only P2 carries it.
VARIANT = "chr1:200:A:G"


def write_sheet(federation, *rows):
    federation.write_table("samples.tsv", "sample withdrawn", *rows)


def register_cohort(federation, *rows):
    path = federation.write_vcf("cohort", "P1 P2 P3", [format_snv(100, "0/1 0/0 0/0"), format_snv(200, "0/0 0/1 0/0")])
    write_sheet(federation, *rows)
    federation.add_dataset(path, "--samples", "samples.tsv")
    return path


def get_verdict(federation):
    return federation.get_result(variant=VARIANT)["verdict"]


def get_dataset(federation):
    return federation.service.administer("GET", "/v1/datasets/lab", None)


def summarize_files(federation, *options, check=True):
    return federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary", *options, check=check)


@pytest.mark.parametrize("rows", [["P3 pending"], ["P3 no note"], [" no"], ['P3 "no'], ["P3 no", "P3 no x"], ["P2 no"]])
def test_fault_of_another_row_keeps_no_withdrawal_out(federation, rows):
    path = register_cohort(federation)
    write_sheet(federation, *rows, "P2 yes")
    assert "Of the sheet's 1 withdrawals, 1 are in force." in federation.add_dataset(path, check=False).stderr
    assert get_verdict(federation) == "absent"


def test_every_refusal_says_which_withdrawals_are_in_force(federation):
    path = register_cohort(federation)
    write_sheet(federation, "P2 yes", "p3 yes", "P1 maybe")
    body = {"site": "a", "assembly": "GRCh38", "files": [{"path": path}], "whole_genome": True}

    def get_refusal(wait_s=50, **fields):
        service = federation.service
        response = service.send_request("PUT", f"/v1/datasets/lab?wait={wait_s}", body | fields, service.admin_token)
        if response.status != 202:
            return response.json()["error"]["message"]
        wait_until(lambda: get_dataset(federation)["state"] == "rejected")
        return get_dataset(federation)["error"]["message"]

    for fields in [{"files": []}, {"assembly": "other"}, {"samples_path": "missing.tsv"}]:
        for wait_s in (0, 50):
            assert "has put no withdrawal in force" in get_refusal(wait_s, **fields), fields
    assert get_verdict(federation) == "present"
    for wait_s in (0, 50):
        message = get_refusal(wait_s)
        assert "Of the sheet's 2 withdrawals, 1 are in force" in message
        assert "line 3 names nobody" in message and "line 4 is invalid" in message
    assert get_verdict(federation) == "absent"


def test_dataset_is_withheld_if_a_withdrawal_cannot_be_applied_after_a_restore(federation):
    path = federation.write_vcf("cohort", "P1 P2", [format_snv(200, "0/0 0/1")])
    federation.write_table("files.tsv", "path sample_prefix", f"{path} lab-")
    federation.write_table("refused.tsv", "path sample_prefix batch", f"{path} lab- 1")
    federation.add_dataset("--manifest", "files.tsv")
    write_sheet(federation, "lab-P2 yes")
    with begin_recovery(federation) as restored:
        restored.run_command("admin", "confirm-recovery", "--keep-tokens")
        wait_until(lambda: restored.run_query(variant=VARIANT)["state"] == "complete")
        refusal = restored.add_dataset("--manifest", "refused.tsv", "--samples", "samples.tsv", check=False)
        assert "the dataset is withheld" in refusal.stderr
        assert "withheld" in get_dataset(restored)["warnings"][0]
        for kind in ("exists", "count", "records"):
            document = restored.run_query(kind=kind, variant=VARIANT)
            assert (document["state"], document["result"]["verdict"] == "present") == ("partial", False)
            assert "dataset lab is withheld" in document["incomplete_reasons"]["a"]
        restored.add_dataset("--manifest", "files.tsv", "--samples", "samples.tsv")
        assert get_verdict(restored) == "absent"


def test_earlier_validation_reinstates_nobody_whom_a_later_request_withdraws(federation):
    path, service = register_cohort(federation, "P2 yes"), federation.service
    files = [{"path": path}, {"path": federation.write_vcf("new", "P4", [format_snv(100)])}]
    fault = {"kind": "unavailable", "path_suffix": "new.vcf.gz"}
    assert urllib3.request("PUT", f"{federation.control_urls['a']}/fault", json=fault).status < 300
    write_sheet(federation, "P2 no", "P4 no")
    body = {"site": "a", "assembly": "GRCh38", "files": files, "whole_genome": True}
    assert service.send_request("PUT", "/v1/datasets/lab?wait=0", body, service.admin_token).status == 202
    wait_until(lambda: get_dataset(federation)["progress"]["file_count"])
    write_sheet(federation, "P2 yes", "P4 no")
    body["targets_path"] = "missing.bed"
    assert service.send_request("PUT", "/v1/datasets/lab?wait=50", body, service.admin_token).status == 422
    assert get_dataset(federation)["state"] == "validating"
    federation.clear_fault()
    wait_until(lambda: get_dataset(federation)["state"] != "validating")
    assert (get_verdict(federation), get_dataset(federation)["error"]["code"]) == ("absent", "catalog_changed")


@pytest.mark.parametrize("is_summary", [False, True])
@pytest.mark.parametrize("is_refused", [False, True])
def test_file_without_an_owner_shows_nothing_beside_a_withdrawal(federation, is_summary, is_refused):
    federation.write_vcf("cohort", "P1 P2", [format_snv(100, "0/1 0/1")])
    federation.write_vcf("sites", "", ["chr1 200 . A G . PASS ."])

    def register_files(owner, *options):
        federation.write_table("files.tsv", "path person", "cohort.vcf.gz ", f"sites.vcf.gz {owner}")
        summarize_files(federation)
        source = ["--summary", "summary"] if is_summary else ["--manifest", "files.tsv"]
        return federation.add_dataset(*source, "--samples", "samples.tsv", *options, check=False)

    write_sheet(federation)
    register_files("")
    assert get_verdict(federation) == "present"
    write_sheet(federation, "P2 yes")
    assert bool(register_files("", *["--targets", "missing.bed"] * is_refused).returncode) == is_refused
    assert get_verdict(federation) == "inconclusive"
    assert any("aggregate" in warning for warning in get_dataset(federation)["warnings"])
    assert federation.get_result(variant="chr1:100:A:G")["carrier_count"] == 1
    assert register_files("aggregate").returncode == 0
    assert get_verdict(federation) == "present"


@pytest.mark.parametrize("dataset_id", ["lab", "renamed"])
def test_removal_of_a_dataset_forgets_no_withdrawal(federation, dataset_id):
    path = register_cohort(federation, "P2 yes")
    federation.run_command("dataset", "remove", "lab")
    write_sheet(federation, "P1 no", "P2 ")
    for options in [[], ["--samples", "samples.tsv"]]:
        refusal = federation.add_dataset(path, *options, dataset_id=dataset_id, check=False)
        assert "withdrew from the removed dataset lab (count: 1" in refusal.stderr
    for cell, expected_verdict in [("yes", "absent"), ("no", "present"), ("", "present")]:
        write_sheet(federation, f"P2 {cell}")
        federation.add_dataset(path, "--samples", "samples.tsv", dataset_id=dataset_id)
        assert get_verdict(federation) == expected_verdict


def test_dataset_that_moves_to_another_site_leaves_its_withdrawals(federation):
    path = register_cohort(federation, "P2 yes")
    with federation.start_site("b"):
        federation.add_dataset(path, site_id="b")
        assert get_verdict(federation) == "absent"
        federation.run_command("dataset", "remove", "lab")
        refusal = federation.add_dataset(path, dataset_id="copy", check=False)
        assert "withdrew from the removed dataset lab (count: 1" in refusal.stderr


def test_other_dataset_of_the_site_needs_consent_for_a_withdrawn_name(federation):
    paths = [federation.write_vcf(name, "LAB-20391", [format_snv(200)]) for name in ("exome", "genome")]
    write_sheet(federation, "LAB-20391 yes")
    federation.add_dataset(paths[0], federation.write_vcf("P1", "P1", [format_snv(100)]), "--samples", "samples.tsv")
    for options in [[], ["--allow-shared-names"]]:
        refusal = federation.add_dataset(paths[1], *options, dataset_id="genomes", check=False)
        assert "withdrew from dataset lab (count: 1" in refusal.stderr
    federation.add_dataset(paths[1], "--samples", "samples.tsv", dataset_id="genomes")
    assert get_verdict(federation) == "absent"


def register_assay(federation, dataset_id, *rows, source="files", name="LAB-20391", check=True):
    """Only `name` carries the variant, in each dataset."""
    path, summary = f"{dataset_id}.vcf.gz", f"{dataset_id}-summary"
    if not (federation.directory / path).exists():
        federation.write_vcf(dataset_id, f"{name} {dataset_id}-77", [format_snv(200, "0/1 0/0")])
    sheet = federation.write_table(f"{dataset_id}.tsv", "sample withdrawn", f"{dataset_id}-77 no", *rows).name
    arguments = [path, "--samples", sheet]
    if source == "summary":
        manifest = federation.write_table(f"{dataset_id}-files.tsv", path).name
        federation.run_command("summarize", "--manifest", manifest, "--output", summary, "--samples", sheet)
        arguments = ["--summary", summary]
    return federation.add_dataset(*arguments, "--allow-shared-names", dataset_id=dataset_id, check=check)


def check_genomes_withheld(federation):
    document = federation.run_query(variant=VARIANT)
    assert document["result"]["verdict"] == "inconclusive", document
    assert "dataset genomes is withheld" in document["incomplete_reasons"]["a"]


@pytest.mark.parametrize("origin", ["sheet", "summary", "first registration"])
@pytest.mark.parametrize(("cell", "expected_count"), [("yes", 0), ("no", 1)])
def test_withdrawal_withholds_another_dataset_with_that_name_until_its_sheet_decides(
    federation, origin, cell, expected_count
):
    source = "summary" if origin == "summary" else "files"
    for dataset_id in ["genomes", "panels", *["exomes"] * (origin != "first registration")]:
        register_assay(federation, dataset_id, source=source)
    warnings = register_assay(federation, "exomes", "LAB-20391 yes", source=source).stderr
    assert all(f"dataset {other} can have a withdrawn person" in warnings for other in ("genomes", "panels"))
    register_assay(federation, "panels", "LAB-20391 yes")
    check_genomes_withheld(federation)
    assert "write yes or no" in register_assay(federation, "genomes", check=False).stderr
    check_genomes_withheld(federation)
    register_assay(federation, "genomes", f"LAB-20391 {cell}")
    # That decision outlasts the repetition of the withdrawal.
    assert "withheld" not in register_assay(federation, "exomes", "LAB-20391 yes", source=source).stderr
    assert federation.get_result(variant=VARIANT)["carrier_count"] == expected_count


def test_datasets_that_withdraw_one_name_at_the_same_time_are_both_accepted(federation):
    with ThreadPoolExecutor() as pool:
        for cell, expected_count in [("no", 2), ("yes", 0)] * 3:
            ids = ("exomes", "genomes")
            list(pool.map(register_assay, [federation] * 2, ids, [f"LAB-20391 {cell}"] * 2))
            assert federation.get_result(variant=VARIANT)["carrier_count"] == expected_count


def test_withheld_dataset_answers_again_once_its_withdrawal_is_committed(federation):
    for dataset_id, rows in [("exomes", []), ("genomes", []), ("exomes", ["LAB-20391 yes"])]:
        register_assay(federation, dataset_id, *rows)
    for rows, is_withheld in [(["genomes-77 yes"], True), (["LAB-20391 yes"], False)]:
        federation.write_table("genomes.tsv", "sample withdrawn", *rows)
        assert federation.is_refused("missing.vcf.gz", dataset_id="genomes")
        assert federation.run_query(variant=VARIANT)["state"] == ("partial" if is_withheld else "complete")
    assert get_verdict(federation) == "absent"


@pytest.mark.parametrize("row", ["LAB-20391 yes", "LAB-20392 erased"])
def test_earlier_withdrawal_withholds_no_dataset_after_a_restore(federation, row):
    name = row.split()[0]
    register_assay(federation, "exomes", row)
    register_assay(federation, "genomes", f"{name} no", name=name)
    with begin_recovery(federation) as restored:
        restored.run_command("admin", "confirm-recovery", "--keep-tokens")
        wait_until(lambda: restored.run_query(variant=VARIANT)["state"] == "complete")
        assert "withheld" not in register_assay(restored, "exomes", row).stderr
        assert get_verdict(restored) == "present"


@pytest.mark.known_bug("privacy-119", "the others' calls on that line must stay exact")
def test_private_variant_of_a_withdrawn_person_looks_like_an_unlisted_one(federation):
    register_cohort(federation, "P2 yes")
    results = [federation.get_result(variant=variant) for variant in (VARIANT, "chr1:150:A:G")]
    check_promise(results[0] == results[1], results)


def test_withdrawal_of_a_generic_name_withholds_no_other_dataset(federation):
    for dataset_id, rows in [("exomes", []), ("genomes", []), ("exomes", ["proband yes"])]:
        register_assay(federation, dataset_id, *rows, name="proband")
    assert federation.get_result(variant=VARIANT)["carrier_count"] == 1


def test_withdrawal_withholds_a_restored_dataset_with_that_name(federation):
    for dataset_id in ("exomes", "genomes"):
        register_assay(federation, dataset_id)
    with begin_recovery(federation) as restored:
        restored.run_command("admin", "confirm-recovery", "--keep-tokens")
        wait_until(lambda: restored.run_query(variant=VARIANT)["state"] == "complete")
        register_assay(restored, "exomes", "LAB-20391 yes")
        check_genomes_withheld(restored)


def test_withdrawal_withholds_a_restored_dataset_whose_names_are_unknown(federation):
    """No header has the `person` of a file."""
    manifest = federation.write_table(
        "files.tsv", "path person", f"{federation.write_vcf('own', 'S', [format_snv(200)])} LAB-20391"
    )
    arguments = ["--manifest", manifest.name, "--allow-shared-names"]
    register_assay(federation, "exomes")
    federation.add_dataset(*arguments)
    with begin_recovery(federation) as restored:
        restored.run_command("admin", "confirm-recovery", "--keep-tokens")
        wait_until(lambda: restored.run_query(variant=VARIANT)["state"] == "complete")
        register_assay(restored, "exomes", "LAB-20391 yes")
        assert "dataset lab is withheld" in restored.run_query(variant=VARIANT)["incomplete_reasons"]["a"]
        assert "withdrew from dataset exomes" in restored.add_dataset(*arguments, check=False).stderr


def test_person_who_withdraws_during_a_pause_is_not_counted_after_it(federation):
    path = register_cohort(federation)
    federation.add_dataset(federation.write_vcf("other", "Q1", [format_snv(100)]), dataset_id="other")
    federation.run_command("admin", "site", "pause", "a")
    write_sheet(federation, "P2 yes")
    refusal = federation.add_dataset(path, check=False).stderr
    assert "remove their dataset" in refusal and "no withdrawal in force" in refusal
    federation.run_command("dataset", "remove", "lab")
    federation.run_command("admin", "site", "resume", "a")
    assert get_verdict(federation) == "absent"


def summarize_owned_file(federation):
    """P2 owns a sites-only file. The summary has no withdrawal."""
    federation.write_vcf("P1", "P1", [format_snv(100)])
    federation.write_vcf("sites", "", ["chr1 200 . A G . PASS ."])
    federation.write_table("files.tsv", "path person", "P1.vcf.gz ", "sites.vcf.gz P2")
    summarize_files(federation)
    write_sheet(federation, "P2 yes")


def test_summary_does_not_add_the_withdrawn_owner_of_a_removed_dataset(federation):
    summarize_owned_file(federation)
    federation.add_dataset("--manifest", "files.tsv", "--samples", "samples.tsv")
    federation.run_command("dataset", "remove", "lab")
    assert "withdrew from the removed dataset" in federation.add_dataset("--summary", "summary", check=False).stderr


def test_restore_does_not_reinstate_the_withdrawn_owner_in_a_summary(federation):
    summarize_owned_file(federation)
    arguments = ["--summary", "summary", "--samples", "samples.tsv"]
    federation.add_dataset(*arguments[:2])
    assert federation.is_refused(*arguments)
    with begin_recovery(federation) as restored:
        restored.run_command("admin", "confirm-recovery", "--keep-tokens")
        wait_until(lambda: restored.run_query(variant=VARIANT)["state"] == "complete")
        for row, expected_verdict in [("P1 no", "inconclusive"), ("P2 ", "inconclusive"), ("P2 no", "present")]:
            write_sheet(federation, row)
            assert restored.is_refused(*arguments) == (expected_verdict != "present")
            assert get_verdict(restored) == expected_verdict


def test_check_reports_a_withdrawal_that_the_summary_lacks(federation):
    federation.write_table("files.tsv", register_cohort(federation, "P2 no"))
    summarize_files(federation)
    for row in ("P2 yes", "P2 no"):
        summarize_files(federation, "--check", "--samples", "samples.tsv")
        write_sheet(federation, row)
        process = summarize_files(federation, "--check", "--samples", "samples.tsv", check=False)
        assert process.returncode == 1 and "withdraws or reinstates 1 people" in process.stderr
        summarize_files(federation, "--samples", "samples.tsv")


def test_rebuild_without_the_newest_version_needs_the_sheet(federation):
    federation.write_table("files.tsv", register_cohort(federation, "P2 yes"))
    summarize_files(federation)
    summarize_files(federation, "--samples", "samples.tsv")
    for name in ("00000002.fvs", "latest"):
        (federation.directory / "summary" / name).unlink()
        assert "pass --samples" in summarize_files(federation, "--rebuild", check=False).stderr


def test_prune_deletes_the_version_before_a_withdrawal(federation):
    def run_weekly_update(*rows):
        federation.write_table("files.tsv", *(f"{row[:2]}.vcf.gz" for row in rows))
        write_sheet(federation, *rows)
        summarize_files(federation, "--samples", "samples.tsv")
        federation.add_dataset("--summary", "summary", "--samples", "samples.tsv")
        summarize_files(federation, "--prune")
        return sorted(int(path.stem) for path in (federation.directory / "summary").glob("*.fvs"))

    for name in ("P1", "P2", "P3"):
        federation.write_vcf(name, name, [format_snv(100)])
    assert run_weekly_update("P1 no", "P2 no") == [1]
    assert run_weekly_update("P1 no", "P2 yes") == [2]
    assert run_weekly_update("P1 no", "P2 yes", "P3 no") == [2, 3]


@pytest.mark.parametrize("row", ["P2,yes", "p2 yes"])
def test_carriers_refuses_a_sheet_whose_withdrawal_misses_its_person(federation, row):
    federation.write_table("files.tsv", register_cohort(federation))
    summarize_files(federation)
    write_sheet(federation, row)
    options = ["--summary", "summary", "--manifest", "files.tsv", "--samples", "samples.tsv"]
    process = federation.run_command("carriers", VARIANT, *options, check=False)
    assert (process.returncode, process.stdout, "line 2" in process.stderr) == (1, "", True)
