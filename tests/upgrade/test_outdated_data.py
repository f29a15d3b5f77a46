"""The results, the backups and the datasets of the clusters that `create_dataset_fixture.py` archived."""

import json
import shutil
from contextlib import contextmanager

import pytest
from create_dataset_fixture import DATASETS, submit_query, write_table
from deployment import call_api
from support.polling import wait_until
from test_upgrade import assert_superset, open_archive

RELEASES = ["0.2", "0.3"]
ALL_RELEASES = [*RELEASES, "0.4"]
COUNT_FIELDS = {"carrier_count", "allele_count", "homozygous_count", "allele_number", "carrier_frequency"}
COUNT_FIELDS |= {"sample_count", "called_sample_count", "missing_sample_count", "unlisted_sample_count"}
COUNT_FIELDS |= {"allele_frequency", "filtered_carrier_count", "uncounted_datasets", "position", "alternate"}


def mask_unknown_counts(result):
    """Beside an uncounted hit, 0.2 showed frequencies of 0, and 0.4 counts of 0. Their stored results now show null."""
    if result.get("carrier_count", 0) is not None:
        return result
    if result.get("carrier_frequency") == 0:
        result = result | {"carrier_frequency": None, "allele_frequency": None}
    kinds = ["filtered", "off_target", "low_quality", "unknown_quality"]
    names = ["homozygous_count", "hemizygous_count", *(f"{kind}_carrier_count" for kind in kinds)]
    return result | {name: None for name in names if result.get(name) == 0}


@contextmanager
def start_upgraded_cluster(directory, release):
    with open_archive(directory, f"cluster-{release}.tar.xz") as deployment:
        deployment.start_all_nodes()
        yield deployment, json.loads((directory / "expected.json").read_text(), object_hook=mask_unknown_counts)


def iter_documents(expected, dataset):
    return (expected["responses"][f"/v1/queries/{query_id}"] for query_id in expected["ids"][dataset])


def get_result(dataset, **query):
    document = submit_query(dataset, {"kind": "count", **query})
    assert document.get("state") == "complete", document
    return document["result"]


def select_counts(result):
    lists = {name: list(map(select_counts, result.get(name, []))) for name in ("variants", "records", "groups")}
    return lists | {name: value for name, value in result.items() if name in COUNT_FIELDS}


def check_counts(expected, dataset):
    for document in iter_documents(expected, dataset):
        result = get_result(dataset, **document["query"])
        # The default `min_cohort_size` also applies to these datasets, whose few people differ in their status.
        if "people" in document["query"]:
            assert (result["sample_count"], result["unknown_value_carrier_count"]) == (0, 4)
            continue
        if "group_by" in document["query"]:
            assert [(group["values"], group["carrier_count"]) for group in result["groups"]] == [({"status": None}, 4)]
            continue
        assert_superset(
            select_counts(result),
            select_counts(document["result"]),
            f"{dataset} {document['query']}",
        )


@pytest.mark.parametrize("release", ALL_RELEASES)
def test_results_and_audit_records_open_whole(tmp_path, release):
    with start_upgraded_cluster(tmp_path, release) as (_, expected):
        for index in range(3):
            for path, body in expected["responses"].items():
                assert_superset(call_api("GET", path, index=index), body, path)
        entries = call_api("GET", "/v1/audit?limit=1000")["entries"]
        assert_superset(entries[-len(expected["audit_entries"]) :], expected["audit_entries"], "audit")
        document = call_api("GET", f"/v1/queries/{expected['running_id']}?wait=100")
        assert (document["state"], document["result"]["carrier_count"]) == ("complete", 1)


@pytest.mark.parametrize("release", ALL_RELEASES)
def test_backup_restores_its_datasets_withdrawals_and_audit_records(tmp_path, release):
    with open_archive(tmp_path, f"cluster-{release}.tar.xz") as deployment:
        for index in range(3):
            shutil.rmtree(tmp_path / f"c{index}")
        deployment.start_all_nodes()
        deployment.run_command("admin", "restore", tmp_path / "backup")
        deployment.run_command("admin", "confirm-recovery")
        for dataset in DATASETS:
            assert get_result(dataset, variant="chr1:101:A:G")["carrier_count"] == 4, dataset
        expected_entries = json.loads((tmp_path / "expected.json").read_text())["audit_entries"]
        entries = call_api("GET", "/v1/audit?limit=1000")["entries"]
        assert_superset(entries[-len(expected_entries) :], expected_entries, "audit")


