"""A line that a record only implies does not make an uncovered target "absent"."""

import pytest
from support.federation import format_snv
from support.sources import check_verdicts, register_source, write_sources


def test_junction_without_carrier_covers_nothing(federation):
    federation.write_table("panel.bed", "chr1 9000 11000")
    name = federation.write_vcf("cohort", "A B", ["chr1 10000 . A A[chr1:90000[ . PASS SVTYPE=BND GT 0/0 0/0"])
    federation.add_dataset(name, "--targets", "panel.bed", whole_genome=False)
    result = federation.get_result(region="chr1:60000-61000", filter={"variant_types": ["SV"]})
    assert result["verdict"] == "inconclusive"


def test_line_without_alternate_allele_covers_no_other_type(federation):
    name = federation.write_vcf("array", "A B", [format_snv(100, "0/1 0/0"), "chr1 500 . A . . PASS . GT 0/0 ./."])
    federation.add_dataset(name, "--variant-types", "SNV")
    assert federation.get_result(variant="chr1:500:A:AT")["verdict"] == "inconclusive"
    assert federation.get_result(variant="chr1:500:A:T")["verdict"] == "absent"


def test_line_without_alternate_allele_is_no_call_outside_the_targets_of_its_file(federation):
    line = "chr1 500 . A . . PASS . GT"
    federation.write_vcf("genome", "A", [format_snv(100), f"{line} ./."])
    federation.write_vcf("panel", "B C", [format_snv(100, "0/1 0/0"), f"{line} 0/0 ./."])
    federation.write_table("panel.bed", "chr1 0 200")
    federation.write_table("files.tsv", "path targets_path", "genome.vcf.gz ", "panel.vcf.gz panel.bed")
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    for source in (["--manifest", "files.tsv"], ["--summary", "summary"]):
        federation.add_dataset(*source, "--replace")
        result = federation.get_result(variant="chr1:500:A:G")
        assert (result["verdict"], result["called_sample_count"]) == ("inconclusive", 0), source
        assert federation.get_result(region="chr1:500-500")["verdict"] == "inconclusive"
        variants = ["chr1:500:A:G", "chr1:500:A:T"]
        assert federation.get_result(variants=variants, combine="any")["sample_count"] == 1


def test_region_of_uncalled_lines_without_alternate_allele_is_inconclusive(federation):
    records = [format_snv(100, "0/1 0/0")]
    records += [f"chr1 {position} . A . . . . GT ./. ./." for position in range(500, 520)]
    records.append("chr1 520 . A . . . . GT ./. 0/0")
    expected = {"chr1:500-519": "inconclusive", "chr1:505-510": "inconclusive"}
    expected |= {"chr1:499-519": "absent", "chr1:500-520": "absent"}
    names = [federation.write_vcf("cohort", "A B", records)]
    check_verdicts(federation, names, expected)
    assert (
        federation.get_result(region="chr1:500-519", filter={"variant_types": ["INDEL"]})["verdict"] == "inconclusive"
    )
    federation.write_table("samples.tsv", "sample withdrawn", "B yes")
    assert register_source(federation, names, "--samples", "samples.tsv").returncode == 0
    assert federation.get_result(region="chr1:500-520")["verdict"] == "inconclusive"


@pytest.mark.parametrize("junction_count", [1, 200])
def test_distant_breakend_in_large_file(federation, junction_count):
    """Only A carries a junction, and it is the last."""
    records = [
        f"chr1 {10 + index} . A A[chr1:9000000[ . PASS SVTYPE=BND GT 0/{int(index == junction_count - 1)} 0/0"
        for index in range(junction_count)
    ]
    records += [format_snv(position, "0/1 0/0") for position in range(500, 10_000_000, 500)]
    names = [federation.write_vcf("cohort", "A B", records, compression_level=0)]
    federation.add_dataset(*names)

    def get_verdict(region, *variant_types, kind="count"):
        request = {"filter": {"variant_types": variant_types}} if variant_types else {}
        return federation.get_result(kind=kind, region=region, **request)["verdict"]

    for kind in ("exists", "count", "records"):
        assert get_verdict("chr1:8000000-8001000", "SV", kind=kind) == "inconclusive"
        assert get_verdict("chr1:8000100-8000200", kind=kind) == "inconclusive"
    assert get_verdict("chr1:8000000-8001000") == "present"
    assert get_verdict("chr1:8000000-8001000", "INV") == "absent"
    assert get_verdict("chr1:9000001-9001000", "SV") == "absent"
    federation.write_table("samples.tsv", "sample withdrawn", "A yes")
    assert register_source(federation, names, "--samples", "samples.tsv").returncode == 0
    assert get_verdict("chr1:8000000-8001000", "SV") == "absent"


def test_junction_in_a_file_with_a_summary_beside_a_file_without(federation):
    federation.write_vcf("A", "A", ["chr1 10000 . A A[chr1:90000[ . PASS SVTYPE=BND GT 0/1"])
    federation.write_vcf(
        "B", "B", [f"chr1 {start} . A <DEL> . PASS END={start + 99} GT 0/1" for start in (100, 99_000)]
    )
    federation.run_command("summarize", "A.vcf.gz")
    federation.write_table("files.tsv", "path summary_path", "A.vcf.gz A.vcf.gz.fvs", "B.vcf.gz ")
    federation.add_dataset("--manifest", "files.tsv")
    for region, expected in {"chr1:60000-61000": "inconclusive", "chr1:91000-92000": "absent"}.items():
        assert federation.get_result(region=region, filter={"variant_types": ["SV"]})["verdict"] == expected


