"""Structural variants are covered, counted and related over their whole span, whichever caller wrote them."""

import shutil

import pytest
from support.federation import format_snv
from support.many_mates import write_many_mates
from support.paths import FIXTURE_DIRECTORY
from support.sources import check_verdicts, register_source, write_sources


def test_deletion_that_starts_before_the_targets_is_counted_like_its_row(federation):
    federation.write_table("panel.bed", "chr1 10000 10200", "chr1 55000 55200", "chr1 90000 90200")
    deletion, duplication = "chr1 10000 . A <DEL> . PASS END=20200", "chr1 90001 . A <DUP> . PASS END=90200"
    names = [
        federation.write_vcf(name, name, [f"{site} GT 0/1" for site in sites])
        for name, sites in {"A": [deletion, duplication], "B": [duplication]}.items()
    ]
    expected = {"sample_count": 2, "carrier_frequency": 0.5, "off_target_carrier_count": 0}
    for source in write_sources(federation, names):
        assert register_source(federation, source, targets="panel.bed").returncode == 0
        for variant in ("chr1:10000:A:<DEL> END=20200", "chr1:10000:A:<DEL>"):
            result = federation.get_result(variant=variant)
            for counts in (result, federation.get_result(kind="records", variant=variant)["records"][0]):
                assert {field: counts[field] for field in expected} == expected, (source, variant)
            assert result["uncovered_datasets"] == []
            assert federation.get_result(kind="exists", variant=variant)["sample_count"] == 2
            assert federation.get_result(variants=[variant], combine="any")["sample_count"] == 2
            assert federation.get_result(variant=variant, filter={"max_carrier_frequency": 0.01})["exists"] is None
        for end, verdict in {55000: "inconclusive", 55001: "absent"}.items():
            assert federation.get_result(variant=f"chr1:50000:A:<DEL> END={end}")["verdict"] == verdict


def test_record_after_the_stated_end_is_related(federation):
    records = [
        "chr1 12005 . A <INS> . PASS SVTYPE=INS;SVLEN=2000 GT 0/1",
        "chr1 32005 . A A. . PASS SVTYPE=BND GT 0/1",
    ]
    expected = {"chr1:10000:A:<DUP> END=12000": "inconclusive", "chr1:30000:A:<DEL> END=31905": "inconclusive"}
    expected["chr1:30000:A:<DEL> END=31904"] = "absent"
    check_verdicts(federation, [federation.write_vcf("A", "A", records)], expected)


def test_spanning_deletion_of_gatk_3_is_no_variant(federation):
    records = ["chr1 100 . ACGTAC A . PASS . GT 0/1 0/0", "chr1 103 . T G,<*:DEL> . PASS . GT 0/2 0/1"]
    names = [federation.write_vcf("cohort", "A B", records)]
    check_verdicts(federation, names, {"chr1:50000-90000": "inconclusive"}, filter={"variant_types": ["SV"]})
    assert federation.get_result(region="chr1:1-200")["allele_count"] == 2


@pytest.mark.parametrize(
    "site",
    ["<STR20> . PASS END=3030", "<CNV:TR> . PASS SVLEN=30", f"A{'CAG' * 20} . . TRID=HTT"],
    ids=["expansion_hunter", "vcf_4.4", "trgt"],
)
def test_repeat_genotyper_covers_no_deletion(federation, site):
    reference_call = "chr1 5000 . A . . PASS END=5030;REPID=AR GT 0/0"
    names = [federation.write_vcf("small", "A", [format_snv(100)])]
    names.append(federation.write_vcf("repeats", "A", [f"chr1 3000 . A {site} GT 0/1", reference_call]))
    expected = {"chr1:50000-90000": "inconclusive", "chr1:2000-4000": "present"}
    check_verdicts(federation, names, expected, filter={"variant_types": ["SV"]})
    assert federation.get_result(variant="chr1:200:A:G")["verdict"] == "absent"


