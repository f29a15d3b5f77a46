"""What a file covers follows from the kind of caller that wrote it, whatever other files its people have."""

import pytest
from support.federation import format_snv, start_federation
from support.sources import register_source, write_sources

DELETION = "chr1 5000 . N <DEL> . . SVTYPE=DEL;END=9000 GT 0/1"
LONG_INDEL = f"chr2 3000 . A{'CGTT' * 13} A . PASS . GT 0/1"


@pytest.fixture
def federation(tmp_path):
    with start_federation(tmp_path) as federation:
        federation.write_table("targets.bed", "chr1 0 100000", "chr2 0 100000", "chrM 0 16569")
        yield federation


def check_counts(federation, names, expected_counts, *options):
    """`expected_counts` has, by variant, the verdict and the numbers of called, missing and unlisted people."""
    keys = ["verdict", "called_sample_count", "missing_sample_count", "unlisted_sample_count"]
    for source in write_sources(federation, names):
        process = register_source(federation, source, *options, targets="targets.bed", whole_genome=False)
        assert process.returncode == 0, process.stderr
        results = {variant: federation.get_result(kind="count", target=variant) for variant in expected_counts}
        counts = {variant: tuple(result[key] for key in keys) for variant, result in results.items()}
        assert counts == expected_counts, source


def write_panels(federation):
    """Writes a file for each of P0 to P2, of whom P0 carries chr1:60000:A:G and chr2:100:A:G."""
    records = [format_snv(100), format_snv(60000), format_snv(100, contig="chr2")]
    return [federation.write_vcf(f"P{index}", f"P{index}", records[: 1 if index else 3]) for index in range(3)]


def test_file_of_only_structural_records_covers_no_declared_small_type(federation):
    names = write_panels(federation) + [federation.write_vcf(f"{name}.cnv", name, [DELETION]) for name in ("P0", "P3")]
    expected = dict.fromkeys(["chr1:600:A:G", "chr2:600:AC:A"], ("absent", 0, 0, 3))
    check_counts(federation, names, expected, "--variant-types", "SNV,INDEL,DEL,DUP")


def test_declared_types_apply_to_structural_files_without_a_structural_call(federation):
    files = {"P0": DELETION, "P1": LINES_OF_OTHER_CALLERS["neutral segment"]}
    files["P2"] = f"chr1 30000 . A{'CGTT' * 5} A . PASS SVTYPE=DEL;END=30020 GT 0/1"
    names = write_panels(federation) + [federation.write_vcf(f"{name}.cnv", name, [files[name]]) for name in files]
    check_counts(federation, names, {"chr1:5000:N:<DEL>": ("present", 1, 0, 2)}, "--variant-types", "SNV,INDEL,DEL,DUP")


def test_shard_with_only_a_long_indel_shows_no_second_caller(federation):
    names = [*write_panels(federation), federation.write_vcf("P3", "P3", [format_snv(100), DELETION])]
    names.append(federation.write_vcf("P3.chr2", "P3", [LONG_INDEL]))
    check_counts(federation, names, {"chr1:5000:N:<DEL>": ("present", 1, 0, 3)}, "--variant-types", "SNV,INDEL,DEL,DUP")


def test_file_with_only_a_long_indel_covers_the_declared_types_of_an_snv_caller(federation):
    names = [*write_panels(federation), federation.write_vcf("P3", "P3", [LONG_INDEL])]
    check_counts(federation, names, {"chr1:60000:A:G": ("present", 1, 0, 3)}, "--variant-types", "SNV,INS,DEL")


@pytest.mark.parametrize("variant_types", ["SNV,INDEL", "SNV,INDEL,DEL,DUP"])
def test_ploidy_file_covers_no_declared_small_type(federation, variant_types):
    names = [*write_panels(federation), federation.write_vcf("P3", "P3", [LINES_OF_OTHER_CALLERS["ploidy"]])]
    expected = dict.fromkeys(["chr1:600:A:G", "chr1:600:AC:A"], ("absent", 0, 0, 3))
    check_counts(federation, names, expected, "--variant-types", variant_types)


