"""No query isolates a person by their values, and a hidden value never makes a variant absent."""

import itertools
import random

import pytest
from support.federation import format_snv, start_federation

COLUMNS = ["status", "sex", "ancestry"]
SHEET_OPTIONS = ["--samples", "samples.tsv", "--queryable-columns", ",".join(COLUMNS)]


@pytest.fixture
def federation(reused_federation):
    return reused_federation


def list_variants(person_count):
    return [f"chr1:{100 * (index + 1)}:A:G" for index in range(person_count)]


def write_cohort(federation, rows, extra_records=()):
    """Person `index` has `rows[index]`, and alone carries the variant at `100 * (index + 1)`."""
    indexes = range(len(rows))
    records = [
        format_snv(100 * (index + 1), " ".join(["0/0", "0/1"][other == index] for other in indexes))
        for index in indexes
    ]
    lines = [f"P{index} {row}" for index, row in enumerate(rows) if row is not None]
    federation.write_table("samples.tsv", " ".join(["sample", *COLUMNS, "withdrawn"]), *lines)
    return federation.write_vcf("cohort", " ".join(f"P{index}" for index in indexes), [*records, *extra_records])


def select_people(federation, person_count, people):
    """Returns the selected people, and those whom only unknown values keep out."""
    document = federation.run_query(variants=list_variants(person_count), people=people)
    if document.get("error", {}).get("code") == "unknown_value":
        return [frozenset(), frozenset()]
    assert document["state"] == "complete", document
    entries = document["result"]["variants"]
    for entry in entries:
        assert ("unknown_values" in entry.get("verdict_reasons", [])) == (entry["unknown_value_carrier_count"] == 1)
    fields = ("carrier_count", "unknown_value_carrier_count")
    return [frozenset(index for index, entry in enumerate(entries) if entry[field]) for field in fields]


@pytest.mark.parametrize("seed", range(4))
def test_no_selection_group_or_difference_has_fewer_people_than_the_minimum(federation, seed):
    generator, person_count = random.Random(seed), [4, 23, 40, 60][seed]
    values = [["case", "control"], ["f", "m"], ["EUR", "AFR", "EAS"]]
    cells = [
        [generator.choices([*column, ""], [9, 5, 1, 1][: len(column) + 1])[0] for column in values]
        for _ in range(person_count)
    ]
    path = write_cohort(federation, [" ".join(row) if any(row) else None for row in cells])
    federation.add_dataset(path, *SHEET_OPTIONS, "--max-detail", "count")
    sets = {frozenset(range(person_count))}
    for combination in itertools.product(*([None, *column] for column in values)):
        people = {name: [value] for name, value in zip(COLUMNS, combination, strict=True) if value}
        if people:
            selected, undecided = select_people(federation, person_count, people)
            is_match = [
                all(value in (None, cell) for value, cell in zip(combination, row, strict=True)) for row in cells
            ]
            assert selected <= {index for index in range(person_count) if is_match[index]} <= selected | undecided
            sets |= {selected, undecided}
    groups = {}
    for index, entry in enumerate(
        federation.get_result(variants=list_variants(person_count), group_by=COLUMNS)["variants"]
    ):
        (group,) = [group for group in entry["groups"] if group["carrier_count"]]
        groups.setdefault(str(group["values"]), set()).add(index)
    sets |= set(map(frozenset, groups.values()))
    sizes = {len(left - right) for left in sets for right in [*sets, frozenset()]}
    assert not sizes & (set(range(1, 5)) - {person_count})
    assert len(groups) > 1 or person_count < 10


RARE_ROWS = ["case f EUR"] * 5 + ["control m EUR"] * 5 + ["case m AFR"] * 3 + ["case m EAS"] * 2


def test_only_trusted_users_see_rare_values(federation):
    process = federation.add_dataset(write_cohort(federation, RARE_ROWS), *SHEET_OPTIONS, "--trusted-groups", "lab")
    assert "at least 5 share each combination: 5 in ancestry." in process.stderr
    service = federation.service
    tokens = [
        service.administer("POST", "/v1/tokens", {"user": name, "groups": [name]})["token"] for name in ("lab", "other")
    ]
    request = {"kind": "count", "assembly": "GRCh38", "region": "chr1:1401-1500", "people": {"ancestry": ["EAS"]}}
    for _ in range(8):
        for token, expected in zip([*tokens, service.admin_token], [(1, 0), (0, 1), (0, 1)], strict=True):
            result = service.send_request("POST", "/v1/queries?wait=60", request, token).json()["result"]
            assert (result["carrier_count"], result["unknown_value_carrier_count"]) == expected
    assert "generalized_person_counts" not in str(service.send_request("GET", "/v1/datasets").json())

    federation.add_dataset("cohort.vcf.gz", "--min-cohort-size", "1")
    assert select_people(federation, len(RARE_ROWS), {"ancestry": ["EAS"]}) == [{13, 14}, set()]
    federation.add_dataset("cohort.vcf.gz", "--min-cohort-size", "none")
    assert select_people(federation, len(RARE_ROWS), {"ancestry": ["EAS"]}) == [set(), {10, 11, 12, 13, 14}]
    assert "min_cohort_size is 0" in federation.add_dataset("cohort.vcf.gz", "--min-cohort-size=0", check=False).stderr