@pytest.mark.parametrize(
    "site",
    [
        "A[chr9:900[ . PASS SVTYPE=BND",
        "<TRA> . PASS CHR2=9;END=900",
        "<BND> . PASS CHR2=chr9;END=8000;END2=900",
    ],
    ids=["spelled", "delly", "gatk_sv"],
)
def test_mate_without_a_record_is_inconclusive(federation, site):
    """The dataset has no record on the mate's contig, which another dataset covers."""
    records = [format_snv(100, contig="chr9"), "chr9 15000 . A <INV> . PASS END=16000 GT 0/1"]
    with federation.start_site("b"):
        federation.add_dataset(federation.write_vcf("other", "P", records), dataset_id="other", site_id="b")
        names = [federation.write_vcf("cohort", "A B", [f"chr22 8000 . A {site} GT 0/1 0/0"])]
        expected = dict.fromkeys(["chr9:500-1500", "chr9:900:C:<BND>", "chr9:300:C:<INV> END=850"], "inconclusive")
        expected |= dict.fromkeys(["chr9:901-1500", "chr9:1001:C:<BND>", "chr9:900:C:T"], "absent")
        check_verdicts(federation, names, expected)
        federation.write_table("samples.tsv", "sample withdrawn", "A yes")
        for source in (names, [*names, "--summaries"], ["--summary", "summary"]):
            for options, verdict in [([], "inconclusive"), (["--samples", "samples.tsv"], "absent")]:
                assert register_source(federation, source, *options).returncode == 0
                for variant_type, expected in {"BND": verdict, "SNV": "absent", "DEL": "absent"}.items():
                    result = federation.get_result(region="chr9:500-1500", filter={"variant_types": [variant_type]})
                    assert result["verdict"] == expected, (source, options, variant_type)


def test_region_before_the_higher_breakend_is_inconclusive(federation):
    names = [federation.write_vcf("A", "A", ["chr1 90000 . A ]chr1:10000]A . PASS SVTYPE=BND GT 0/1"])]
    expected = {"chr1:60000-61000": "inconclusive", "chr1:9000-9999": "absent"}
    check_verdicts(federation, names, expected, filter={"variant_types": ["DEL"], "min_length": 50})
    assert federation.get_result(region="chr1:60000-61000", filter={"variant_types": ["INV"]})["verdict"] == "absent"


def test_mate_in_a_pseudoautosomal_region_of_y_is_on_x(federation):
    records = ["chr1 8000 . A A[chrY:57000000[ . PASS SVTYPE=BND GT 0/1", "chrX 100 . A <DEL> . PASS END=900 GT 0/1"]
    federation.add_dataset(federation.write_vcf("A", "A", records))
    for region, verdict in {"chrY:56999000-57000000": "inconclusive", "chrY:57000001-57001000": "absent"}.items():
        assert federation.get_result(region=region, filter={"variant_types": ["BND"]})["verdict"] == verdict


def test_junction_of_which_only_the_higher_breakend_passes(federation):
    records = ["chr1 10000 . A A[chr1:90000[ . LowQual . GT 0/1", "chr1 90000 . A ]chr1:10000]A . PASS . GT 0/1"]
    names, request = [federation.write_vcf("A", "A", records)], {"filter": {"variant_types": ["DEL"], "min_length": 50}}
    check_verdicts(federation, names, {"chr1:50000-51000": "inconclusive"}, pass_only=True, **request)


def test_region_under_distant_junctions_reads_at_most_one_of_their_records(federation):
    starts = range(250, 8_000_000, 40_000)
    records = {position: format_snv(position) for position in range(500, 10_000_000, 100)}
    records |= {position: f"chr1 {position} . AC A . PASS . GT 0/1" for position in range(1500, 10_000_000, 2000)}
    records |= {start: f"chr1 {start} . A A[chr1:9000000[ . PASS SVTYPE=BND GT 0/1" for start in starts}
    name = federation.write_vcf("A", "A", [records[position] for position in sorted(records)], compression_level=0)
    federation.add_dataset(name)

    def measure_query(expected_verdict, **request):
        initial_byte_count = federation.get_counters()["byte_count"]
        assert federation.get_result(region="chr1:8000000-8001000", **request)["verdict"] == expected_verdict
        return federation.get_counters()["byte_count"] - initial_byte_count

    measure_query("present")
    max_byte_count = (federation.directory / name).stat().st_size // 6
    assert measure_query("absent", filter={"variant_types": ["INDEL"]}) < max_byte_count
    assert measure_query("present", kind="records") < max_byte_count
    assert measure_query("inconclusive", filter={"variant_types": ["DEL"]}) < max_byte_count


def test_hot_block_keeps_a_mate_after_a_withdrawal(federation):
    federation.run_command("admin", "site", "set", "a", "--cache-ttl-s", 60)
    records = ["chr1 1000 . A A[chr2:500100[ . PASS SVTYPE=BND GT 0/1 0/0", format_snv(500_500, "0/1 0/1", "chr2")]
    source = write_sources(federation, [federation.write_vcf("cohort", "A B", records)])[-1]
    federation.write_table("samples.tsv", "sample withdrawn", "B yes")
    assert register_source(federation, source, "--samples", "samples.tsv").returncode == 0
    for _ in range(50):
        assert federation.get_result(region="chr2:500000-500200")["verdict"] == "inconclusive"