def test_declared_types_apply_to_every_small_file_of_one_caller(federation):
    names = [*write_panels(federation), federation.write_vcf("P3", "P3", [format_snv(100), DELETION])]
    expected = {"chr1:600:A:G": ("absent", 0, 0, 4), "chr1:5000:N:<DEL>": ("present", 1, 0, 3)}
    check_counts(federation, names, expected, "--variant-types", "SNV,INDEL,DEL,DUP")


def test_empty_file_of_an_unknown_caller_covers_nothing(federation):
    header = ['##FORMAT=<ID=CN,Number=1,Type=Integer,Description="">']
    names = [*write_panels(federation)[:2], federation.write_vcf("sv", "P5", [DELETION])]
    names.append(federation.write_vcf("empty", "P5", [], header))
    for source in write_sources(federation, names):
        for rows, expected in [(["P0 yes"], "absent"), (["P0 yes", "P1 yes"], "inconclusive")]:
            sheet = federation.write_table(f"samples-{len(rows)}.tsv", "sample withdrawn", *rows).name
            assert register_source(federation, source, "--samples", sheet, targets="targets.bed").returncode == 0
            for target in ("chr1:600:A:G", "chr1:600-700"):
                assert federation.get_result(target=target)["verdict"] == expected, (source, rows, target)
            assert federation.get_result(target="chr1:20000:N:<DUP>")["verdict"] == "absent"


@pytest.mark.parametrize("has_equal_header", [True, False])
def test_person_of_a_gvcf_without_records_is_missing(federation, has_equal_header):
    header = ['##ALT=<ID=NON_REF,Description="">', '##FORMAT=<ID=MIN_DP,Number=1,Type=Integer,Description="">']
    records = ["chr1 400 . A <NON_REF> . . END=600 GT:DP 0/0:0", format_snv(601)]
    names = [federation.write_vcf("P0", "P0", records, header)]
    names.append(federation.write_vcf("P1", "P1", [], header[: 1 + has_equal_header]))
    # With another header, the file is a call set that nothing decides.
    count = int(has_equal_header)
    check_counts(
        federation, names, {"chr1:500:A:G": ("inconclusive", 0, 1 + count, 0), "chr1:601:A:G": ("present", 1, count, 0)}
    )


def test_mitochondrial_gvcf_covers_no_other_contig(federation):
    names, block = write_panels(federation), "chrM 1 . G <NON_REF> . . END=16000 GT:DP 0/0:900"
    names += [federation.write_vcf(f"M{index}", f"P{index}", [block]) for index in range(4)]
    expected = dict.fromkeys(["chr1:60000:A:G", "chr2:100:A:G"], ("present", 1, 0, 2))
    expected |= {"chrM:100:A:G": ("absent", 4, 0, 0), "chrM:16100:A:G": ("inconclusive", 0, 4, 0)}
    check_counts(federation, names, expected)


def test_mitochondrial_gvcf_without_records_covers_no_other_contig(federation):
    header, block = ['##ALT=<ID=NON_REF,Description="">'], "chrM 1 . G <NON_REF> . . END=16000 GT:DP 0/0:900"
    names = write_panels(federation)
    names += [federation.write_vcf(f"M{index}", f"P{index}", [] if index else [block], header) for index in range(3)]
    check_counts(federation, names, {"chr1:60000:A:G": ("present", 1, 0, 2), "chrM:100:A:G": ("absent", 1, 2, 0)})


def test_beacon_copy_number_loss_needs_no_small_coverage(federation):
    federation.add_dataset(federation.write_vcf("cnv", "P0", [DELETION]))
    for parameters, expected in [
        ("start=20000&end=30000", False),
        ("start=20000&end=30000&variantMinLength=50", False),
        ("start=20000,25000&end=24000,30000", False),
        ("start=4000,7000&end=6000,10000", True),
    ]:
        for term in ("EFO:0030067", "EFO:0030069"):
            path = f"/beacon/v2/g_variants?referenceName=1&{parameters}&variantType={term}"
            document = federation.service.send_request("GET", path).json()
            assert document.get("responseSummary") == {"exists": expected}, path