def test_errors_and_listings_do_not_tell_a_rare_value_from_one_that_nobody_has(federation):
    federation.add_dataset(write_cohort(federation, RARE_ROWS), *SHEET_OPTIONS)
    beacon_path = "/beacon/v2/g_variants?referenceName=1&start=1499&referenceBases=A&alternateBases=G"
    responses = {}
    for value in ("EAS", "SAS"):
        documents = [
            federation.run_query(variant="chr1:1500:A:G", people={"ancestry": values})
            for values in ([value], ["EUR", value])
        ]
        beacon_error = federation.service.send_request("GET", f"{beacon_path}&filters=ancestry={value}").json()["error"]
        responses[value] = str([documents[0]["result"], documents[1]["error"], beacon_error]).replace(value, "")
    assert responses["EAS"] == responses["SAS"] and "unknown_values" in beacon_error["errorMessage"]
    for path in ("/v1/columns", "/v1/datasets", "/beacon/v2/filtering_terms"):
        assert b"EAS" not in federation.service.send_request("GET", path).data


@pytest.mark.parametrize("is_summary", [False, True])
def test_every_kind_of_query_counts_the_carriers_with_unknown_values(federation, is_summary):
    """The ancestry of P10 to P14 is hidden. P14 also carries the variants at 5000 and, with P0, at 6000."""
    other_calls = " ".join(["0/0"] * 13)
    records = [format_snv(5000, f"0/0 {other_calls} 0/1"), format_snv(6000, f"0/1 {other_calls} 0/1")]
    source = [write_cohort(federation, RARE_ROWS, [*records, f"chr1 7000 . AC GT . PASS . GT 0/0 {other_calls} 0/1"])]
    if is_summary:
        federation.run_command(
            "summarize", "--manifest", federation.write_table("files.tsv", *source), "--output", "kinds"
        )
        source = ["--summary", "kinds"]
    federation.add_dataset(*source, *SHEET_OPTIONS)

    def get_answer(people=None, **request):
        result = federation.get_result(people=people or {"ancestry": ["EUR"]}, **request)
        return result.get("verdict_reasons") or result["verdict"], result["unknown_value_carrier_count"]

    for kind in ("exists", "count", "records"):
        assert get_answer(kind=kind, variant="chr1:1500:A:G") == (["unknown_values"], 1)
        assert get_answer(kind=kind, region="chr1:1301-5500") == (["unknown_values"], 2)
        assert get_answer(kind=kind, regions=["chr1:1-100", "chr1:1301-1500", "chr1:4000-5500"]) == ("present", 2)
        assert get_answer(kind=kind, variant="chr1:6000:A:G") == ("present", 1)
        assert get_answer(kind=kind, region="chr1:4000-4100") == ("absent", 0)
        assert get_answer(kind=kind, variant="chr1:7000:A:G") == (["related_variants"], 0)
        assert get_answer({"ancestry": ["EUR"], "sex": ["f"]}, kind=kind, variant="chr1:1500:A:G") == ("absent", 0)
    for positions, combine, expected in [
        ((1400, 1500, 5000), "any", (["unknown_values"], 2)),
        ((1500, 5000, 6000), "all", (["unknown_values"], 1)),
        ((1400, 5000), "all", ("absent", 0)),
        ((100, 5000), "all", ("absent", 0)),
    ]:
        assert get_answer(variants=[f"chr1:{position}:A:G" for position in positions], combine=combine) == expected
    assert get_answer(variant="chr1:1500:A:G", group_by=["sex"]) == (["unknown_values"], 1)