def test_repeat_genotyper_with_only_reference_calls_covers_no_snv(federation):
    names = [federation.write_vcf("A", "A", ["chr1 1000 . A . . PASS END=1030;REPID=HTT GT 0/0"])]
    names.append(federation.write_vcf("B", "B", ["chr1 1000 . A <STR20> . PASS END=1030;REPID=HTT GT 0/1"]))
    check_verdicts(federation, names, {"chr1:500000:A:G": "inconclusive", "chr1:1000:A:<STR20>": "present"})


def test_deletion_that_starts_in_a_missing_shard_is_inconclusive(federation):
    names = []
    for start in (1000, 2_000_000):
        positions = range(start, start + 100_000, 100)
        records = [f"chr1 {position} . A <DEL> . PASS END={position + 60} GT 0/1 0/0" for position in positions]
        names.append(federation.write_vcf(f"shard{start}", "A B", records))
    expected = {"chr1:1500000:A:<DEL> END=2005000": "inconclusive", "chr1:2000550:A:<DEL> END=2005000": "absent"}
    expected |= {f"chr1:1999500:A{'C' * 1200}:A": "inconclusive", f"chr1:2000550:A{'C' * 1200}:A": "absent"}
    check_verdicts(federation, names, expected)


def test_nearby_breakend_of_another_person_is_not_the_mate(federation):
    records = ["chr1 1000 . A A[chr2:50100[ . PASS . GT 0/1 0/0", "chr2 50130 . A ]chr1:1020]A . PASS . GT 0/0 0/1"]
    federation.write_table("samples.tsv", "sample withdrawn", "B yes")
    for source in write_sources(federation, [federation.write_vcf("cohort", "A B", records)]):
        assert register_source(federation, source, "--samples", "samples.tsv").returncode == 0
        result = federation.get_result(region="chr2:40000-60000", filter={"variant_types": ["BND"]})
        assert result["verdict"] == "inconclusive", source


def test_dataset_with_too_many_mates_keeps_their_ranges(federation):
    federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(990_000, contig="chr2")]), dataset_id="other")
    records = ["chr1 8000 . A A[chrY:57000000[ . PASS . GT 0/1", "chr2 800000 . A ]chr2:700000]A . PASS . GT 0/1"]
    name = federation.write_vcf("B", "B", [*records, "chrX 100 . A <DEL> . PASS END=900 GT 0/1"])
    sources = write_sources(federation, [write_many_mates(federation), name])
    types_by_region = {
        "chr2:500-600": ["BND", "SV"],
        "chr2:750000-750100": ["SV", "DEL"],
        "chr2:900000-900100": [],
        "chrY:56999000-57000000": ["BND", "SV"],
    }
    targets = ["chr2:500-600", "chr2:500:A:<BND>", "chr2:500050:A:<DEL> END=600000"]
    expected = dict.fromkeys(targets, "inconclusive")
    targets = ["chr2:900000-900100", "chr2:900000:A:<BND>", "chr2:900000:A:<DEL>", "chr1:950500:A:<BND>"]
    expected |= dict.fromkeys(targets, "absent")
    # The second registration of the files reuses their inspections.
    for source in [sources[0], *sources]:
        assert register_source(federation, source).returncode == 0
        for region, inconclusive_types in types_by_region.items():
            for variant_type in ("BND", "SV", "DEL"):
                conditions = {"variant_types": [variant_type]} | ({"min_length": 50} if variant_type == "DEL" else {})
                result = federation.get_result(region=region, filter=conditions)
                verdict = "inconclusive" if variant_type in inconclusive_types else "absent"
                assert result["verdict"] == verdict, (source, variant_type, region)
        assert {target: federation.get_result(target=target)["verdict"] for target in expected} == expected, source


