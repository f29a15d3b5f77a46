"""The lines that contain a base decide together whether it is called, in every source and cache."""

import pytest
from support.federation import format_snv, start_federation
from support.hot_blocks import repeat_until_hot
from support.sources import register_source, write_sources
from test_region_start import COUNT_FIELDS


@pytest.fixture
def federation(tmp_path):
    with start_federation(tmp_path) as federation:
        federation.run_command("admin", "site", "set", "a", "--cache-ttl-s", 600)
        yield federation


def format_line(position, alleles, calls="./. ./."):
    return f"chr1 {position} . {alleles} . PASS . GT {calls}"


def check_snv_verdicts(federation, records, expected_by_position):
    """The values are the verdicts of the SNV A>T, as a variant and as a filtered position."""

    def check_answers():
        for position, expected in expected_by_position.items():
            region_request = {"region": f"chr1:{position}-{position}", "filter": {"alt": "T"}}
            for request in ({"variant": f"chr1:{position}:A:T"}, region_request):
                for kind in ("exists", "count", "records"):
                    assert federation.get_result(kind=kind, **request)["verdict"] == expected, (source, kind, request)

    name = federation.write_vcf("cohort", "A B", [format_snv(100, "0/1 0/0"), *records])
    for source in write_sources(federation, [name]):
        assert register_source(federation, source).returncode == 0
        repeat_until_hot(federation, check_answers, ["chr1:90-110"])


def test_later_bases_of_an_uncalled_mnv_are_inconclusive(federation):
    records = [format_line(200, "AAA GCC"), format_line(300, "AA GC", "0/0 ./.")]
    records += [format_line(400, "AA GC", "0/0 0/0"), format_line(401, "A G")]
    expected = dict.fromkeys([200, 201, 202, 401], "inconclusive") | dict.fromkeys([199, 203, 301], "absent")
    check_snv_verdicts(federation, records, expected)


def test_row_of_a_deletion_that_reaches_into_a_target_counts_uncalled_people(federation):
    records = [format_line(498, f"{reference} A", "0/1") for reference in ("ACG", "ACGT", "ACGTAC")]
    federation.add_dataset(federation.write_vcf("P", "P", records), dataset_id="other")
    federation.write_table("targets.bed", "chr1 0 200", "chr1 500 600")
    records = [format_snv(100, "0/1 0/1"), *(format_line(position, "A .") for position in range(450, 650))]
    expected = {"ACG": [1, 0, 0, 1.0], "ACGT": [1, 2, 0, 1.0], "ACGTAC": [1, 2, 0, 1.0]}

    def check_answers():
        for region, row_count in [("chr1:501-600", 2), ("chr1:400-600", 3)]:
            rows = federation.get_result(kind="records", region=region)["records"]
            assert len(rows) == row_count
            for row in rows:
                for counts in (federation.get_result(variant=f"chr1:498:{row['ref']}:A"), row):
                    assert [counts[field] for field in COUNT_FIELDS] == expected[row["ref"]], (source, region)

    for source in write_sources(federation, [federation.write_vcf("panel", "A B", records)]):
        assert register_source(federation, source, targets="targets.bed").returncode == 0
        repeat_until_hot(federation, check_answers, ["chr1:90-110"])


def test_uncalled_line_overrides_a_reference_call_of_its_file(federation):
    records = [format_snv(10), format_line(118, "CCAA .", "./."), format_line(120, "A .", "0/0")]
    records += [format_line(200, "A .", "0"), format_line(200, "AAC .", "./.")]
    records += [format_line(299, "A .", "0/0"), format_line(300, "AA .", "./."), format_line(300, "A .", "0/0/0")]
    records += [format_line(350, "A .", "0"), format_line(360, "A .", "0/0/0")]
    called, missing = [2, 0, 0, 0.5], [1, 1, 0, 1.0, 2]
    expected = dict.fromkeys([120, 121, 200, 201], missing) | {299: [*called, 4], 300: missing}
    expected |= {350: [*called, 3], 360: [*called, 5]}
    names = [federation.write_vcf("A", "A", map(format_snv, expected)), federation.write_vcf("B", "B", records)]

    def check_answers():
        rows = federation.get_result(kind="records", region="chr1:120-400")["records"]
        for row, (position, expected_counts) in zip(rows, expected.items(), strict=True):
            for counts in (row, federation.get_result(variant=f"chr1:{position}:A:G")):
                assert [counts[field] for field in [*COUNT_FIELDS, "allele_number"]] == expected_counts, (source, row)
        result = federation.get_result(kind="records", region="chr1:120-400", filter={"max_carrier_frequency": 0.6})
        assert [row["position"] for row in result["records"]] == [299, 350, 360], source

    for source in write_sources(federation, names):
        assert register_source(federation, source).returncode == 0
        repeat_until_hot(federation, check_answers, ["chr1:5-400"])


