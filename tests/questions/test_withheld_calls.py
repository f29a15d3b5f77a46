"""No count by a sheet's values has the genotype of one or two people, whatever leaves the others without one."""

import itertools
import random
import re

import pytest
from support.federation import format_snv
from support.known_bugs import check_promise

SOURCES = ["files", "file summaries", "dataset summary"]
STATUSES = ["case"] * 5 + ["relative"] * 6 + ["control"] * 9
NAMES = [f"P{index}" for index in range(len(STATUSES))]
GENOTYPES = {None: "./.", 0: "0/0", 1: "0/1", 2: "1/1"}
# More than half of the default `min_cohort_size`.
MIN_GENOTYPED_COUNT = 3
dataset_numbers = itertools.count()


@pytest.fixture
def federation(reused_federation):
    return reused_federation


def register_files(federation, source, paths, *options, targets=(), withdrawn_names=()):
    summaries = [f"{path}.fvs" for path in paths if source == "file summaries"]
    for path in paths[: len(summaries)]:
        federation.run_command("summarize", path)
    lines = map(" ".join, itertools.zip_longest(paths, targets, summaries, fillvalue=""))
    arguments = ["--manifest", federation.write_table("files.tsv", "path targets_path summary_path", *lines).name]
    if source == "dataset summary":
        output = f"summary{next(dataset_numbers)}"
        federation.run_command("summarize", *arguments, "--output", output)
        arguments = ["--summary", output]
    rows = [*map(" ".join, zip(NAMES, STATUSES, strict=True)), *(f"{name} case yes" for name in withdrawn_names)]
    federation.write_table("samples.tsv", "sample status withdrawn", *rows)
    federation.add_dataset(*arguments, "--samples", "samples.tsv", "--queryable-columns", "status", *options)


def write_joint_file(federation, records, names=NAMES):
    return federation.write_vcf(f"joint{next(dataset_numbers)}", " ".join(names), records)


def format_calls(calls_by_index, default="0/0"):
    return " ".join(calls_by_index.get(index, default) for index in range(len(NAMES)))


def get_groups(result, *fields):
    return {group["values"]["status"]: tuple(group[field] for field in fields) for group in result["groups"]}


def check_withheld(result):
    assert (result["verdict"], result["uncounted_datasets"]) == ("inconclusive", ["lab"]), result
    assert "withheld_calls" in result["verdict_reasons"] and not result.get("carrier_count"), result