def test_withdrawn_and_removed_people_fill_no_class(federation):
    rows = ["case f EUR"] * 9 + ["case f EAS"] * 5
    write_cohort(federation, rows)
    paths = [federation.write_vcf(f"P{index}", f"P{index}", [format_snv(100 * (index + 1))]) for index in range(14)]
    for file_count, last_row in [(14, "case f EAS"), (14, "case f EAS yes"), (13, "case f EAS no")]:
        write_cohort(federation, [*rows[:-1], last_row])
        federation.write_table("files.tsv", *paths[:file_count])
        federation.run_command("summarize", "--manifest", "files.tsv", "--output", "removals")
        federation.add_dataset("--summary", "removals", *SHEET_OPTIONS)
        groups = federation.get_result(variant="chr1:100:A:G", group_by=["ancestry"])["groups"]
        expected = {"EAS": 5, "EUR": 9} if last_row == "case f EAS" else {None: 5, "EUR": 8}
        assert {group["values"]["ancestry"]: group["sample_count"] for group in groups} == expected


def test_lone_value_that_no_sheet_shows_is_refused_unless_a_carrier_can_have_it(federation):
    path = write_cohort(federation, ["case f EUR"] * 2 + ["control f EUR"] * 10)
    federation.add_dataset(path, *SHEET_OPTIONS)
    for target in ({"variant": "chr1:1200:A:G"}, {"region": "chr1:1100-1200"}):
        request = target | {"people": {"status": ["contrl"]}}
        for selection in ({}, {"datasets": ["lab"]}, {"sites": ["a"]}):
            assert federation.run_query(**request, **selection)["error"]["code"] == "unknown_value"
    for target in ({"variant": "chr1:100:A:G"}, {"region": "chr1:1-200"}):
        result = federation.get_result(**target, people={"status": ["case"]})
        assert result["verdict_reasons"] == ["unknown_values"]
    output = federation.run_command(
        "query", "count", "chr1:100:A:G", "--people=status=case", "--by-site", check=False
    ).stdout
    assert "Nobody selected in" in output and "not covered" not in output.lower()


def query_beside_other_dataset(tmp_path, value):
    """Returns the answer of a dataset of controls, if an unselected one has cases."""
    with start_federation(tmp_path) as federation:
        for dataset_id, status in (("lab", "control"), ("clinic", "case")):
            names = [f"{dataset_id}{index}" for index in range(5)]
            path = federation.write_vcf(dataset_id, " ".join(names), [format_snv(100, " ".join(["0/1"] * 5))])
            sheet = federation.write_table(
                f"{dataset_id}.tsv", "sample status", *(f"{name} {status}" for name in names)
            )
            federation.add_dataset(
                path, "--samples", sheet.name, "--queryable-columns", "status", dataset_id=dataset_id
            )
        return federation.run_query(variant="chr1:100:A:G", people={"status": [value]}, datasets=["lab"])


def test_value_of_only_an_unselected_dataset_is_answered(tmp_path):
    assert query_beside_other_dataset(tmp_path, "case")["result"]["verdict_reasons"] == ["no_genotypes"]


def test_answer_does_not_show_whether_an_unselected_dataset_has_a_value(tmp_path_factory):
    """A refusal of only the mistyped value would disclose a cell of a sheet that the query does not consult."""
    right, mistyped = (query_beside_other_dataset(tmp_path_factory.mktemp(value), value) for value in ("case", "cse"))
    assert right["result"] == mistyped["result"]
    assert mistyped["result"]["verdict"] == "inconclusive"


def list_group_sizes(federation, variant, field="sample_count"):
    groups = federation.get_result(variant=variant, group_by=["status"])["groups"]
    return {group["values"]["status"]: group[field] for group in groups if group[field]}


@pytest.mark.parametrize("is_summary", [False, True])
def test_no_group_has_one_genome_among_panels(federation, is_summary):
    """One case and 15 controls have genomes. Ten cases have panels, with their own but nearly equal targets."""
    rows = ["case "] + ["control "] * 15 + [f"case panel{index}.bed" for index in range(10)]
    lines = []
    for index, (_, targets) in enumerate(row.split(" ") for row in rows):
        if targets:
            federation.write_table(targets, f"chr1 0 {1000 + index}")
        records = [format_snv(500), *([] if targets else [format_snv(5000)])]
        lines.append(f"{federation.write_vcf(f'P{index}', f'P{index}', records)} {targets}")
    federation.write_table("files.tsv", "path targets_path", *lines)
    federation.write_table("samples.tsv", "sample status", *(f"P{i} {row.split()[0]}" for i, row in enumerate(rows)))
    source = ["--manifest", "files.tsv"]
    if is_summary:
        federation.run_command("summarize", *source, "--output", "panel-summary")
        source = ["--summary", "panel-summary"]
    federation.add_dataset(*source, "--samples", "samples.tsv", "--queryable-columns", "status")
    assert list_group_sizes(federation, "chr1:5000:A:G") == {None: 5, "control": 11}
    assert list_group_sizes(federation, "chr1:500:A:G") == {None: 5, "control": 11, "case": 10}
    result = federation.get_result(variant="chr1:5000:A:G", people={"status": ["case"]})
    assert (result["verdict"], result["unknown_value_carrier_count"]) == ("inconclusive", 5)