def test_many_mates_count_only_for_their_carrier(federation):
    positions = range(1000, 3_000_000, 3000)
    records = [f"chr1 {position} . A A[chr2:{position}[ . PASS . GT 0/0 0/1 0/0" for position in positions]
    records.append("chr1 3000000 . A A[chr2:500[ . PASS . GT 0/0 0/0 0/1")
    records.append("chr2 9000 . A <DEL> . PASS END=9900 GT 0/1 0/0 0/0")
    names = [federation.write_vcf("cohort", "A B C", records)]
    names.append(federation.write_vcf("D", "D", ["chr1 700 . A A[chr2:700[ . PASS . GT 0/1"]))
    federation.write_table("samples.tsv", "sample withdrawn arm", "A no a", "B yes b", "C no c", "D no d")
    for source in write_sources(federation, names):
        process = register_source(
            federation, source, "--samples", "samples.tsv", "--min-cohort-size=1", "--queryable-columns", "arm"
        )
        assert process.returncode == 0, process.stderr
        for arm, verdict in {"a": "absent", "c": "inconclusive", "d": "inconclusive"}.items():
            request = {"filter": {"variant_types": ["BND"]}, "people": {"arm": sorted({"a", arm})}}
            assert federation.get_result(region="chr2:1-3000000", **request)["verdict"] == verdict, (source, arm)


def test_many_mates_of_a_withdrawn_person_do_not_count(federation):
    """A carries a single breakend among the records of B."""
    calls = {position: "0/0 0/1" for position in range(1000, 1_000_000, 1000)} | {500_500: "./. 0/1"}
    records = {position: f"A[chr2:{position}[ . PASS . GT {text}" for position, text in calls.items()}
    records |= {200_500: "A. . PASS . GT 0/1 0/0", 300_500: "A[chr2:2000000[ . PASS . GT 0/1 0/0"}
    lines = [f"chr1 {position} . A {records[position]}" for position in sorted(records)]
    name = federation.write_vcf("cohort", "A B", [*lines, "chr2 9000 . A <DEL> . PASS END=9900 GT 0/1 0/0"])
    federation.write_table("samples.tsv", "sample withdrawn", "B yes")
    expected = dict.fromkeys(["chr2:1-500000", "chr2:600000-1000000"], "absent")
    expected |= dict.fromkeys(["chr2:1-600000", "chr2:600000-2000000"], "inconclusive")
    for source in write_sources(federation, [name]):
        assert register_source(federation, source, "--samples", "samples.tsv").returncode == 0
        for region, verdict in expected.items():
            result = federation.get_result(region=region, filter={"variant_types": ["BND"]})
            assert result["verdict"] == verdict, (source, region)


def test_thousands_of_mates_need_few_reads(federation):
    records = [f"chr1 {position} . A A[chr2:{position}[ . PASS . GT 0/0 0/1" for position in range(1000, 401_000, 100)]
    name = federation.write_vcf("cohort", "A B", [*records, "chr2 9000 . A <DEL> . PASS END=9900 GT 0/1 0/0"])
    federation.write_table("samples.tsv", "sample withdrawn", "B yes")
    federation.add_dataset(name, "--samples", "samples.tsv")
    byte_count = federation.get_counters()["byte_count"]
    assert federation.get_result(region="chr2:1-500000", filter={"variant_types": ["BND"]})["verdict"] == "absent"
    assert federation.get_counters()["byte_count"] - byte_count < 10 * (federation.directory / name).stat().st_size


def test_shifted_record_with_another_id_is_not_the_mate(federation):
    records = [
        "chr1 40000 a1 A A]chr2:45030] . PASS MATEID=a2 GT 0/1 0/0",
        "chr1 40030 b1 A A]chr2:45000] . PASS MATEID=b2 GT 0/0 0/1",
        "chr2 45000 b2 A A]chr1:40030] . PASS MATEID=b1 GT 0/0 0/1",
    ]
    expected = {"chr2:45010-46000": "inconclusive", "chr2:45031-46000": "absent"}
    names = [federation.write_vcf("cohort", "A B", records)]
    check_verdicts(federation, names, expected, filter={"variant_types": ["BND"]})


def test_joint_pair_with_homology_is_possible_at_its_stated_mate(federation):
    """Manta writes each POS at the left end of the homology, and each mate at its right end."""
    records = [
        "chr1 1000 a A A]chr2:5003] . PASS MATEID=b;HOMLEN=3 GT 0/0 0/1",
        "chr2 5000 b A A]chr1:1003] . PASS MATEID=a;HOMLEN=3 GT 0/0 0/1",
    ]
    expected = {"chr2:4900-5100": "present", "chr2:5003:A:<BND>": "inconclusive", "chr2:5004-5100": "absent"}
    expected["chr2:5001-5100"] = "inconclusive"
    names = [federation.write_vcf("cohort", "A B", records)]
    check_verdicts(federation, names, expected, filter={"variant_types": ["BND"]})