@pytest.mark.parametrize("source", SOURCES)
def test_no_query_tells_the_only_called_case_from_a_control(federation, source):
    """Of the cases, only P0 is called. He carries the variant at 100, and the first control the one at 200."""
    missing_calls = dict.fromkeys(range(1, 5), "./.")
    records = [
        format_snv(100, format_calls(missing_calls | {0: "0/1"})),
        format_snv(200, format_calls(missing_calls | {11: "0/1"})),
        format_snv(300, format_calls(missing_calls | {19: "0/1"})),
        format_snv(400, format_calls({0: "0/1", 1: "./.", 2: "./."})),
    ]
    register_files(federation, source, [write_joint_file(federation, records)], "--trusted-groups", "lab")
    selections = [{"people": {"status": values}} for values in (["case"], ["control"], ["case", "relative"])]

    def list_results(position):
        variant = f"chr1:{position}:A:G"
        requests = [
            *({"kind": kind, "variant": variant} for kind in ("exists", "count", "records")),
            *({"kind": kind, "region": f"chr1:{position}-{position}"} for kind in ("exists", "count", "records")),
            {"region": f"chr1:{position - 50}-{position + 50}", "filter": {"variant_types": ["SNV"]}},
            {"variant": variant, "calls": "high_quality", "pass_only": True},
            {"variants": [variant, "chr1:400:A:G"], "combine": "all"},
            {"variants": [variant, "chr1:500:A:G"], "combine": "any"},
        ]
        results = [federation.get_result(**request, **people) for request in requests for people in selections]
        return [*results, federation.get_result(variant=variant, group_by=["status"])]

    results = list_results(100)
    assert str(results) == str(list_results(200)).replace("chr1:200:", "chr1:100:")
    for result in results:
        if result["verdict"] == "absent":
            # No control carries the variant at 400.
            assert result["variants"][1]["verdict"] == "absent"
        else:
            check_withheld(result)
    fields = ("carrier_count", "called_sample_count", "missing_sample_count")
    assert get_groups(results[-1], *fields) == {"case": (None, 0, 5), "relative": (0, 6, 0), "control": (None, 6, 3)}

    # These answers isolate nobody, and are exact.
    assert federation.get_result(variant="chr1:100:A:G", people={"status": ["relative"]})["verdict"] == "absent"
    assert federation.get_result(variant="chr1:100:A:G", people={"status": sorted(set(STATUSES))})["carrier_count"] == 1
    for position, expected in [(300, {"case": (0, 1), "control": (1, 9)}), (400, {"case": (1, 3), "control": (0, 9)})]:
        result = federation.get_result(variant=f"chr1:{position}:A:G", group_by=["status"])
        assert get_groups(result, *fields[:2]) == expected | {"relative": (0, 6)}
        assert result["uncounted_datasets"] == []
    token = federation.service.administer("POST", "/v1/tokens", {"user": f"u{len(source)}", "groups": ["lab"]})["token"]
    request = {"kind": "count", "assembly": "GRCh38", "variant": "chr1:100:A:G", **selections[0]}
    document = federation.service.send_request("POST", "/v1/queries?wait=60", request, token).json()
    assert document["result"]["carrier_count"] == 1


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("cause", ["own targets", "unplaced contig"])
def test_only_covered_case_is_withheld(federation, source, cause):
    """P0 and everybody who is no case cover the variant, by 1% more targets or by a record on the 31st contig."""
    contig = "chr1" if cause == "own targets" else "unplaced9"
    number, paths, targets = next(dataset_numbers), [], []
    for index, name in enumerate(NAMES):
        is_covered = not 1 <= index < 5
        records = [format_snv(100, "0/1", f"chr{chromosome}") for chromosome in range(30, 0, -1)]
        if cause == "own targets":
            end = (101_000 if is_covered else 100_000) + index
            targets.append(federation.write_table(f"{name}-{number}.bed", f"chr1 0 {end}").name)
        records += [format_snv(100_400, "0/1", contig)] * is_covered + [format_snv(100_500, "1/1", contig)] * (
            not index
        )
        paths.append(federation.write_vcf(f"{name}-{number}", name, records))
    register_files(federation, source, paths, targets=targets)
    for target in ({"variant": f"{contig}:100500:A:G"}, {"region": f"{contig}:100450-100600"}):
        check_withheld(federation.get_result(**target, people={"status": ["case"]}))
    result = federation.get_result(variant="chr1:100:A:G", group_by=["status"])
    assert get_groups(result, "carrier_count") == {"case": (5,), "relative": (6,), "control": (9,)}


@pytest.mark.parametrize("source", SOURCES)
def test_group_with_a_withheld_call_has_no_zero_beside_a_hit(federation, source):
    """At 100, the only called case is homozygous, and the last control is a carrier. No relative is called at 200."""
    records = [
        format_snv(100, format_calls(dict.fromkeys(range(1, 5), "./.") | {0: "1/1", 19: "0/1"})),
        format_snv(200, format_calls(dict.fromkeys(range(5, 11), "./.") | {19: "0/1"})),
    ]
    register_files(federation, source, [write_joint_file(federation, records)])
    variants = ["chr1:100:A:G", "chr1:200:A:G"]

    def list_groups(result):
        fields = ("carrier_count", "has_withheld_calls")
        return {group["values"]["status"]: tuple(map(group.get, fields)) for group in result["groups"]}

    withheld_groups = {"case": (None, True), "relative": (0, None), "control": (1, True)}
    exact_groups = {"case": (0, None), "relative": (0, None), "control": (1, None)}
    combinations = [{"variants": variants, "combine": combine} for combine in ("any", "all")]
    for target in ({"variant": variants[0]}, {"region": "chr1:1-1000"}, *combinations):
        result = federation.get_result(**target, group_by=["status"])
        assert (result["verdict"], list_groups(result)) == ("present", withheld_groups), target
    assert list_groups(federation.get_result(region="chr1:150-1000", group_by=["status"])) == exact_groups
    entries = federation.get_result(variants=variants, group_by=["status"])["variants"]
    assert list(map(list_groups, entries)) == [withheld_groups, exact_groups]
    assert [entry["homozygous_count"] for entry in entries] == [None, 0]
    groups = get_groups(entries[0], "allele_count", "homozygous_count", "allele_frequency")
    assert groups == {"case": (None, None, None), "relative": (0, 0, 0), "control": (1, None, 1 / 12)}
    report = federation.run_command("query", "count", variants[0], "--group-by", "status").stdout
    assert re.search(r"status=case +withheld", report) and re.search(r"status=control +at least 1", report), report


