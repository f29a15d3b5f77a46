"""Registration names the people who would count twice, and the causes of a steward's dead ends."""

import gzip
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import urllib3
from support.federation import format_snv
from support.recoveries import begin_recovery
from support.sample_data import write_reference


def write_cohort(federation, name, people):
    return federation.write_vcf(name, " ".join(people), [format_snv(100, " ".join(["0/1"] * len(people)))])


def test_same_cohort_on_another_assembly_is_refused_until_it_is_allowed(federation):
    federation.service.register_resource("assemblies/GRCh37", {"allow_missing_reference": True})
    people = [f"P{index}" for index in range(10)]
    federation.add_dataset(write_cohort(federation, "old", people), "--assembly=GRCh37", dataset_id="lab-old")
    arguments = [write_cohort(federation, "new", people), "--assembly=GRCh38"]
    process = federation.add_dataset(*arguments, check=False)
    assert process.returncode != 0 and '"lab-old"' in process.stderr, process.stderr
    assert "lab-old has the names of 10" in federation.add_dataset(*arguments, "--allow-shared-names").stderr
    federation.add_dataset(*arguments)
    process = federation.add_dataset(
        write_cohort(federation, "few", ["P1", "Q"]), "--assembly=GRCh38", dataset_id="few"
    )
    assert "lab has the names of 1" in process.stderr


def test_one_shared_name_is_refused_unless_it_is_generic(federation):
    generic_names = ["proband", "S1", "Sample_02", "17", "A", "IonXpress_003"]
    federation.add_dataset(write_cohort(federation, "exomes", ["LAB-20391", *generic_names]), dataset_id="exomes")
    genomes = write_cohort(federation, "genomes", ["LAB-20391", "LAB-20392"])
    process = federation.add_dataset(genomes, check=False)
    assert process.returncode != 0 and '"exomes"' in process.stderr, process.stderr
    assert federation.get_result(variant="chr1:100:A:G")["carrier_count"] == 7
    federation.add_dataset("exomes.vcf.gz", genomes, dataset_id="exomes")
    assert federation.get_result(variant="chr1:100:A:G")["carrier_count"] == 8
    process = federation.add_dataset(write_cohort(federation, "panel", ["LAB-20393", *generic_names]))
    assert "exomes has the names of 6" in process.stderr


@pytest.mark.parametrize("is_summary", [False, True])
def test_shared_name_is_refused_after_a_restore(federation, is_summary):
    source = [write_cohort(federation, "exomes", ["LAB-20391", "LAB-20392"])]
    if is_summary:
        federation.run_command("summarize", "--manifest", federation.write_table("files.tsv", *source), "--output", "s")
        source = ["--summary", "s"]
    federation.add_dataset(*source, dataset_id="exomes")
    with begin_recovery(federation) as restored:
        restored.run_command("admin", "confirm-recovery", "--keep-tokens")
        process = restored.add_dataset(write_cohort(federation, "genomes", ["LAB-20391"]), check=False)
        assert 'a name that is in dataset "exomes"' in process.stderr
        restored.add_dataset(write_cohort(federation, "others", ["LAB-20393"]))
        restored.add_dataset(*source, dataset_id="exomes")


@pytest.mark.parametrize(("column", "label"), [("sample_prefix", "x_"), ("person", "LAB-7001")])
def test_added_people_are_refused_beside_unknown_names_of_a_restored_dataset(federation, column, label):
    for name, sample, own_label in [("exomes", "A1", label), ("genomes", "A1", label), ("others", "B1", "y_")]:
        path = write_cohort(federation, name, [sample])
        federation.write_table(f"{name}.tsv", f"path {column}", f"{path} {own_label}")
    federation.add_dataset("--manifest", "exomes.tsv", dataset_id="exomes")
    assert federation.is_refused("--manifest", "genomes.tsv")
    with begin_recovery(federation) as restored:
        restored.run_command("admin", "confirm-recovery", "--keep-tokens")
        for manifest in ("genomes.tsv", "others.tsv"):
            process = restored.add_dataset("--manifest", manifest, check=False)
            assert 'the restored dataset "exomes"' in process.stderr, process.stderr
        restored.add_dataset("--manifest", "exomes.tsv", dataset_id="exomes")
        process = restored.add_dataset("--manifest", "genomes.tsv", check=False)
        assert 'a name that is in dataset "exomes"' in process.stderr, process.stderr
        restored.add_dataset("--manifest", "others.tsv")
        assert restored.get_result(variant="chr1:100:A:G")["carrier_count"] == 2