@pytest.mark.parametrize("depth", [None, 0, 30])
def test_filter_that_can_keep_a_small_variant_needs_small_coverage(federation, depth):
    names = [federation.write_vcf("cnv", "P0", [DELETION, "chr1 30000 . N <DEL> . . END=30080 GT 0/0"])]
    if depth is not None:
        names.append(federation.write_vcf("gvcf", "P0", [f"chr1 1 . A <NON_REF> . . END=90000 GT:DP 0/0:{depth}"]))
    small_filters = [{"variant_types": ["INDEL"]}, {"variant_types": ["DEL"], "max_length": 100}, {"min_length": 2}]
    cases = [(conditions, "absent" if depth else "inconclusive") for conditions in small_filters]
    cases += [({"variant_types": ["DEL"], "min_length": 50}, "absent"), ({"variant_types": ["CNV"]}, "absent")]
    cases += [({"variant_types": ["DEL"], "min_end": 50000}, "absent")]
    for source in write_sources(federation, names):
        assert register_source(federation, source).returncode == 0
        for region in ("chr1:450-550", "chr1:29900-30100"):
            for conditions, expected in cases:
                for kind in ("exists", "count", "records"):
                    result = federation.get_result(kind=kind, target=region, filter=conditions)
                    assert result["verdict"] == expected, (source, region, conditions, kind)
        for parameters, is_absent in [
            ("start=449&end=550&variantType=INDEL", bool(depth)),
            ("start=20000,21000&end=25000,26000&variantType=DEL", True),
        ]:
            response = federation.service.send_request("GET", f"/beacon/v2/g_variants?referenceName=1&{parameters}")
            assert response.status == (200 if is_absent else 422), (source, parameters)
            assert not is_absent or response.json()["responseSummary"]["exists"] is False


LINES_OF_OTHER_CALLERS = {
    "trimmed deletion": "chr1 1000 . A . . PASS SVTYPE=DEL;END=50000 GT:GQ 0/0:60",
    "trimmed breakend": "chr1 1000 . A . . PASS SVTYPE=BND GT 0/0",
    "neutral segment": "chr1 1000 . N . . PASS END=50000 GT 0/0",
    "fold change": "chr1 1000 . A . . PASS END=4999;ANT=NRAS FC 1.02",
    "ploidy": "chr1 1 . N . 31 PASS END=248956422 DC:NDC 30.6:0.99",
    "repeat": "chr1 1000 . cagcag . . . END=1005;RU=cag GT:DP 0/0:30",
}


@pytest.mark.parametrize("case", LINES_OF_OTHER_CALLERS)
def test_line_without_alt_of_another_caller_covers_no_small_variant(federation, case):
    records = [LINES_OF_OTHER_CALLERS[case], "chr1 70000 . N <DUP> . PASS SVTYPE=DUP;END=80000 GT 0/1"]
    names = write_panels(federation)
    for person, record_count in [("P1", 1), ("P2", 2), ("P3", 1), ("P4", 2)]:
        names.append(federation.write_vcf(f"{person}.other", person, records[:record_count]))
    check_counts(federation, names, {"chr1:2000:A:G": ("absent", 0, 0, 3), "chr1:60000:A:G": ("present", 1, 0, 2)})


def test_trimmed_deletion_shows_a_structural_caller_and_no_gvcf(federation):
    trimmed = LINES_OF_OTHER_CALLERS["trimmed deletion"]
    files = {"P0": [DELETION], "P1": [trimmed], "P2": [format_snv(100), trimmed]}
    names = [federation.write_vcf(person, person, records) for person, records in files.items()]
    check_counts(federation, names, {"chr1:5000:N:<DEL>": ("present", 1, 0, 2), "chr1:60000:A:G": ("absent", 0, 0, 1)})