def test_other_calls_option_isolates_no_donor(federation):
    """Three cases have too few reads for `high_quality`. Each of the first controls carries one variant."""
    records = []
    for carrier in range(11, 14):
        calls = (f"0/{int(index == carrier)}:{8 if 2 <= index < 5 else 30}" for index in range(len(NAMES)))
        records.append(f"chr1 {100 * carrier} . A G . PASS . GT:DP {' '.join(calls)}")
    register_files(federation, "files", [write_joint_file(federation, records)])
    request = {"region": "chr1", "people": {"status": ["control"]}}
    assert federation.get_result(**request)["carrier_count"] == 3
    check_withheld(federation.get_result(**request, calls="high_quality"))


@pytest.mark.parametrize("source", SOURCES)
def test_other_allele_does_not_show_the_variant_line_of_the_only_called_case(federation, source):
    """Of the cases, only P0 has reads. At 100 and 300 he has G, and at 200 and 400 the first control has.

    The last control has C at 300 and 400, so that those variants have a row.
    """
    paths = []
    for index, name in enumerate(NAMES):
        alleles = {0: {100: "G", 300: "G"}, 11: {200: "G", 400: "G"}, 19: {300: "C", 400: "C"}}.get(index, {})
        records, start = [], 1000 if 1 <= index < 5 else 1
        for position, allele in (alleles | {2000: "G"}).items():
            records.append(f"chr1 {start} . A <NON_REF> . . END={position - 1} GT 0/0")
            records.append(f"chr1 {position} . A {allele} . PASS . GT 0/1")
            start = position + 1
        paths.append(federation.write_vcf(f"{name}-{next(dataset_numbers)}", name, records))
    register_files(federation, source, paths)
    fields = ("called_sample_count", "unlisted_sample_count", "missing_sample_count")
    variants = [f"chr1:{position}:A:C" for position in (100, 200, 300, 400, 500)]
    entries = federation.get_result(variants=variants, group_by=["status"])["variants"]
    withheld_groups = {"case": (0, 0, 5), "relative": (6, 0, 0), "control": (6, 0, 3)}
    exact_groups = {"case": (1, 0, 4), "relative": (6, 0, 0), "control": (9, 0, 0)}
    assert [get_groups(entry, *fields) for entry in entries] == [*[withheld_groups] * 4, exact_groups]
    for kind, status in itertools.product(("exists", "count", "records"), ("case", "control")):
        results = [federation.get_result(kind=kind, variant=text, people={"status": [status]}) for text in variants[:2]]
        assert str(results[0]) == str(results[1]).replace("chr1:200:", "chr1:100:")
        check_withheld(results[0])
    check_withheld(federation.get_result(variants=variants[:2], combine="any", people={"status": ["case"]}))
    assert federation.get_result(variant=variants[0], people={"status": ["relative"]})["verdict"] == "absent"