def test_summaries_of_0_3_keep_every_count_and_support_no_absence(tmp_path):
    with start_upgraded_cluster(tmp_path, "0.3") as (_, expected):
        for dataset in ("file-summaries", "summary", "gaps"):
            check_counts(expected, dataset)
            result = get_result(dataset, variant="chr1:15001:A:G")
            assert (result["verdict_reasons"], result["unverified_datasets"]) == (["unverified_datasets"], [dataset])


@pytest.mark.parametrize("release", RELEASES)
def test_rebuilt_summary_and_files_become_current_and_keep_their_withdrawals(tmp_path, release):
    with start_upgraded_cluster(tmp_path, release) as (deployment, _):
        # Beside a withdrawal, a sites-only file without a person makes every miss inconclusive.
        for path in (tmp_path / "site/summary.tsv", tmp_path / "site/files.tsv"):
            path.write_text(path.read_text().replace("/sites.vcf.gz\t", "/sites.vcf.gz\taggregate"))
        options = ["--manifest", "summary.tsv", "--output", "summary/versions", "--reference", "reference.fa"]
        assert "5 people" in deployment.run_command("summarize", *options).stdout
        assert get_result("summary", variant="chr1:15001:A:G")["verdict"] == "inconclusive"
        output = deployment.run_command("admin", "register-summaries", expected_status=1).stdout
        assert "gaps stays outdated" in output, output
        lines = deployment.run_command("dataset", "list").stdout.splitlines()
        assert "(outdated)" in next(line for line in lines if line.startswith("gaps ")), lines
        if release == "0.2":
            # That release stored no declaration of whole genomes.
            assert "--whole-genome" in output, output
            options = ["--site=s1", "--assembly=test", "--summary=summary/versions", "--whole-genome"]
            deployment.run_command("dataset", "add", "summary", *options)
        else:
            assert "summary is current" in output, output
        deployment.run_command(
            "dataset", "add", "files", "--site=s1", "--assembly=test", "--manifest=files.tsv", "--whole-genome"
        )
        for dataset in ("summary", "files"):
            result = get_result(dataset, variants=[f"chr1:{position}:A:G" for position in (101, 401, 501, 15001)])
            assert [entry["verdict"] for entry in result["variants"]] == ["present", "absent", "absent", "absent"]


@pytest.mark.parametrize("release", RELEASES)
def test_refused_targets_do_not_block_a_withdrawal(tmp_path, release):
    """Version 0.2 accepted this padded BED12 line."""
    with start_upgraded_cluster(tmp_path, release) as (deployment, _):
        write_table(tmp_path / "site/panel.bed", "chr1 350 1150 gene 0 + 400 1100 0 2 200,200 0,500")
        for dataset, source in [("files", "--manifest=files.tsv"), ("summary", "--summary=summary/versions")]:
            write_table(tmp_path / "site/new.tsv", "sample withdrawn", f"{dataset}-B yes")
            options = ["--site=s1", "--assembly=test", source, "--targets=panel.bed", "--samples=new.tsv"]
            process = deployment.run_command("dataset", "add", dataset, *options, expected_status=1)
            assert "BED12" in process.stderr and "are in force" in process.stderr
            result = get_result(dataset, variant="chr1:101:A:G")
            assert (result["carrier_count"], result["homozygous_count"]) == (3, 0)


def test_service_reads_outdated_files_again(tmp_path):
    """Dataset `slow` is one file of `X`. The other datasets of files have a file with its own targets."""
    with start_upgraded_cluster(tmp_path, "0.3") as (deployment, _):
        wait_until(lambda: not call_api("GET", "/v1/datasets/slow").get("is_outdated"))
        variants = ["chr1:500:A:G", "chr1:501:A:G", "chr1:500001:A:G"]
        result = get_result("slow", variants=variants)
        assert [entry["verdict"] for entry in result["variants"][:2]] == ["present", "absent"]
        assert "unverified_datasets" not in result
        assert call_api("GET", "/v1/datasets/files").get("is_outdated")
        options = ["--site=slow", "--assembly=other", "--whole-genome"]
        deployment.run_command("dataset", "add", "slow", "X.vcf.gz", *options)
        assert get_result("slow", variants=variants) == result


def test_junction_of_a_summary_of_0_3_is_no_related_variant(tmp_path):
    """A breakend at 5001 has its mate at 9001."""
    with start_upgraded_cluster(tmp_path, "0.3"):
        for dataset in ("summary", "file-summaries"):
            for variant in ("chr1:5001:A:<DEL>", "chr1:5011:N:<DEL>"):
                result = get_result(dataset, variant=variant)
                assert result["verdict"] == "inconclusive"
                assert not any("_BND" in related["variant"] for related in result["related_variants"]), result
