"""Declared columns: categories, numbers and terms, through every client."""

import csv
import json

import fedvar
import pytest
import urllib3
from support.cluster import start_cluster
from support.federation import Federation, format_snv, start_federation

ONTOLOGY = """format-version: 1.2
ontology: hp

[Term]
id: HP:0000001
name: All

[Term]
id: HP:0001250
name: Seizure
alt_id: HP:0002125
alt_id: HP:0002279
def: "A \\"fit\\"." [HPO:example]
is_a: HP:0000001 ! All

[Term]
id: HP:0007359
name: Focal-onset seizure
is_a: HP:0001250 ! Seizure

[Term]
id: HP:0002197
name: Generalized-onset seizure
is_a: HP:0001250 {source="example"} ! Seizure

[Term]
id: HP:0002266
name: obsolete Focal seizure
is_obsolete: true
replaced_by: HP:0007359

[Term]
id: HP:0002125
name: obsolete Fit
is_obsolete: true

[Term]
id: HP:0002391
name: obsolete Attack
is_obsolete: true
consider: HP:0001250

[Term]
id: HP:0001251
name: Ataxia
is_a: HP:0000001

[Typedef]
id: part_of
name: part of
"""
SEIZURE, FOCAL, GENERALIZED, ATAXIA = "HP:0001250", "HP:0007359", "HP:0002197", "HP:0001251"
ROWS = [
    f"AFFECTED 51 {FOCAL};{ATAXIA} G40.1",
    "affected 54 HP:0002266 G401|I21",
    f"Affected 52 {GENERALIZED} g40.3",
    "affected 50 HP:0002279 G41",
    f"unaffected 70.5 {ATAXIA} I21.0",
    " NA  ",
]
COLUMNS = ["status", "age", "hpo", "icd"]


def register_rows(federation, rows, *options, columns=COLUMNS, check=True):
    """Person `index` alone carries the variant at `100 * (index + 1)`."""
    paths = [
        federation.write_vcf(f"P{index}", f"P{index}", [format_snv(100 * (index + 1))]) for index in range(len(rows))
    ]
    federation.write_table(
        "samples.tsv", " ".join(["sample", *columns]), *(f"P{index} {row}" for index, row in enumerate(rows))
    )
    options = ["--samples", "samples.tsv", "--queryable-columns", ",".join(columns), "--replace", *options]
    return federation.add_dataset(*paths, *options, check=check)


def declare_columns(federation):
    (federation.directory / "hp.obo").write_text(ONTOLOGY)
    for arguments in (
        ["status", "--type", "category", "--values", "affected,unaffected"],
        ["age", "--type", "number"],
        ["hpo", "--type", "terms", "--ontology-url", (federation.directory / "hp.obo").as_uri()],
        ["icd", "--type", "terms", "--hierarchy", "prefix"],
    ):
        federation.run_command("column", "add", *arguments)


@pytest.fixture(scope="module")
def declared(tmp_path_factory):
    with start_federation(tmp_path_factory.mktemp("columns")) as federation:
        declare_columns(federation)
        register_rows(federation, ROWS, "--min-cohort-size=1")
        yield federation