@pytest.mark.parametrize("fields", ["A . . PASS SVTYPE=DEL;", "N . . PASS "])
def test_person_of_an_uncalled_segment_is_missing(federation, fields):
    files = {"P0": DELETION, "P1": f"chr1 5000 . {fields}END=9000 GT ./.", "P2": f"chr1 5000 . {fields}END=9000 GT 0/0"}
    uncalled = f"chr1 20000 . {fields}END=29000 GT ./."
    names = [federation.write_vcf(f"{person}.cnv", person, [line, uncalled]) for person, line in files.items()]
    expected = {"chr1:5000:N:<DEL>": ("present", 2, 1, 0), "chr1:20000:N:<DEL>": ("inconclusive", 0, 3, 0)}
    check_counts(federation, names + write_panels(federation), expected | {"chr1:60000:A:G": ("present", 1, 0, 2)})


def test_person_of_a_short_uncalled_segment_beside_snvs_is_missing(federation):
    records = [format_snv(100), "chr1 5000 . A . . PASS SVTYPE=DEL;END=5300 GT ./."]
    expected = {"chr1:5000:A:<DEL>": ("inconclusive", 0, 1, 0), "chr1:600:A:G": ("absent", 0, 0, 1)}
    names = [federation.write_vcf("P0", "P0", [*records, "chr1 70000 . N <DUP> . . END=80000 GT 0/1"])]
    check_counts(federation, names, expected)


@pytest.mark.parametrize("parameters", ["start=0&end=9000&variantMinLength=10", "start=4990,5010&end=5010,5030"])
def test_beacon_copy_number_loss_finds_a_short_deletion_on_request(federation, parameters):
    federation.add_dataset(federation.write_vcf("P0", "P0", [f"chr1 5000 . A{'C' * 20} A . . . GT 0/1"]))
    path = f"/beacon/v2/g_variants?referenceName=1&{parameters}&variantType=EFO:0030067"
    assert federation.service.send_request("GET", path).json().get("responseSummary") == {"exists": True}


def test_beacon_loss_with_a_short_minimum_needs_small_coverage(federation):
    federation.add_dataset(federation.write_vcf("cnv", "P0", [DELETION]))
    path = "/beacon/v2/g_variants?referenceName=1&start=20000&end=30000&variantMinLength=1&variantType=EFO:0030067"
    assert federation.service.send_request("GET", path).status == 422


def test_short_uncalled_segment_gives_a_gvcf_no_structural_coverage(federation):
    records = ["chr1 1 . A <NON_REF> . . END=90000 GT:DP 0/0:30", "chr1 5000 . A . . PASS SVTYPE=DEL;END=5300 GT ./."]
    expected = {"chr1:40000:A:<DUP>": ("inconclusive", 0, 0, 0), "chr1:600:A:G": ("absent", 1, 0, 0)}
    check_counts(federation, [federation.write_vcf("P0", "P0", records)], expected)


def test_block_is_a_structural_call_only_if_its_own_call_set_covers_the_type(federation):
    block = "chr1 {} . A <NON_REF> . . END={} GT 0/0".format
    files = [
        ("P0", "with-deletions", [block(1, 4999), DELETION]),
        ("P1", "with-deletions", [block(1, 4999)]),
        ("P1", "small", [block(1, 90000)]),
    ]
    rows = [
        f"{federation.write_vcf(f'{person}.{call_set}', person, records)} {call_set}"
        for person, call_set, records in files
    ]
    federation.write_table("manifest.tsv", "path call_set", *rows)
    federation.add_dataset("--manifest", "manifest.tsv")
    result = federation.get_result(kind="count", variant="chr1:50000:N:<DEL>")
    assert (result["verdict"], result["called_sample_count"], result["missing_sample_count"]) == ("inconclusive", 0, 2)
    assert federation.get_result(kind="count", variant="chr1:50000:A:G")["called_sample_count"] == 1
