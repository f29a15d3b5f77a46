"""One table of questions gets the API's verdict and carriers through every client."""

import json
import re
from urllib.parse import urlencode

import fedvar
import pandas
import pytest
from playwright.sync_api import expect
from support.beacon import query_variants
from support.federation import format_snv, start_federation
from support.sample_data import ANNOTATION, SEQUENCE, write_reference

pytestmark = [pytest.mark.xdist_group("client_agreement"), pytest.mark.filterwarnings("ignore:these datasets")]

CARRIED, OTHER, MISS = "chr17:101:A:G", "chr17:905:A:G", "chr17:101:A:C"
FILTERED, UNCALLED, UNCOUNTED = "chr17:1101:A:G", "chr17:1501:A:G", "chr17:1901:A:G"
# Only a dataset on GRCh37 has it.
LIFTED = "chr17:1301:A:G"
# The verdict, the carriers and the request's fields. Each excludes the paused site, unless it names `sites`.
CASES = {
    "variant": ("present", 3, {"target": CARRIED}),
    "miss": ("absent", 0, {"target": MISS}),
    "uncalled": ("inconclusive", None, {"target": UNCALLED, "datasets": ["lab"]}),
    "uncounted": ("present", None, {"target": UNCOUNTED}),
    "partial_hit": ("present", 3, {"target": CARRIED, "sites": ["a", "b"]}),
    "partial_miss": ("inconclusive", None, {"target": MISS, "sites": ["a", "b"]}),
    "pass_only": ("inconclusive", None, {"target": FILTERED, "pass_only": True}),
    "calls": ("present", 2, {"target": CARRIED, "calls": "high_quality"}),
    "datasets": ("absent", 0, {"target": UNCOUNTED, "datasets": ["lab"]}),
    "people": ("present", 2, {"target": CARRIED, "people": {"status": ["case"]}}),
    "other_people": ("absent", 0, {"target": OTHER, "people": {"status": ["case"]}}),
    "group_by": ("present", 3, {"target": CARRIED, "group_by": ["status"]}),
    "region": ("present", 4, {"target": "chr17:1-1000"}),
    "min_dosage": ("present", 1, {"target": "ABC1", "min_dosage": 2}),
    "unmet_min_dosage": ("absent", 0, {"target": "chr17:900-910", "min_dosage": 2}),
    "filter": ("absent", 0, {"target": "ABC1", "filter": {"variant_types": ["DEL"]}}),
    "feature": ("present", 4, {"target": "ABC1", "feature": "cds", "padding": 0}),
    "padding": ("present", 5, {"target": "ABC1", "feature": "exon", "padding": 200}),
    "transcript": ("present", 3, {"target": "ABC1:c.7A>G", "transcript": "NM_000001.2"}),
    "any": ("present", 4, {"variants": [CARRIED, OTHER], "combine": "any"}),
    "regions": ("present", 4, {"regions": ["chr17:101-101", "chr17:905-905"]}),
    "consequences": ("absent", 0, {"target": "ABC1", "filter": {"consequences": ["stop_gained"]}}),
    "protein_change": ("present", 3, {"target": "ABC1", "filter": {"protein_change": "p.Thr3Ala"}}),
    "frequency": ("present", 1, {"target": "chr17:1-1000", "filter": {"max_carrier_frequency": 0.3}}),
    "length": ("absent", 0, {"target": "ABC1", "filter": {"min_length": 2, "max_length": 10}}),
    "position": ("present", 1, {"target": "ABC1", "filter": {"min_position": 900, "max_position": 910}}),
    "end": ("present", 3, {"target": "ABC1", "filter": {"min_end": 100, "max_end": 110}}),
    "alleles": ("absent", 0, {"target": "ABC1", "filter": {"ref": "A", "alt": "Y"}}),
    "overlap": ("present", 1, {"target": "chr17:905-905", "filter": {"min_reciprocal_overlap": 0.5}}),
    "lifted": ("present", 1, {"target": LIFTED}),
    "all": ("absent", 0, {"variants": [CARRIED, OTHER], "combine": "all"}),
}
# The other spellings of `target`, and the options that change neither a verdict nor a count.
NEUTRAL_FIELDS = {
    "kind",
    "assembly",
    "variant",
    "region",
    "gene",
    "limit",
    "timeout_s",
    "wait_for_sites",
    "site_detail",
}
NEUTRAL_FIELDS |= {"include_consequences", "include_datasets", "dataset_limit", "skipped_sites"}
SCOPE_FIELDS = {"target", "sites", "exclude_sites", "datasets"}


def parametrize_cases(is_selected=lambda _: True):
    cases = [
        pytest.param((verdict, count), ({} if "sites" in fields else {"exclude_sites": ["b"]}) | fields, id=name)
        for name, (verdict, count, fields) in CASES.items()
        if is_selected(fields)
    ]
    return pytest.mark.parametrize(("expected", "fields"), cases)