@pytest.mark.parametrize("source", SOURCES)
def test_only_case_with_records_on_y_has_no_visible_status(federation, source):
    """P0 and the controls are males, and the dataset's targets cover Y for everybody."""
    paths = []
    for index, name in enumerate(NAMES):
        is_male = index == 0 or index >= 11
        records = [format_snv(100), format_snv(5_000_100 + index, "1" if is_male else "0/1", "chrX")]
        records += [format_snv(5_000_100 + index, "1", "chrY")] * is_male
        paths.append(federation.write_vcf(f"{name}-{next(dataset_numbers)}", name, records))
    federation.write_table("kit.bed", "chr1 0 1000", "chrX 5000000 5001000", "chrY 5000000 5001000")
    register_files(federation, source, paths, "--targets", "kit.bed")
    for contig in ("chrX", "chrY"):
        result = federation.get_result(kind="records", region=contig, people={"status": ["case"]})
        assert not any(row["hemizygous_count"] for row in result["records"]) and result["verdict"] != "absent", result


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("kind", ["gvcf", "joint", "no quality"])
def test_only_case_with_another_kind_of_file_has_no_visible_status(federation, source, kind):
    """P0 and the controls have that kind. Only P0 carries the variant at 100, and P1 the one at 200."""
    other_names, paths = [NAMES[0], *NAMES[11:]], []
    for name in NAMES:
        positions = [*{"P0": [100], "P1": [200]}.get(name, []), 1000]
        records = [f"chr1 {position} . A G . PASS . GT:AD:DP:GQ 0/1:15,15:30:99" for position in positions]
        header_lines = ['##FORMAT=<ID=GQ,Number=1,Type=Integer,Description="quality">']
        if name in other_names and kind == "gvcf":
            records.insert(-1, "chr1 101 . A <NON_REF> . . END=999 GT 0/0")
        elif name in other_names and kind == "no quality":
            records, header_lines = list(map(format_snv, positions)), []
        elif name in other_names:
            continue
        paths.append(federation.write_vcf(f"{name}-{next(dataset_numbers)}", name, records, header_lines))
    if kind == "joint":
        records = [format_snv(100, "0/1" + " 0/0" * 9), format_snv(200, "0/0 " * 9 + "0/1")]
        paths.append(
            federation.write_vcf(f"joint{next(dataset_numbers)}", " ".join(other_names), records, header_lines)
        )
    register_files(federation, source, paths)
    result = federation.get_result(variant="chr1:100:A:G", people={"status": ["case"]})
    assert (result["verdict"], result["unknown_value_carrier_count"]) == ("inconclusive", 1), result


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("cause", ["females on Y", "own targets", "diploid calls"])
@pytest.mark.parametrize("male_case_count", [1, 3])
def test_only_male_case_is_withheld_without_sexes_in_the_sheet(federation, source, cause, male_case_count):
    """The first cases and the controls are males. Each person has their own variant on X, and one in its PAR1."""
    paths, targets, male_call = [], [], "1/1" if cause == "diploid calls" else "1"
    kit = federation.write_table("kit.bed", "chrX 0 6000000", "chrY 5000000 5001000").name
    for index, name in enumerate(NAMES):
        is_male = index < male_case_count or index >= 11
        records = [format_snv(20_000 + index, "0/1", "chrX")]
        records += [format_snv(5_000_100 + index, male_call if is_male else "0/1", "chrX")]
        records += [format_snv(position, male_call, "chrX") for position in (5_000_200, 5_000_300) if is_male]
        records += [format_snv(5_000_050, "1", "chrY")] * (cause == "females on Y")
        records += [format_snv(5_000_100 + offset, male_call, "chrY") for offset in (index, 100, 200) if is_male]
        paths.append(federation.write_vcf(f"{name}-{next(dataset_numbers)}", name, records))
        targets += [kit] * (cause != "females on Y")
    register_files(federation, source, paths, targets=targets)
    for contig in ("chrX", "chrY"):
        for target in (
            {"variant": f"{contig}:5000100:A:G"},
            {"kind": "records", "region": f"{contig}:5000100-5000100"},
        ):
            result = federation.get_result(**target, people={"status": ["case"]})
            if male_case_count == 1 and (cause, contig) != ("diploid calls", "chrX"):
                check_withheld(result)
            else:
                assert (result["verdict"], result["uncounted_datasets"]) == ("present", []), result
    # The last relative is no donor, and a pseudoautosomal call shows no sex.
    assert federation.get_result(variant="chrX:5000110:A:G", people={"status": ["relative"]})["carrier_count"] == 1
    assert federation.get_result(variant="chrX:20000:A:G", people={"status": ["case"]})["carrier_count"] == 1