def test_reference_call_beside_an_uncalled_indel(federation):
    records = [format_line(200, "A .", "0/0 0/0"), format_line(200, "AC A")]
    records += [format_line(300, "AAA GCC"), format_line(301, "A .", "0/0 0/0")]
    check_snv_verdicts(federation, records, {200: "absent", 301: "inconclusive", 302: "inconclusive"})
    for request in ({"variant": "chr1:200:AC:A"}, {"region": "chr1:201-201"}):
        assert federation.get_result(**request)["verdict"] == "inconclusive"


def test_uncalled_line_whose_allele_is_also_listed_without_genotype(federation):
    records = [format_snv(100), format_snv(600, "./."), format_snv(700, "0/0"), format_line(700, "A C", "./.")]
    other_records = [format_snv(100), *(f"chr1 {position} . A G . PASS . DP 30" for position in (600, 700))]
    names = [federation.write_vcf("A", "A", records), federation.write_vcf("B", "B", other_records)]
    federation.write_table("samples.tsv", "sample role", "A case", "B control")
    cases = [(600, "case", "inconclusive"), (600, "control", "absent"), (600, None, "absent")]
    cases += [(700, "case", "inconclusive"), (700, "control", "absent")]
    for source in write_sources(federation, names):
        options = ["--samples", "samples.tsv", "--min-cohort-size=1", "--queryable-columns", "role"]
        assert register_source(federation, source, *options).returncode == 0
        for position, role, expected in cases:
            region_request = {"region": f"chr1:{position}-{position}", "filter": {"alt": "T"}}
            for request in ({"variant": f"chr1:{position}:A:T"}, region_request):
                result = federation.get_result(**request, **({"people": {"role": [role]}} if role else {}))
                assert result["verdict"] == expected, (source, role, request)


def format_segment(start, end, variant_type, calls, alternate="."):
    return f"chr1 {start} . A {alternate} . PASS SVTYPE={variant_type};END={end} GT {calls}"


def test_uncalled_segment_inside_a_called_segment(federation):
    records = [
        format_segment(10000, 30000, "INV", "0/1", "<INV>"),
        format_segment(15000, 18000, "DEL", "./."),
        format_segment(40000, 60000, "INV", "0/0"),
        format_segment(45000, 48000, "DEL", "./."),
        format_segment(46000, 47000, "DEL", "0/0"),
        format_segment(55000, 58000, "DEL", "./."),
    ]
    other_records = [format_segment(54000, 59000, "DEL", "0/0"), format_segment(70000, 79000, "DEL", "./.")]
    names = [federation.write_vcf("first", "P1", records), federation.write_vcf("second", "P1", other_records)]
    expected = dict.fromkeys([15000, 45000, 46000, 47001, 48000], ("inconclusive", 0, 1)) | {19000: ("absent", 0, 0)}
    expected |= dict.fromkeys([44999, 48001, 55000], ("absent", 1, 0))
    for source in write_sources(federation, names):
        assert register_source(federation, source).returncode == 0
        for position, expected_result in expected.items():
            result = federation.get_result(variant=f"chr1:{position}:A:<DEL>")
            actual = result["verdict"], result["called_sample_count"], result["missing_sample_count"]
            assert actual == expected_result, (source, position)
        for region, verdict in {"chr1:45000-48000": "inconclusive", "chr1:45000-48001": "absent"}.items():
            result = federation.get_result(region=region, filter={"variant_types": ["SV"]})
            assert result["verdict"] == verdict, (source, region)


def test_reference_blocks_with_a_spelled_reference(federation):
    records = [
        f"chr1 {start} . {'A' * length} <*> 0 . END={start + length - 1} GT:GQ:DP:MIN_DP 0/0:99:{depth}:{depth}"
        for start, length, depth in [(100, 200, 30), (300, 100, 0), (400, 10, 30)]
    ]
    expected = dict.fromkeys([100, 299, 409], ("absent", 1, 0)) | dict.fromkeys([300, 410], ("inconclusive", 0, 1))
    for source in write_sources(federation, [federation.write_vcf("A", "A", records)]):
        assert register_source(federation, source).returncode == 0
        for position, expected_result in expected.items():
            result = federation.get_result(variant=f"chr1:{position}:A:T")
            actual = result["verdict"], result["called_sample_count"], result["missing_sample_count"]
            assert actual == expected_result, (source, position)