def is_plain_variant(fields, allowed_fields):
    return fields.get("target", "").count(":") == 3 and set(fields) <= allowed_fields


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    directory = tmp_path_factory.mktemp("agreement")
    with start_federation(directory) as federation, federation.start_site("b"):
        (directory / "genes.gff3").write_text(ANNOTATION)
        reference_url = write_reference(directory / "reference.fa", "chr17", SEQUENCE[:511] + "A" * 1500)
        assembly = {"reference_url": reference_url, "annotation_url": (directory / "genes.gff3").as_uri()}
        federation.service.register_resource("assemblies/GRCh37", {"reference_url": reference_url})
        (directory / "lift.chain").write_text("chain 1 17 2011 + 1250 1350 17 2011 + 1260 1360 1\n100\n")
        assembly["chain_urls"] = {"GRCh37": (directory / "lift.chain").as_uri()}
        federation.service.register_resource("assemblies/GRCh38", assembly)
        records = [
            "chr17 101 . A G . PASS . GT:GQ 1/1:99 0/1:5 0/1:99 0/0:99 0/0:99",
            format_snv(905, "0/0 0/0 0/0 0/1 0/0", "chr17"),
            "chr17 1101 . A G . q10 . GT 0/0 0/0 0/0 0/0 0/1",
            format_snv(1501, "./. ./. ./. ./. ./.", "chr17"),
        ]
        people = ["A case 1", "B case 2", "C control 3", "D control 1", "E control 1"]
        federation.service.administer("PUT", "/v1/columns/stage", {"type": "number"})
        federation.write_table("people.tsv", "sample status stage", *people)
        options = ["--samples=people.tsv", "--queryable-columns=status,stage", "--min-cohort-size=1"]
        options.append("--assembly=GRCh38")
        federation.add_dataset(federation.write_vcf("lab", "A B C D E", records), *options)
        hidden = federation.write_vcf("hidden", "H", [format_snv(1901, "1/1", "chr17")])
        federation.add_dataset(hidden, "--max-detail=exists", "--assembly=GRCh38", dataset_id="hidden")
        late = federation.write_vcf("late", "L", [format_snv(101, "0/1", "chr17")])
        federation.add_dataset(late, "--assembly=GRCh38", dataset_id="late", site_id="b")
        earlier = federation.write_vcf("earlier", "O", [format_snv(1311, "0/1", "chr17")])
        federation.add_dataset(earlier, "--assembly=GRCh37", dataset_id="earlier")
        federation.run_command("admin", "site", "pause", "b")
        yield federation


def select_answer(result):
    """No client shows the carriers of an inconclusive answer."""
    return result["verdict"], None if result["verdict"] == "inconclusive" else result.get("carrier_count")


def format_options(fields):
    options = []
    for name, value in fields.items():
        text = ",".join(value) if isinstance(value, list) else json.dumps(value) if isinstance(value, dict) else value
        option = "--" + name.replace("_", "-")
        options += {"target": [value], "variants": value}.get(name, [option] if value is True else [option, text])
    return options


def test_cases_have_every_option(federation):
    schemas = federation.service.send_request("GET", "/openapi.json").json()["components"]["schemas"]
    requests = [fields for _, _, fields in CASES.values()]
    assert set(schemas["QueryRequest"]["properties"]) == NEUTRAL_FIELDS.union(["exclude_sites"], *requests)
    assert set(schemas["RowFilter"]["properties"]) == {name for fields in requests for name in fields.get("filter", {})}


@parametrize_cases()
def test_api_and_python(federation, expected, fields):
    assert select_answer(federation.run_query(**fields)["result"]) == expected
    client = fedvar.Client(federation.service.url, federation.service.token)
    result = client.count(assembly="GRCh38", allow_partial=True, **fields)
    assert select_answer({"verdict": result.verdict, "carrier_count": result.carrier_count}) == expected


@parametrize_cases()
def test_command_line(federation, expected, fields):
    if "regions" in fields:
        lines = [
            f"{contig} {int(start) - 1} {end}"
            for contig, start, end in (re.split("[:-]", r) for r in fields["regions"])
        ]
        fields = {name: fields[name] for name in fields if name != "regions"}
        fields["regions_file"] = federation.write_table("regions.bed", *lines)
    process = federation.run_command("query", "count", "--assembly=GRCh38", *format_options(fields), check=False)
    lines = dict(re.findall(r"^(Answer|Carriers)  +(\w+)", process.stdout, re.MULTILINE))
    carriers = lines.get("Carriers", "unknown")
    assert (lines["Answer"], None if carriers == "unknown" else int(carriers)) == expected
    assert process.returncode == (3 if "sites" in fields else 4 if expected[0] == "inconclusive" else 0)