def list_carriers(federation, people):
    records = federation.get_result(kind="records", region="chr1:1-5000", people=people)["records"]
    return [record["position"] // 100 - 1 for record in records]


def count_groups(federation, column):
    groups = federation.get_result(region="chr1:1-9000", group_by=[column])["groups"]
    return {group["values"][column]: group["carrier_count"] for group in groups}


@pytest.mark.parametrize(
    ("people", "expected"),
    [
        ({"status": ["Unaffected"]}, [4]),
        ({"age": {"min": 52, "max": 70.5}}, [1, 2, 4]),
        ({"age": {"max": 50}}, [3]),
        ({"age": ["50", "70.5"]}, [3, 4]),
        ({"age": {"none": ["51"], "max": 52}}, [2, 3]),
        ({"hpo": ["HP:0002125"]}, [0, 1, 2, 3]),
        ({"hpo": [SEIZURE]}, [0, 1, 2, 3]),
        ({"hpo": ["HP:0002266"]}, [0, 1]),
        ({"hpo": {"all": ["HP:0002279", ATAXIA]}}, [0]),
        ({"hpo": {"any": [SEIZURE], "none": [FOCAL]}}, [2, 3]),
        ({"hpo": {"none": [SEIZURE]}}, [4]),
        ({"icd": ["G4.0"]}, [0, 1, 2]),
        ({"icd": ["I21"], "status": ["affected"]}, [1]),
    ],
)
def test_condition_selects_its_people(declared, people, expected):
    assert list_carriers(declared, people) == expected
    assert declared.get_result(region="chr1:1-5000", people=people)["unknown_value_carrier_count"] == 1


@pytest.mark.parametrize("is_declared", [False, True])
def test_carrier_with_a_missing_value_or_an_obsolete_term_is_not_absent(federation, is_declared):
    declare_columns(federation)
    if not is_declared:
        federation.run_command("column", "remove", "status")
    rows = ["NA NULL HP:0002391 None", f"affected 50 {SEIZURE} G40", "unaffected 60 HP:0002125 N18"]
    register_rows(federation, rows, "--min-cohort-size=1")
    for people in ({"status": ["affected"]}, {"age": {"min": 1}}, {"hpo": [SEIZURE]}, {"icd": ["N"]}):
        assert federation.get_result(variant="chr1:100:A:G", people=people)["verdict_reasons"] == ["unknown_values"]
    assert list_carriers(federation, {"hpo": [SEIZURE]}) == [1, 2]


def test_carrier_with_another_letter_case_in_an_undeclared_column_is_not_absent(federation):
    declare_columns(federation)
    federation.run_command("column", "remove", "status")
    rows = [f"{status} 50 {SEIZURE} G40" for status in ("Affected", "affected", "unaffected")]
    register_rows(federation, rows, "--min-cohort-size=1")
    for status, expected in [(["affected"], ["unknown_values"]), (["unaffected"], [])]:
        result = federation.get_result(variant="chr1:100:A:G", people={"status": status})
        assert result.get("verdict_reasons", []) == expected
    assert list_carriers(federation, {"status": ["affected"]}) == [1]
    assert list_carriers(federation, {"status": ["Affected", "affected"]}) == [0, 1]


def test_groups_have_the_declared_spelling(declared):
    assert count_groups(declared, "status") == {"affected": 4, "unaffected": 1, None: 1}
    assert count_groups(declared, "hpo") == dict.fromkeys(
        [f"{ATAXIA};{FOCAL}", FOCAL, GENERALIZED, SEIZURE, ATAXIA, None], 1
    )


@pytest.mark.parametrize(
    ("people", "expected"),
    [
        ({"status": ["afected"]}, "unknown_value"),
        ({"hpo": ["HP:9999999"]}, "unknown_value"),
        ({"age": ["fifty"]}, "use min and max"),
        ({"hpo": ["HP:0002391"]}, f"obsolete; consider {SEIZURE}"),
        ({"age": {"min": 2, "max": 1}}, "min is above max"),
        ({"status": {"min": 1}}, "declared as number"),
        ({"age": {"minimum": 1}}, "minimum"),
        ({"hpo": {}}, "each with a bound"),
    ],
)
def test_invalid_condition_is_refused_with_its_cause(declared, people, expected):
    document = declared.run_query(region="chr1:1-5000", people=people)
    assert "id" not in document and expected in str(document["error"])


def test_command_line_and_python_list_and_use_the_columns(declared):
    options = [
        "--people",
        "age>=51",
        "--people",
        "age<=60",
        "--people",
        f"hpo={SEIZURE}",
        "--people",
        f"hpo!={GENERALIZED}",
    ]
    options += ["--people", json.dumps({"icd": {"all": ["G40", "I21"]}})]
    output = declared.run_command("query", "count", "chr1:1-5000", *options).stdout
    lines = {" ".join(line.split()) for line in output.splitlines()}
    assert {"Carriers 1", "Carriers with unknown values 1"} <= lines
    output = declared.run_command("query", "count", "chr1:1-5000", *options, "--group-by=status", "--format=tsv").stdout
    rows = csv.DictReader((line for line in output.splitlines() if not line.startswith("#")), delimiter="\t")
    assert [row["unknown_value_carrier_count"].isdigit() for row in rows] == [True, False]
    assert "affected, unaffected" in declared.run_command("column", "list").stdout
    assert FOCAL in declared.run_command("column", "terms", "hpo", "focal").stdout
    with fedvar.Client(declared.service.urls, declared.service.token) as client:
        columns = {column["name"]: column for column in client.list_columns()}
        assert columns["status"]["values"] == ["affected", "unaffected"] and "ontology_url" not in columns["hpo"]
        assert client.search_terms("hpo", "seiz")[0] == {"id": SEIZURE, "label": "Seizure"}
        result = client.count("chr1:1-5000", assembly="GRCh38", people={"age": {"min": 54}})
        assert (result.carrier_count, result.unknown_value_carrier_count) == (2, 1)


def test_beacon_lists_and_uses_the_columns(declared):
    service = declared.service
    terms = urllib3.request("GET", f"{service.url}/beacon/v2/filtering_terms").json()["response"]["filteringTerms"]
    terms = {term["id"]: term for term in terms}
    assert terms["status"]["values"] == ["affected", "unaffected"] and terms[SEIZURE]["label"] == "Seizure"
    page = urllib3.request("GET", f"{service.url}/beacon/v2/filtering_terms?limit=2&skip=1").json()
    assert [term["id"] for term in page["response"]["filteringTerms"]] == ["icd", "status"]
    path = "/beacon/v2/g_variants?referenceName=1&start=0&end=500&requestedGranularity=count&filters="
    for filters, expected in [
        (SEIZURE, 4),
        (f"{SEIZURE},{ATAXIA}", 1),
        ("age:>=52,age<=60", 2),
        ("age=50", 1),
        ("icd=I21", 2),
    ]:
        assert service.send_request("GET", path + filters).json()["info"]["carrierCount"] == expected, filters
    query = {"requestParameters": {"referenceName": "1", "start": [0], "end": [500]}, "requestedGranularity": "count"}
    filters = [{"id": SEIZURE}, {"id": "age", "operator": ">=", "value": "52"}]
    document = service.send_request("POST", "/beacon/v2/g_variants", {"query": query | {"filters": filters}}).json()
    assert document["info"]["carrierCount"] == 2
    for unsupported in ({"id": SEIZURE, "includeDescendantTerms": False}, {"id": "age", "operator": ">", "value": "5"}):
        response = service.send_request("POST", "/beacon/v2/g_variants", {"query": query | {"filters": [unsupported]}})
        assert response.status == 400


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        ({"type": "category"}, "takes values"),
        ({"type": "category", "values": ["a", "A"]}, "listed twice"),
        ({"type": "category", "values": ["a;b"]}, "no ; or |"),
        ({"type": "category", "values": list(map(str, range(65)))}, "64"),
        ({"type": "terms"}, "ontology_url"),
        ({"type": "terms", "ontology_url": "samples.tsv"}, "not an OBO file"),
    ],
)
def test_invalid_declaration_is_refused(declared, body, expected):
    service = declared.service
    body = body | {name: (declared.directory / body[name]).as_uri() for name in body if name == "ontology_url"}
    assert (
        expected in service.send_request("PUT", "/v1/columns/new", body, service.admin_token).json()["error"]["message"]
    )
    assert service.send_request("PUT", "/v1/columns/new", {"type": "number"}).status == 403