def test_no_group_has_one_male(federation):
    rows = ["case male"] + ["case female"] * 9 + ["control male"] * 10 + ["control female"] * 10
    names = " ".join(f"P{index}" for index in range(len(rows)))
    calls = " ".join("1/1" if row.endswith(" male") else "0/0" for row in rows)
    path = federation.write_vcf("cohort", names, [format_snv(5_000_000, calls, "chrX")])
    federation.write_table("samples.tsv", "sample status sex", *(f"P{index} {row}" for index, row in enumerate(rows)))
    federation.add_dataset(path, "--samples", "samples.tsv", "--queryable-columns", "status", "--sex-column", "sex")
    assert list_group_sizes(federation, "chrX:5000000:A:G", "hemizygous_count") == {None: 5, "control": 6}
    assert list_group_sizes(federation, "chrX:5000000:A:G") == {None: 5, "case": 9, "control": 16}


@pytest.mark.parametrize(
    ("male_case_count", "expected"), [(1, {None: 5, "control": 6}), (5, {"case": 5, "control": 10})]
)
def test_no_group_has_one_called_male_without_a_sex_column(federation, male_case_count, expected):
    rows = ["case M"] * male_case_count + ["case F"] * 9 + ["control M"] * 10 + ["control F"] * 10
    calls = " ".join("1" if row.endswith("M") else "." for row in rows)
    names = " ".join(f"P{index}" for index in range(len(rows)))
    path = federation.write_vcf("cohort", names, [format_snv(5_000_000, calls, "chrY")])
    federation.write_table("samples.tsv", "sample status Sex", *(f"P{index} {row}" for index, row in enumerate(rows)))
    federation.add_dataset(path, "--samples", "samples.tsv", "--queryable-columns", "status")
    assert list_group_sizes(federation, "chrY:5000000:A:G", "called_sample_count") == expected


def register_patients(federation, is_summary, record_lists, targets=()):
    """Ten cases and ten controls have a file each."""
    lines = [federation.write_vcf(f"P{index}", f"P{index}", records) for index, records in enumerate(record_lists)]
    federation.write_table(
        "files.tsv", "path targets_path", *map(" ".join, itertools.zip_longest(lines, targets, fillvalue=""))
    )
    federation.write_table("samples.tsv", "sample status", *(f"P{i} {['case', 'control'][i // 10]}" for i in range(20)))
    source = ["--manifest", "files.tsv"]
    if is_summary:
        federation.run_command("summarize", *source, "--output", "patient-summary")
        source = ["--summary", "patient-summary"]
    federation.add_dataset(*source, "--samples", "samples.tsv", "--queryable-columns", "status")


@pytest.mark.parametrize("is_summary", [False, True])
@pytest.mark.parametrize("cause", ["contig", "gap", "targets"])
@pytest.mark.parametrize("covered_case_count", [1, 5])
def test_coverage_hides_values_only_if_it_leaves_too_few_of_a_group(tmp_path, is_summary, cause, covered_case_count):
    """All controls and some cases cover the variant, by a record on Y, a shard of chr1, or 2% more targets."""
    is_covered = [not covered_case_count <= index < 10 for index in range(20)]
    variant = "chrY:5000000:A:G" if cause == "contig" else "chr1:100100:A:G"
    if cause == "gap":
        positions = [
            [*range(100, 11_100, 10), *range(*((11_100, 200_000) if flag else (189_000, 200_000)), 10)]
            for flag in is_covered
        ]
        record_lists = [[format_snv(position) for position in own_positions] for own_positions in positions]
    else:
        contig, position = variant.split(":")[:2]
        record_lists = [[format_snv(100), *[format_snv(int(position), "0/1", contig)] * flag] for flag in is_covered]
    with start_federation(tmp_path) as federation:
        federation.write_table("False.bed", "chr1 0 99000")
        federation.write_table("True.bed", "chr1 0 101000")
        register_patients(
            federation, is_summary, record_lists, [f"{flag}.bed" for flag in is_covered if cause == "targets"]
        )
        expected_sizes = {
            1: ({None: 5, "control": 6}, {None: 5, "case": 9, "control": 6}),
            5: ({"case": 5, "control": 10}, {"case": 10, "control": 10}),
        }[covered_case_count]
        assert (list_group_sizes(federation, variant), list_group_sizes(federation, "chr1:100:A:G")) == expected_sizes