@parametrize_cases()
def test_page(federation, browser, expected, fields):
    service = federation.service
    with browser.new_page() as page:
        route = urlencode({"query": federation.run_query(**fields)["id"], "token": service.token})
        page.goto(f"{service.url}/#{route}")
        expect(page.locator("#earlier-answer")).to_be_visible()
        page.get_by_label("Answer", exact=True).select_option("records")
        page.get_by_role("button", name="Search", exact=True).click()
        expect(page.locator("#earlier-answer")).to_have_count(0)
        expect(page.locator("#records").get_by_text("Reading the sites")).to_have_count(0)
        expect(page.locator("#verdict h2 .state")).to_have_text(expected[0].capitalize())
        finding = {0: "No carrier among", None: "^(?![0-9]|No carrier among)"}.get(
            expected[1], f"^{expected[1]} carrier"
        )
        expect(page.locator(".finding")).to_contain_text(re.compile(finding))


@parametrize_cases(lambda fields: is_plain_variant(fields, SCOPE_FIELDS | {"pass_only", "calls"}))
def test_annotation(federation, expected, fields):
    options = {name: value for name, value in fields.items() if name != "target"}
    contig, position, reference, alternate = fields["target"].split(":")
    frame = pandas.DataFrame([{"chr": contig, "pos": int(position), "ref": reference, "alt": alternate}])
    client = fedvar.Client(federation.service.url, federation.service.token)
    (row,) = client.annotate(frame, assembly="GRCh38", allow_partial=True, **options).to_dict("records")
    assert (row["fedvar_verdict"], row["fedvar_carriers"]) == expected
    source = federation.write_vcf("patient", "", [f"{contig} {position} . {reference} {alternate} . . ."])
    federation.run_command(
        "annotate", source, "-o", "annotated.vcf", "--assembly=GRCh38", *format_options(options), check=False
    )
    carriers = "." if expected[1] is None else expected[1]
    text = (federation.directory / "annotated.vcf").read_text()
    assert f"FEDVAR_VERDICT={expected[0]};FEDVAR_CARRIERS={carriers};" in text


@parametrize_cases(lambda fields: is_plain_variant(fields, SCOPE_FIELDS))
def test_beacon(federation, expected, fields):
    _, position, reference, alternate = fields["target"].split(":")
    parameters = {"start": int(position) - 1, "referenceBases": reference, "alternateBases": alternate}
    datasets = fields.get("datasets", ["lab", "hidden", "earlier", *["late"] * ("sites" in fields)])
    document = query_variants(
        federation.service, requestedGranularity="count", datasets=",".join(datasets), **parameters
    )
    verdict = {True: "present", False: "absent"}.get(document.get("responseSummary", {}).get("exists"), "inconclusive")
    # Beacon has no totals beside an incomplete site.
    carrier_count = None if "sites" in fields else expected[1]
    assert (verdict, document.get("info", {}).get("carrierCount")) == (expected[0], carrier_count)


def test_beacon_takes_two_numbers_of_a_column_as_alternatives(federation):
    parameters = {"start": 100, "referenceBases": "A", "alternateBases": "G", "datasets": "lab"}
    document = query_variants(federation.service, requestedGranularity="count", filters="stage=1,stage=3", **parameters)
    assert document["info"]["carrierCount"] == 2


def test_annotation_marks_the_alleles_that_do_not_lift(federation):
    records = [format_snv(position, "0/1", "chr17") for position in (101, 1301)]
    source = federation.write_vcf("mixed", "P", records)
    process = federation.run_command("annotate", source, "-o", "mixed.out.vcf", "--assembly=GRCh38", "--sites=a")
    lines = (federation.directory / "mixed.out.vcf").read_text().splitlines()
    assert ["FEDVAR_UNLIFTED" in line for line in lines[-2:]] == [True, False]
    assert "dataset earlier was not consulted" in process.stderr
    frame = pandas.DataFrame({"chr": "17", "pos": [101, 1301], "ref": "A", "alt": "G"})
    client = fedvar.Client(federation.service.url, federation.service.token)
    for rows in (frame, frame[:1]):
        annotated = client.annotate(rows, assembly="GRCh38", sites=["a"])
        assert list(annotated["fedvar_unlifted"]) == [True, False][: len(rows)]
        assert [dataset["id"] for dataset in annotated.attrs["unconsulted_datasets"]].count("earlier") == 1


def test_python_has_the_datasets_of_an_answer(federation):
    client = fedvar.Client(federation.service.url, federation.service.token)
    result = client.count(CARRIED, assembly="GRCh38", datasets=["lab"], include_datasets=True)
    assert [(dataset["id"], dataset["carrier_count"]) for dataset in result.datasets] == [("lab", 3)]