def check_structural_verdicts(federation, records, expected):
    """A dataset summary would need a whole reference."""
    name = federation.write_vcf("P1", "P1", records)
    federation.run_command("summarize", name)
    for source in ([name], [name, "--summaries"]):
        assert register_source(federation, source).returncode == 0
        for kind in ("exists", "count", "records"):
            request = {"kind": kind, "filter": {"variant_types": ["SV"]}}
            assert {
                region: federation.get_result(region=region, **request)["verdict"] for region in expected
            } == expected


@pytest.mark.parametrize(("y_offset", "x_offset"), [(0, 0), (56_887_902, 155_701_382)])
def test_region_between_pseudoautosomal_breakends_of_y(federation, y_offset, x_offset):
    record = f"chrY {y_offset + 20_000} . A A[chrY:{y_offset + 90_000}[ . PASS SVTYPE=BND GT 0/1"
    expected = {}
    for contig, offset in [("chrY", y_offset), ("chrX", x_offset)]:
        expected[f"{contig}:{offset + 60_000}-{offset + 61_000}"] = "inconclusive"
        expected[f"{contig}:{offset + 90_001}-{offset + 91_000}"] = "absent"
    check_structural_verdicts(federation, [record], expected)


def test_junction_from_y_into_a_pseudoautosomal_region(federation):
    alleles = [(56_000_000, "A[chrY:57000000["), (57_000_000, "]chrY:56000000]A")]
    records = [f"chrY {position} . A {allele} . PASS SVTYPE=BND GT 1" for position, allele in alleles]
    expected = {"chrY:56900000-56901000": "inconclusive", "chrY:57100000-57101000": "absent"}
    check_structural_verdicts(federation, records, expected)


def test_row_counts_the_lines_without_alternate_allele_of_another_dataset(federation):
    records = [format_snv(500), "chr1 500 . A AT . PASS . GT 0/1", format_snv(510), format_snv(520), format_snv(521)]
    federation.add_dataset(federation.write_vcf("carrier", "P", records), dataset_id="other")
    records = [
        "chr1 500 . A . . . . GT 0/0 ./. ./.",
        format_snv(510, "0/0 0/0 ./."),
        "chr1 510 . A . . . . GT 0/0 ./. ./.",
        "chr1 519 . AAA . . . . GT ./. ./. 0/0",
        "chr1 520 . A . . . . GT 0/0 ./. ./.",
        format_snv(521, "0/1 0/0 0/0"),
    ]
    names = [federation.write_vcf("array", "A B C", records)]
    fields = ["called_sample_count", "missing_sample_count", "unlisted_sample_count", "carrier_frequency"]
    for source in write_sources(federation, names):
        assert register_source(federation, source, "--variant-types", "SNV").returncode == 0
        for request in ({}, {"filter": {"variant_types": ["SNV", "INS"]}}):
            rows = federation.get_result(kind="records", region="chr1:400-600", **request)["records"]
            assert [row["missing_sample_count"] for row in rows] == [0, 2, 1, 3, 0], source
            for row in rows:
                result = federation.get_result(variant="chr1:{position}:{ref}:{alt}".format(**row))
                assert [row[field] for field in fields] == [result[field] for field in fields], (source, row)
        rare_rows = federation.get_result(kind="records", region="chr1:400-505", filter={"max_carrier_frequency": 0.3})
        assert rare_rows["variant_count"] == 0


def test_uncalled_region_with_a_variant_of_somebody_else_is_inconclusive(federation):
    records = {position: f"chr1 {position} . A . . . . GT ./. 0/0" for position in range(500, 520)}
    records |= {510: format_snv(510, "./. 0/1"), 5000: "chr1 5000 . A <DEL> . PASS END=9000 GT 0/1 0/0"}
    federation.write_table("samples.tsv", "sample withdrawn", "B yes")
    for source in write_sources(federation, [federation.write_vcf("cohort", "A B", records.values())]):
        assert register_source(federation, source, "--samples", "samples.tsv").returncode == 0
        for request in ({}, {"filter": {"variant_types": ["INDEL"]}}):
            for region, verdict in {"chr1:500-519": "inconclusive", "chr1:500-520": "absent"}.items():
                assert federation.get_result(region=region, **request)["verdict"] == verdict, (source, request)


def test_block_that_starts_inside_a_line_without_alternate_allele(federation):
    federation.add_dataset(federation.write_vcf("carrier", "P", [format_snv(1000)]), dataset_id="other")
    records = [
        format_snv(10, "0/1 0/1"),
        "chr1 11 . A . . . END=997 GT 0/0 0/0",
        "chr1 998 . AAA . . . . GT 0/0 ./.",
        "chr1 1000 . A . . . END=5000 GT 0/0 0/0",
    ]
    fields = ["called_sample_count", "missing_sample_count", "unlisted_sample_count"]
    for source in write_sources(federation, [federation.write_vcf("cohort", "A B", records)]):
        assert register_source(federation, source).returncode == 0
        row = federation.get_result(kind="records", region="chr1:900-1100")["records"][0]
        for counts in (row, federation.get_result(variant="chr1:1000:A:G")):
            assert [counts[field] for field in fields] == [3, 0, 0], source
        for variant in ("chr1:998:A:G", "chr1:999:A:G"):
            result = federation.get_result(variant=variant, datasets=["lab"])
            assert result["missing_sample_count"] == 1 and sum(result[field] for field in fields) == 2, source