def test_uncalled_line_with_a_spanning_deletion_allele(federation):
    records = [format_line(200, "A *"), format_line(300, "A *", "0/0 ./."), format_line(400, "A *", "0/0 0/0")]
    check_snv_verdicts(federation, records, {200: "inconclusive", 201: "absent", 300: "absent", 400: "absent"})
    for kind in ("exists", "count", "records"):
        for region, expected in {"chr1:150-450": "absent", "chr1:200-200": "inconclusive"}.items():
            assert federation.get_result(kind=kind, region=region)["verdict"] == expected, (kind, region)
    assert register_source(federation, ["cohort.vcf.gz"], "--variant-types", "INDEL").returncode == 0
    for region in ("chr1:150-450", "chr1:300-300"):
        assert federation.get_result(region=region, filter={"variant_types": ["SNV"]})["verdict"] == "inconclusive"


def test_snv_inside_an_uncalled_deletion(federation):
    records = [format_line(200, "CAAAA C"), format_line(202, "A .", "0/0 0/0"), format_line(203, "A G", "0/0 ./.")]
    records.append(format_line(300, "CAA C", "0/0 ./."))
    expected = dict.fromkeys([201, 202, 203, 204], "inconclusive") | dict.fromkeys([200, 205, 301], "absent")
    check_snv_verdicts(federation, records, expected)


def test_missing_call_on_the_trimmed_line_of_a_variant(federation):
    lines = [(200, "ACGT", "0/0"), (202, "G", "./."), (300, "A", "0/0"), (300, "ACGT", "./.")]
    lines += [(400, "A", "0/0"), (400, "A", "./."), (500, "ACGT", "./."), (500, "AC", "0/0")]
    variants = [(202, "G", "T"), (300, "ACGT", "A"), (400, "A", "AT"), (500, "ACGT", "A")]
    records = [format_line(position, f"{reference} .", call) for position, reference, call in lines]
    carried_records = [format_line(position, " ".join(alleles), "0/1") for position, *alleles in variants]
    federation.write_table("samples.tsv", "sample role", "A case", "B control")
    options = ["--samples", "samples.tsv", "--min-cohort-size=1", "--queryable-columns", "role"]
    federation.add_dataset(federation.write_vcf("B", "B", carried_records), *options, dataset_id="other")

    def check_answers():
        rows = federation.get_result(kind="records", region="chr1:150-600")["records"]
        for row, (position, reference, alternate) in zip(rows, variants, strict=True):
            variant = f"chr1:{position}:{reference}:{alternate}"
            for counts in (row, federation.get_result(variant=variant)):
                assert [counts[field] for field in COUNT_FIELDS] == [1, 1, 0, 1.0], (source, variant)
            for request in ({"variant": variant}, {"region": f"chr1:{position}-{position}"}):
                result = federation.get_result(**request, people={"role": ["case"]})
                assert result["verdict"] == "inconclusive", (source, request)

    for source in write_sources(federation, [federation.write_vcf("A", "A", [format_snv(100), *records])]):
        assert register_source(federation, source, *options).returncode == 0
        repeat_until_hot(federation, check_answers, ["chr1:5-600"])


def test_call_of_a_spanning_deletion_beside_an_uncalled_snv(federation):
    records = [format_line(200, "A G"), format_line(200, "A *", "0/1 ./.")]
    records += [format_line(300, "A G"), format_line(300, "A *", "0/1 0/1")]
    records += [format_line(400, "A G", "0/0 ./."), format_line(400, "A *")]
    check_snv_verdicts(federation, records, dict.fromkeys([200, 300, 400], "inconclusive") | {401: "absent"})


def test_region_of_uncalled_lines_with_a_spanning_deletion_allele(federation):
    records = [format_snv(100, "0/1 0/0"), format_line(200, "CAAA C")]
    records += [format_line(position, "A *") for position in (201, 202, 203)]

    def check_answers():
        for region, expected in {"201-203": "inconclusive", "200-203": "absent", "201-204": "absent"}.items():
            for kind in ("exists", "count", "records"):
                result = federation.get_result(kind=kind, region=f"chr1:{region}")
                assert result["verdict"] == expected, (source, kind, region)

    for source in write_sources(federation, [federation.write_vcf("cohort", "A B", records)]):
        assert register_source(federation, source).returncode == 0
        repeat_until_hot(federation, check_answers, ["chr1:90-110"])