def test_declaration_applies_to_a_registered_sheet_and_refuses_the_next_invalid_one(federation):
    federation.service.administer("PATCH", "/v1/sites/a", {"cache_ttl_s": 600})
    rows = [f"maybe 5 {FOCAL} G40", f"Affected 6 {ATAXIA} G41"]
    register_rows(federation, rows, "--min-cohort-size=1")
    assert count_groups(federation, "status") == {"maybe": 1, "Affected": 1}
    assert federation.run_query(region="chr1:1-5000", people={"hpo": [SEIZURE]})["error"]["code"] == "missing_ontology"
    declare_columns(federation)
    assert count_groups(federation, "status") == {None: 1, "affected": 1}
    assert list_carriers(federation, {"hpo": [SEIZURE]}) == [0]
    message = register_rows(federation, rows, check=False).stderr
    assert 'line 2, a value of the column "status"' in message and "maybe" not in message
    federation.run_command("column", "remove", "status")
    assert count_groups(federation, "status") == {"maybe": 1, "Affected": 1}


def test_rare_terms_and_numbers_are_generalized(federation):
    declare_columns(federation)
    register_rows(federation, [FOCAL] * 3 + [GENERALIZED] * 2 + [ATAXIA] * 5, columns=["hpo"])
    assert count_groups(federation, "hpo") == {SEIZURE: 5, ATAXIA: 5}
    for term, expected in [(SEIZURE, "present"), (FOCAL, "inconclusive"), (ATAXIA, "absent")]:
        assert federation.get_result(variant="chr1:100:A:G", people={"hpo": [term]})["verdict"] == expected
    register_rows(federation, list(map(str, range(70))), columns=["age"])
    assert count_groups(federation, "age") == {f"{age} to {age + 4}": 5 for age in range(0, 70, 5)}
    result = federation.get_result(region="chr1:1-9000", people={"age": {"min": 52, "max": 64}})
    assert (result["carrier_count"], result["unknown_value_carrier_count"]) == (10, 5)


def test_backup_has_the_declarations(declared, tmp_path):
    declared.run_command("admin", "backup", tmp_path / "backup", "--catalog-only")
    with start_cluster(tmp_path / "cluster", "--coordinators", 1) as service:
        restored = Federation(declared.directory, service)
        restored.run_command("admin", "restore", tmp_path / "backup")
        restored.run_command("admin", "confirm-recovery", "--keep-tokens")
        assert service.administer("GET", "/v1/columns", None) == declared.service.administer("GET", "/v1/columns", None)
        assert list_carriers(restored, {"hpo": [FOCAL]}) == [0, 1]
