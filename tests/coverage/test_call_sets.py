"""Call sets, their assays, and the sample names of their files."""

from support.federation import format_snv
from support.sources import register_source, write_sources

ARRAY_HEADER = ['##FORMAT=<ID=IGC,Number=1,Type=Float,Description="">']


def get_counts(federation, target):
    result = federation.get_result(target=target)
    return tuple(
        result[key] for key in ("verdict", "called_sample_count", "missing_sample_count", "unlisted_sample_count")
    )


def test_array_covers_only_its_alleles(federation):
    genotypes = {"A": "0/1", "B": "0/0", "C": "./."}
    names = [
        federation.write_vcf(name, name, [format_snv(100, genotypes[name]), format_snv(900)], ARRAY_HEADER)
        for name in genotypes
    ]
    for source in write_sources(federation, names):
        process = register_source(federation, source, whole_genome=False)
        assert "3 files, listed; covers substitution, short_indel" in process.stderr
        assert get_counts(federation, "chr1:100:A:G") == ("present", 2, 1, 0)
        assert federation.get_result(target="chr1:100:A:G")["carrier_frequency"] == 0.5
        assert get_counts(federation, "chr1:100:A:T") == ("inconclusive", 0, 0, 0)


def test_missing_calls_of_a_merged_file_are_unlisted(federation):
    name = federation.write_vcf(
        "merged",
        "A B C",
        [format_snv(100, "0/1 ./. ./."), *(format_snv(200 + index, "./. 1/1 ./.") for index in range(9))],
    )
    for source in write_sources(federation, [name]):
        assert "--assay merged" in register_source(federation, source, "--assay", "none").stderr
        assert get_counts(federation, "chr1:100:A:G") == ("present", 1, 2, 0)
        assert "--assay merged" not in register_source(federation, source, "--assay", "merged").stderr
        assert get_counts(federation, "chr1:100:A:G") == ("present", 1, 0, 2)
        assert federation.get_result(target="chr1:1-150", filter={"max_carrier_frequency": 0.4})["verdict"] == "present"


def test_undecided_call_set_covers_only_its_declared_classes(federation):
    names = [
        federation.write_vcf("A", "A", [format_snv(100)]),
        federation.write_vcf("B", "B", [], ["##source=Other 2"]),
    ]
    federation.write_table("panel.bed", "chr1 0 1000")
    for source in write_sources(federation, names):
        warning = register_source(federation, source, "--call-set-classes", "none", targets="panel.bed").stderr
        assert get_counts(federation, "chr1:200:A:G") == ("absent", 0, 0, 1)
        declaration = warning.split("--call-set-classes ")[1].split(", ")[0]
        assert register_source(federation, source, "--call-set-classes", "typo=cnv", targets="panel.bed").returncode
        register_source(federation, source, "--call-set-classes", declaration, targets="panel.bed")
        assert get_counts(federation, "chr1:200:A:G") == ("absent", 0, 0, 2)


def test_profile_outlasts_the_file_that_showed_it(federation):
    name = federation.write_vcf("A", "A", [format_snv(100)])
    federation.add_dataset(name)
    assert get_counts(federation, "chr1:30000:N:<DUP>")[0] == "inconclusive"
    deletion = "chr1 5000 . N <DEL> . . SVTYPE=DEL;END=9000 GT 0/1"
    federation.add_dataset(name, federation.write_vcf("B", "B", [format_snv(100), deletion]))
    federation.add_dataset(name, "--replace")
    assert get_counts(federation, "chr1:30000:N:<DUP>") == ("absent", 0, 0, 1)
    assert get_counts(federation, "chr1:30000:N:<INV>")[0] == "inconclusive"
    federation.add_dataset(federation.write_vcf("A", "A", [format_snv(100), format_snv(200)]))
    assert get_counts(federation, "chr1:30000:N:<DUP>")[0] == "inconclusive"


def test_added_file_of_another_person_with_the_same_name_is_refused(federation):
    def write_run(name, homozygous_period):
        genotypes = ["0/1" if index % homozygous_period else "1/1" for index in range(1, 201)]
        return federation.write_vcf(
            name, "barcode", [format_snv(100 + index, text) for index, text in enumerate(genotypes)]
        )

    first, repeated, other = write_run("first", 1000), write_run("repeated", 200), write_run("other", 3)
    federation.add_dataset(first, repeated)
    assert "two people" in federation.add_dataset(first, other, check=False).stderr


def test_summarize_takes_no_other_url_for_a_path(federation):
    manifest = federation.write_table("files.tsv", federation.write_vcf("A", "A", [format_snv(100)]))
    process = federation.run_command("summarize", "--manifest", manifest, "--output", "gs://bucket/lab", check=False)
    assert "must name a local file" in process.stderr and not (federation.directory / "gs:").exists()