@pytest.mark.known_bug("privacy-103", "no exact count hides it; see the journal")
def test_difference_of_two_qualities_is_not_the_only_person_with_low_depth(federation):
    """P4 has too few reads, and carries every third variant. P0 carries every second."""
    records = []
    for number in range(12):
        dosages = {0: number % 2 == 0, 4: number % 3 == 0}
        calls = (f"0/{int(dosages.get(index, 0))}:{8 if index == 4 else 30}" for index in range(len(NAMES)))
        records.append(f"chr1 {100 * number + 100} . A G . PASS . GT:DP {' '.join(calls)}")
    register_files(federation, "files", [write_joint_file(federation, records)])
    request = {"variants": [f"chr1:{100 * number + 100}:A:G" for number in range(12)], "people": {"status": ["case"]}}
    results = [federation.get_result(**request, calls=calls)["variants"] for calls in ("all", "high_quality")]
    differences = [left["allele_count"] - right["allele_count"] for left, right in zip(*results, strict=True)]
    check_promise(differences != [1, 0, 0] * 4, differences)


def test_only_haploid_case_is_withheld_without_any_sexes(federation):
    males = dict.fromkeys([0, *range(11, 17)], "0")
    records = [format_snv(5_000_000, format_calls(males | {0: "1"}), "chrX")]
    # A caller that writes `0/0` for a male without the variant shows no set of males.
    records.append(format_snv(5_001_000, format_calls({0: "1"}), "chrX"))
    register_files(federation, "files", [write_joint_file(federation, records)])
    check_withheld(federation.get_result(variant="chrX:5000000:A:G", people={"status": ["case"]}))
    assert federation.get_result(variant="chrX:5001000:A:G", people={"status": ["case"]})["hemizygous_count"] == 1


def test_sparse_hemizygous_calls_infer_no_males(federation):
    """As in a small panel, one case and four controls each have one haploid call."""
    records = [format_snv(5_000_000 + index, format_calls({index: "1"}), "chrX") for index in (0, 11, 12, 13, 14)]
    register_files(federation, "files", [write_joint_file(federation, records)])
    assert federation.get_result(variant="chrX:5000000:A:G", people={"status": ["case"]})["hemizygous_count"] == 1


def test_withheld_call_keeps_its_related_variants_and_segments_from_being_absent(federation):
    missing_calls = dict.fromkeys(range(1, 5), "./.")
    own_calls, withheld_calls = format_calls({0: "0/1"}), format_calls(missing_calls | {0: "0/1"})
    records = [
        format_snv(100, own_calls),
        format_snv(101, withheld_calls),
        f"chr1 500 . AC GT . PASS . GT {withheld_calls}",
        f"chr1 10000 . A <DEL> . PASS SVTYPE=DEL;END=13000 GT {own_calls}",
        f"chr1 13000 . A <DEL> . PASS SVTYPE=DEL;END=16000 GT {withheld_calls}",
    ]
    register_files(federation, "files", [write_joint_file(federation, records)])
    long_deletions = {"region": "chr1:9000-17000", "filter": {"variant_types": ["DEL"], "min_length": 5000}}
    for target in ({"variant": "chr1:100:AA:GG"}, {"variant": "chr1:500:A:G"}, long_deletions):
        verdicts = [
            federation.get_result(**target, people={"status": [status]})["verdict"] for status in ("case", "relative")
        ]
        assert verdicts == ["inconclusive", "absent"], target


def draw_dosages(generator):
    """Returns, by position and alleles, each person's dosage or `None`. The last person is withdrawn."""
    dosages = {}
    for position in range(1000, 40_000, 300):
        missing_rates = {status: generator.choice([0, 0, 0.1, 0.7, 1]) for status in ("case", "relative", "control")}
        frequency = generator.choice([0.03, 0.3])
        dosages[(position, *generator.choice([("A", "G"), ("A", "G"), ("ACTG", "A")]))] = [
            None if generator.random() < missing_rates[status] else sum(generator.random() < frequency for _ in "ab")
            for status in [*STATUSES, "case"]
        ]
    return dosages