def test_new_release_of_the_same_people_is_accepted_beside_unknown_names_of_a_restored_dataset(federation):
    federation.write_table("exomes.tsv", "path sample_prefix", f"{write_cohort(federation, 'exomes', ['A1'])} x_")
    federation.add_dataset("--manifest", "exomes.tsv", dataset_id="exomes")
    federation.add_dataset(write_cohort(federation, "first", ["LAB-20391"]))
    with begin_recovery(federation) as restored:
        restored.run_command("admin", "confirm-recovery", "--keep-tokens")
        assert restored.is_refused(write_cohort(federation, "larger", ["LAB-20391", "x_A1"]), "--replace")
        restored.add_dataset(write_cohort(federation, "second", ["LAB-20391"]), "--replace")
        restored.add_dataset("larger.vcf.gz", "--allow-shared-names")
        assert restored.is_refused("--manifest", "exomes.tsv", dataset_id="exomes")


def test_restored_datasets_whose_files_are_all_replaced_do_not_wait_for_each_other(federation):
    for name in ("exomes", "genomes"):
        federation.write_table(f"{name}.tsv", "path sample_prefix", f"{write_cohort(federation, name, [name])} x_")
        federation.add_dataset("--manifest", f"{name}.tsv", dataset_id=name)
    with begin_recovery(federation) as restored:
        restored.run_command("admin", "confirm-recovery", "--keep-tokens")
        for name in ("exomes", "genomes"):
            write_cohort(federation, name, [name, "LAB-20391"])
        restored.add_dataset("--manifest", "exomes.tsv", dataset_id="exomes")
        assert restored.is_refused("--manifest", "genomes.tsv", dataset_id="genomes")
        write_cohort(federation, "genomes", ["genomes", "LAB-20392"])
        restored.add_dataset("--manifest", "genomes.tsv", dataset_id="genomes")
        assert restored.get_result(variant="chr1:100:A:G")["carrier_count"] == 4


def test_changed_shard_hides_no_name_of_a_restored_dataset(federation):
    shards = [federation.write_vcf(f"part{index}", "LAB-20391", [format_snv(100 + index, "0/1")]) for index in (0, 1)]
    federation.add_dataset(*shards, dataset_id="exomes")
    with begin_recovery(federation) as restored:
        restored.run_command("admin", "confirm-recovery", "--keep-tokens")
        federation.write_vcf("part0", "LAB-20391", [format_snv(position, "0/1") for position in (50, 100)])
        process = restored.add_dataset(write_cohort(federation, "genomes", ["LAB-20391"]), check=False)
        assert 'a name that is in dataset "exomes"' in process.stderr, process.stderr


def test_reinstated_name_is_compared_with_a_restored_dataset(federation):
    exomes, genomes = (write_cohort(federation, name, ["LAB-20391", f"LAB-{name}"]) for name in ("exomes", "genomes"))
    for name, cell in [("yes.tsv", "yes"), ("no.tsv", "no")]:
        federation.write_table(name, "sample withdrawn", f"LAB-20391 {cell}", "LAB-exomes no", "LAB-genomes no")
    federation.add_dataset(exomes, "--samples", "yes.tsv", dataset_id="exomes")
    federation.add_dataset(genomes, "--samples", "no.tsv", dataset_id="genomes")
    with begin_recovery(federation) as restored:
        restored.run_command("admin", "confirm-recovery", "--keep-tokens")
        process = restored.add_dataset(exomes, "--samples", "no.tsv", dataset_id="exomes", check=False)
        assert process.returncode and '"genomes"' in process.stderr, process.stderr


def test_only_one_of_concurrent_registrations_of_a_cohort_is_accepted(federation):
    def is_refused(name):
        return federation.is_refused(f"{name}.vcf.gz", dataset_id=name)

    for cohort in "ABCDE":
        names = [f"{cohort}{index}" for index in range(4)]
        for name in names:
            write_cohort(federation, name, [f"{cohort}{index}" for index in range(10)])
        with ThreadPoolExecutor(len(names)) as executor:
            assert list(executor.map(is_refused, names)).count(False) == 1


def test_file_with_a_new_index_is_still_in_its_summary(federation):
    name = write_cohort(federation, "P1", ["P1"])
    federation.write_table("files.tsv", name)
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    federation.add_dataset("--summary", "summary")
    (federation.directory / f"{name}.tbi").unlink()
    subprocess.run(["tabix", "-C", "-p", "vcf", name], cwd=federation.directory, check=True)
    assert 'already in dataset "lab"' in federation.add_dataset(name, dataset_id="other", check=False).stderr