def test_dataset_regains_its_mates_without_the_file_that_has_too_many(federation):
    records = ["chr1 500 . A A[chr2:700100[ . PASS . GT 0/1", "chr2 950000 . A <DEL> . PASS END=951000 GT 0/1"]
    name = federation.write_vcf("B", "B", [*records, format_snv(990_000, contig="chr2")])
    federation.add_dataset(write_many_mates(federation), name)
    federation.add_dataset(name, "--replace")
    assert federation.get_result(region="chr2:700000-700200")["verdict"] == "inconclusive"
    assert federation.get_result(region="chr2:900000-900200", filter={"variant_types": ["BND"]})["verdict"] == "absent"


def test_summary_whose_state_has_no_links_is_updated(federation):
    """The first version has the state version 5, and A's SNV at chr1:100."""
    shutil.copytree(FIXTURE_DIRECTORY / "summary-state-5", federation.directory / "summary")
    names = [federation.write_vcf("A", "A", [format_snv(100), "chr1 1000 . A A[chr1:5000[ . PASS . GT 0/1"])]
    check_verdicts(federation, names, {"chr1:100:A:G": "present", "chr1:4900-5100": "inconclusive"})


@pytest.mark.parametrize("allele", ["<STR20>", "<CNV:TR>"])
def test_repeat_allele_with_off_target_carriers_has_no_frequency(federation, allele):
    names = [federation.write_vcf("A", "A", [f"chr1 1000 . A {allele} . PASS END=1030;REPID=HTT GT 0/1"])]
    names.append(federation.write_vcf("Z", "Z", ["chr1 9000 . A <DEL> . PASS END=9900 GT 0/1"]))
    federation.write_table("samples.tsv", "sample status", "A case", "Z case")
    variant, options = (
        f"chr1:1000:A:{allele}",
        ["--samples", "samples.tsv", "--min-cohort-size=1", "--queryable-columns", "status"],
    )
    for source in write_sources(federation, names):
        assert register_source(federation, source, *options).returncode == 0
        results = [
            federation.get_result(variant=variant),
            federation.get_result(variants=[variant])["variants"][0],
            *federation.get_result(variant=variant, group_by=["status"])["groups"],
            *federation.get_result(kind="records", region="chr1:900-1100")["records"],
        ]
        counts = [(entry["carrier_count"], entry["carrier_frequency"], entry["allele_frequency"]) for entry in results]
        assert counts == [(1, None, None)] * 4, source
        assert federation.get_result(variant="chr1:9000:A:<DEL>")["carrier_frequency"] == 1


def test_repeat_allele_of_a_sequenced_assay_has_a_frequency(federation):
    names = [federation.write_vcf("A", "A", ["chr1 1000 . A <STR20> . PASS END=1030;REPID=HTT GT 0/1"])]
    names.append(federation.write_vcf("B", "B", ["chr1 1000 . A . . PASS END=1030;REPID=HTT GT 0/0"]))
    federation.add_dataset(*names, "--assay", "sequenced")
    assert federation.get_result(variant="chr1:1000:A:<STR20>")["carrier_frequency"] == 0.5


@pytest.mark.parametrize(("allele", "template"), [("<INS>", "A A{}"), ("<DUP>", "A A{}"), ("<DEL>", "A{} A")])
def test_symbolic_query_without_an_end_is_related_to_a_short_record(federation, allele, template):
    records = [
        format_snv(100),
        f"chr1 1000 . {template.format('CT' * 20)} . PASS . GT 0/1",
        f"chr1 3000 . {template.format('CT' * 10)} . PASS . GT 0/1",
        f"chr1 9000 . A {allele} . PASS SVLEN=300 GT 0/1",
    ]
    federation.add_dataset(federation.write_vcf("P1", "P1", records))
    for kind in ("exists", "count"):
        results = [federation.get_result(kind=kind, variant=f"chr1:{position}:N:{allele}") for position in (1000, 3000)]
        assert [result["verdict"] for result in results] == ["inconclusive", "absent"]


def test_frequency_of_a_spelled_repeat_allele(federation):
    alternate = "A" + "CAG" * 30
    names = [federation.write_vcf("A", "A", [f"chr1 3000 . A {alternate} . PASS END=3000;TRID=X GT 0/1"])]
    federation.add_dataset(*names, federation.write_vcf("B", "B", ["chr1 9000 . A <DEL> . PASS END=9900 GT 0/1"]))
    result = federation.get_result(variant=f"chr1:3000:A:{alternate}")
    assert result["carrier_count"] == 1
    assert result["carrier_frequency"] is None