def write_gvcf(federation, name, dosages, person_index):
    """A missing person lacks only the variant's last base."""
    records, start = [], 1
    for (position, reference, alternate), calls in dosages.items():
        if calls[person_index] != 0:
            last_position = position + len(reference) - 1
            end = position - 1 if calls[person_index] else last_position - 1
            records.append(f"chr1 {start} . A <NON_REF> . . END={end} GT 0/0")
            if calls[person_index]:
                records.append(
                    f"chr1 {position} . {reference} {alternate} . PASS . GT {GENOTYPES[calls[person_index]]}"
                )
            start = last_position + 1
    records.append(f"chr1 {start} . A <NON_REF> . . END=50000 GT 0/0")
    return federation.write_vcf(f"{name}-{next(dataset_numbers)}", name, records)


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("layout", ["joint", "gvcf"])
def test_random_missing_calls_isolate_nobody_and_change_no_other_count(federation, source, layout):
    dosages, names = draw_dosages(random.Random(layout)), [*NAMES, "withdrawn"]
    if layout == "joint":
        records = [
            f"chr1 {position} . {reference} {alternate} . PASS . GT {' '.join(map(GENOTYPES.get, calls))}"
            for (position, reference, alternate), calls in dosages.items()
        ]
        paths = [write_joint_file(federation, records, names)]
    else:
        paths = [write_gvcf(federation, name, dosages, index) for index, name in enumerate(names)]
    register_files(federation, source, paths, withdrawn_names=names[-1:])
    variants = [f"chr1:{':'.join(map(str, key))}" for key in dosages]
    entries = federation.get_result(variants=variants, group_by=["status"])["variants"]
    fields = ("allele_count", "called_sample_count", "missing_sample_count")
    rows_by_status, withheld_variant_count = {status: {} for status in STATUSES}, 0
    for (key, calls), entry in zip(dosages.items(), entries, strict=True):
        groups, expected = get_groups(entry, *fields), {}
        unknown_statuses = {status for status in groups if groups[status][0] is None}
        withheld_statuses = {group["values"]["status"] for group in entry["groups"] if group.get("has_withheld_calls")}
        groups = {status: (counts[0] or 0, *counts[1:]) for status, counts in groups.items()}
        for status in rows_by_status:
            own_calls = [call for call, other in zip(calls, STATUSES, strict=False) if other == status]
            called_count = len(own_calls) - own_calls.count(None)
            expected[status] = (sum(filter(None, own_calls)), called_count, len(own_calls) - called_count)
            rows_by_status[status] |= {key[0]: groups[status]} if groups[status][0] else {}
        assert withheld_statuses == {status for status in groups if groups[status] != expected[status]}, key
        assert unknown_statuses == {status for status in withheld_statuses if not groups[status][0]}, key
        is_isolated = {status: 0 < counts[1] < MIN_GENOTYPED_COUNT for status, counts in expected.items()}
        if not entry["uncounted_datasets"]:
            assert groups == expected and not any(groups[status][0] for status in groups if is_isolated[status]), key
            continue
        withheld_variant_count += 1
        assert any(is_isolated.values()) and entry["verdict"] != "absent", key
        assert all(sum(groups[status][1:]) == STATUSES.count(status) for status in groups), key
        assert not any(0 < counts[1] < MIN_GENOTYPED_COUNT for counts in groups.values()), key
        hidden_alleles, hidden_calls = (sum(expected[s][index] - groups[s][index] for s in groups) for index in (0, 1))
        assert hidden_alleles > 0 and hidden_calls >= min(MIN_GENOTYPED_COUNT, len(NAMES) - calls[:-1].count(None)), key
    assert 10 < withheld_variant_count < len(dosages) / 2

    groups = get_groups(federation.get_result(region="chr1", group_by=["status"]), "allele_count")
    for status, expected_rows in rows_by_status.items():
        assert groups[status] == (sum(counts[0] for counts in expected_rows.values()),)
        result = federation.get_result(kind="records", region="chr1", people={"status": [status]}, limit=1000)
        assert {row["position"]: tuple(row[field] for field in fields) for row in result["records"]} == expected_rows
        assert result["uncounted_datasets"] == ["lab"]


def test_stored_dosages_of_a_long_region_do_not_count_withheld_calls(federation):
    """Every variant has only P0 as its carrier and as a called case."""
    calls = format_calls(dict.fromkeys(range(1, 5), "./.") | {0: "0/1"})
    records = [format_snv(position, calls) for position in range(100, 40_000_000, 1000)]
    register_files(federation, "dataset summary", [write_joint_file(federation, records)])
    for kind in ("exists", "count"):
        check_withheld(federation.get_result(kind=kind, region="chr1", people={"status": ["case"]}))