def test_people_with_genotypes_do_not_become_one_aggregate(federation):
    federation.write_table("files.tsv", "path person", f"{write_cohort(federation, 'cohort', ['A', 'B'])} aggregate")
    summary = federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary", check=False)
    for process in (federation.add_dataset("--manifest", "files.tsv", check=False), summary):
        assert process.returncode == 1 and "its person cannot be aggregate" in process.stderr, process.stderr


def test_mismatches_of_a_sheet_are_resolved_or_named(federation):
    federation.run_command("column", "add", "status", "--type", "category", "--values", "affected,unaffected")
    people = [f"P{index}" for index in range(5)]
    arguments = [write_cohort(federation, "cohort", people), "--samples", "samples.tsv", "--queryable-columns"]
    federation.write_table("samples.tsv", "Sample Status", *(f"{person} affected" for person in people))
    federation.add_dataset(*arguments, "status")
    assert federation.get_result(variant="chr1:100:A:G", people={"status": ["affected"]})["carrier_count"] == 5
    assert "not the declared column status" in federation.add_dataset(*arguments, "Status").stderr
    federation.write_table("samples.tsv", "sample status", *(f"LAB-{person} affected" for person in people))
    assert "no row of the sample sheet" in federation.add_dataset(*arguments, "status").stderr


def test_denied_file_is_named(federation):
    paths = [write_cohort(federation, name, [name]) for name in ("P1", "P2")]
    fault = {"kind": "forbidden", "path_suffix": paths[1]}
    assert urllib3.request("PUT", f"{federation.control_urls['a']}/fault", json=fault).status < 300
    assert 'the first unread file is "P2.vcf.gz"' in federation.add_dataset(*paths, check=False).stderr


def test_unusable_reference_of_a_summary_is_explained(federation):
    federation.write_table("files.tsv", write_cohort(federation, "P1", ["P1"]))
    url = write_reference(federation.directory / "operator.fa", "chr1", "A" * 200)
    federation.service.register_resource("assemblies/GRCh38", {"reference_url": url})
    write_reference(path := federation.directory / "own.fa", "chr1", "A" * 201)
    arguments = ["summarize", "--manifest", "files.tsv", "--output", "summary", "--reference", "own.fa"]
    federation.run_command(*arguments)
    assert "the same 1 contigs" in federation.add_dataset("--summary", "summary", check=False).stderr
    path.write_bytes(gzip.compress(path.read_bytes()))
    assert "it is compressed" in federation.run_command(*arguments, check=False).stderr


def test_dry_run_counts_a_small_summarized_file_without_reading_it(federation):
    name = federation.write_vcf("P1", "P1", map(format_snv, range(1, 20_000)), compression_level=0)
    federation.run_command("summarize", name)
    size, earlier_count = (federation.directory / name).stat().st_size, federation.get_counters()["byte_count"]
    body = {"site": "a", "assembly": "GRCh38", "files": [{"path": name, "summary_path": f"{name}.fvs"}]}
    assert federation.service.administer("POST", "/v1/datasets/lab/estimate", body)["byte_count"] == size
    assert federation.get_counters()["byte_count"] - earlier_count < size / 2


def test_combined_gvcf_without_any_call_is_refused(federation):
    def write_gvcf(last_call):
        records = ["chr1 1 . A <NON_REF> . . END=99 GT:DP ./.:30 ./.:30"]
        records.append(f"chr1 100 . A G,<NON_REF> . . . GT:AD ./.:15,15,0 {last_call}:30,0,0")
        return federation.write_vcf("combined", "A B", records)

    manifest = federation.write_table("files.tsv", write_gvcf("./.")).name
    for arguments in (["summarize", "--output=summary"], ["dataset", "add", "lab", "--site=a"]):
        assert "genotype it first" in federation.run_command(*arguments, "--manifest", manifest, check=False).stderr
    federation.add_dataset(write_gvcf("0/0"))


def test_second_column_of_a_forced_merge_is_refused_unless_its_name_is_generic(federation):
    def write_merge(name):
        return federation.write_vcf(
            "merged", f"{name} LAB-2002 2:{name} 2:LAB-2003", [format_snv(100, "0/1 " * 3 + "0/0")]
        )

    manifest = federation.write_table("files.tsv", write_merge("LAB-2001")).name
    for arguments in (["summarize", "--output=summary"], ["dataset", "add", "lab", "--site=a", "--whole-genome"]):
        assert "sample 3 is another" in federation.run_command(*arguments, "--manifest", manifest, check=False).stderr
    federation.add_dataset(write_merge("SAMPLE"))