def test_many_mates_of_a_withdrawn_person_among_carried_breakends(federation):
    records = []
    for position in range(1000, 4000, 10):
        records.append(f"chr1 {position} . A A[chr2:{position}[ . PASS . GT 0/0 0/1")
        records.append(f"chr1 {position + 5} . A A. . PASS . GT 0/1 0/0")
    name = federation.write_vcf("cohort", "A B", [*records, "chr2 9000 . A <DEL> . PASS END=9900 GT 0/1 0/0"])
    federation.write_table("samples.tsv", "sample withdrawn", "B yes")
    federation.add_dataset(name, "--samples", "samples.tsv")
    result = federation.get_result(region="chr2:1-5000", filter={"variant_types": ["BND"]})
    assert result["verdict"] == "absent"


@pytest.mark.parametrize("end", [2_700_500, 2_900_000])
def test_deletion_that_starts_in_a_pseudoautosomal_region_of_y_has_its_carriers(federation, end):
    """PAR1 ends at 2,781,479."""
    records = ["chrX 100 . A <DEL> . PASS END=900 GT 0/0 0/1", f"chrY 2700000 . A <DEL> . PASS END={end} GT 1 0"]
    federation.add_dataset(federation.write_vcf("cohort", "A B", records))
    for target in ({"variant": "chrY:2700000:A:<DEL>"}, {"region": "chrY:2600000-3000000"}):
        result = federation.get_result(**target)
        assert (result["carrier_count"], result["allele_count"], result["uncounted_datasets"]) == (1, 1, []), target
    assert federation.get_result(variant="chrY:2700000:A:<DUP>")["verdict"] != "present"


def test_records_of_long_read_callers_are_not_absent(federation):
    """They are those of SVIM, of `delly lr` and of Dysgu. The neutral CN and the line without SVTYPE stay absent."""
    records = [
        "chr1 10000 . N <DUP:TANDEM> . PASS SVTYPE=DUP:TANDEM;END=18000 GT:CN ./.:2",
        f"chr1 30000 . A{'CGT' * 12} A . PASS SVTYPE=DEL GT:GQ ./.:0",
        "chr1 40000 . A <TRA> . PASS SVTYPE=TRA;END=40001;CHR2=chr2;CHR2_POS=50000 GT 0/1",
        "chr1 60000 . N <DUP> . PASS SVTYPE=DUP;END=68000 GT:CN ./.:2",
        f"chr1 80000 . A{'CGT' * 12} A . PASS . GT:GQ ./.:0",
        *(f"{contig} 90000 . N <DEL> . PASS SVTYPE=DEL;END=90100 GT 0/1" for contig in ("chr1", "chr2")),
    ]
    blocks = [f"{contig} 1 . A <NON_REF> . . END=200000 GT 0/0" for contig in ("chr1", "chr2")]
    names = [federation.write_vcf("calls", "A", records), federation.write_vcf("blocks", "B", blocks)]
    names.append(federation.write_vcf("witness", "B", records[-2:]))
    requests = [
        ({"variant": "chr1:10000:N:<DUP>"}, "inconclusive"),
        ({"region": "chr1:12000-13000", "filter": {"variant_types": ["DUP"]}}, "inconclusive"),
        ({"variant": f"chr1:30000:A{'CGT' * 12}:A"}, "inconclusive"),
        ({"region": "chr1:29000-31000"}, "inconclusive"),
        ({"region": "chr2:45000-55000", "filter": {"variant_types": ["BND"]}}, "inconclusive"),
        ({"variant": "chr1:60000:N:<DUP>"}, "absent"),
        ({"variant": f"chr1:80000:A{'CGT' * 12}:A"}, "absent"),
    ]
    for source in write_sources(federation, names):
        assert register_source(federation, source).returncode == 0
        for request, verdict in requests:
            assert federation.get_result(**request)["verdict"] == verdict, (source, request)


def test_neutral_copy_numbers_beside_a_tandem_duplication_are_reference_calls(federation):
    federation.add_dataset(
        federation.write_vcf("cohort", "A B C D", ["chr1 10000 . N <DUP:TANDEM> . PASS END=18000 CN 3 2 2 2"])
    )
    assert federation.get_result(variant="chr1:10000:N:<DUP>")["carrier_frequency"] == 0.25
