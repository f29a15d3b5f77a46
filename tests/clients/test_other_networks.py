"""Variant Level Matching and the frequencies of Beacon's records."""

from urllib.parse import parse_qs, urlencode, urlsplit

import pytest
import urllib3
from support.beacon import query_variants
from support.federation import format_snv, start_federation

ZYGOSITIES = ["Homozygous", "Heterozygous", "Hemizygous", "Unknown"]


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    with start_federation(tmp_path_factory.mktemp("networks")) as federation:
        records = [
            format_snv(100, "1/1 0/1 0/1 ./."),
            format_snv(200, "./. ./. ./. ./."),
            format_snv(400, "./1 1|. 0/1 1/1"),
            format_snv(100, "1 0/1 0 0/0", "chrX"),
        ]
        blocks = ["chr1 1 . A <NON_REF> . . END=150 GT:DP 0/0:30", format_snv(3_000_000, "0/1", "chrX")]
        files = [federation.write_vcf("cohort", "A B C D", [*records, format_snv(4_000_000, "1 0/1 0 0/0", "chrX")])]
        federation.add_dataset(*files, federation.write_vcf("genome", "G", blocks))
        sites = federation.write_vcf("sites", "", ["chr2 300 . A G . PASS AC=2"])
        federation.add_dataset(sites, federation.write_vcf("single", "S", [format_snv(100)]), dataset_id="other")
        yield federation


def match_variant(federation, contig, position, **changes):
    parameters = {"assemblyId": "GRCh38", "referenceName": contig, "start": position, "referenceBases": "A"}
    parameters = {name: value for name, value in (parameters | {"alternateBases": "G"} | changes).items() if value}
    return federation.service.send_request("GET", f"/vlm/match?{urlencode(parameters)}")


@pytest.mark.parametrize(
    ("contig", "position", "expected"),
    [
        ("1", 100, [1, 3, 0, 0]),
        ("chrX", 4_000_000, [1, 1, 0, 0]),
        ("1", 101, [0, 0, 0, 0]),
        ("2", 300, [0, 1, 0, 0]),
        ("1", 400, [1, 3, 0, 0]),
    ],
)
def test_match_counts_people_by_zygosity(federation, contig, position, expected):
    document = match_variant(federation, contig, position).json()
    assert document["responseSummary"] == {"exists": any(expected), "total": sum(expected)}
    (handover,) = document["beaconHandovers"]
    assert document["response"]["resultSets"] == [
        {
            "id": f"{handover['handoverType']['id']} {name}",
            "exists": count > 0,
            "resultsCount": count,
            "results": [],
            "setType": "genomicVariant",
        }
        for name, count in zip(ZYGOSITIES, expected, strict=True)
    ]
    assert parse_qs(urlsplit(handover["url"]).fragment)["search"][0].endswith(f":{position}:A:G")


def test_match_has_the_exact_zygosities_in_its_info(federation):
    assert match_variant(federation, "chrX", 4_000_000).json()["info"]["hemizygousCount"] == 1
    assert match_variant(federation, "1", 400).json()["info"]["unknownZygosityCarrierCount"] == 2
    assert match_variant(federation, "2", 300).json()["info"]["carrierCount"] is None


def test_filter_with_an_unknown_field_is_refused(federation):
    parameters = {"referenceName": "1", "start": [99], "end": [100]}
    query = {"requestParameters": parameters, "filters": [{"id": "status", "value": "case", "excluded": True}]}
    response = federation.service.send_request("POST", "/beacon/v2/g_variants", {"query": query})
    assert response.status == 400 and "excluded" in response.json()["error"]["errorMessage"]


def test_match_is_an_error_unless_it_is_conclusive(federation):
    assert match_variant(federation, "1", 200, alternateBases=None).status == 400
    assert match_variant(federation, "1", 200, alternateBases="G,T").status == 400
    assert match_variant(federation, "1", 200, datasets="lab").status == 400
    assert urllib3.request("GET", f"{federation.service.url}/vlm/match").status == 401
    response = match_variant(federation, "3", 100)
    assert response.status == 422 and "responseSummary" not in response.json()
    with federation.start_site("b"):
        federation.add_dataset(federation.write_vcf("late", "L", [format_snv(100)]), dataset_id="late", site_id="b")
        try:
            federation.run_command("admin", "site", "pause", "b")
            assert match_variant(federation, "1", 101).status == 503
            document = match_variant(federation, "1", 100).json()
            assert (document["responseSummary"]["total"], document["info"]["incompleteSites"]) == (4, ["b"])
            frequencies = list_frequencies(federation, referenceName="1", start=99, end=100)
            assert {dataset: len(records) for dataset, records in frequencies.items()} == {"lab": 1, "other": 1}
        finally:
            federation.run_command("dataset", "remove", "late")


def list_frequencies(federation, **parameters):
    result_sets = query_variants(federation.service, requestedGranularity="record", **parameters)["response"][
        "resultSets"
    ]
    return {entry["id"]: [record.get("frequencyInPopulations") for record in entry["results"]] for entry in result_sets}


@pytest.mark.parametrize("target", [{"end": 100}, {"referenceBases": "A", "alternateBases": "G"}])
def test_record_has_the_frequency_of_its_dataset(federation, target):
    """The gVCF of G adds two reference alleles, and D is missing."""
    frequencies = list_frequencies(federation, referenceName="1", start=99, **target)
    for dataset, (allele_count, allele_number, homozygous_count, heterozygous_count) in {
        "lab": (4, 8, 1, 2),
        "other": (1, 2, 0, 1),
    }.items():
        expected = {
            "population": "Total",
            "alleleFrequency": 0.5,
            "alleleCount": allele_count,
            "alleleNumber": allele_number,
        }
        expected |= {
            "alleleCountHomozygous": homozygous_count,
            "alleleCountHeterozygous": heterozygous_count,
            "alleleCountHemizygous": 0,
        }
        assert frequencies[dataset] == [
            [{"source": dataset, "sourceReference": f"{federation.service.url}/", "frequencies": [expected]}]
        ]


@pytest.mark.parametrize(("contig", "position", "dataset"), [("2", 300, "other"), ("X", 3_000_000, "lab")])
def test_record_without_a_frequency_has_no_entry(federation, contig, position, dataset):
    """One has no genotypes, and the other has unlisted people of an unknown ploidy."""
    for target in ({"end": position}, {"referenceBases": "A", "alternateBases": "G"}):
        assert list_frequencies(federation, referenceName=contig, start=position - 1, **target) == {dataset: [None]}


@pytest.mark.parametrize("target", [{"end": 400}, {"referenceBases": "A", "alternateBases": "G"}])
def test_frequency_beside_a_half_call_has_no_counts_by_zygosity(federation, target):
    (((entry,),),) = list_frequencies(federation, referenceName="1", start=399, **target).values()
    assert entry["frequencies"] == [
        {"population": "Total", "alleleFrequency": 5 / 6, "alleleCount": 5, "alleleNumber": 6}
    ]


def test_hit_that_cannot_be_listed_has_no_count_of_0(federation):
    records = [format_snv(position, contig="chr3") for position in (100, 500, 900)]
    federation.add_dataset(federation.write_vcf("closed", "H", records), "--max-detail=count", dataset_id="closed")
    parameters = {"referenceName": "3", "start": 400, "end": 600, "includeResultsetResponses": "HIT"}
    document = query_variants(federation.service, requestedGranularity="count", **parameters)
    federation.run_command("dataset", "remove", "closed")
    assert (document["meta"]["returnedGranularity"], document["responseSummary"]) == ("boolean", {"exists": True})
    assert [(entry["id"], entry["resultsCount"]) for entry in document["response"]["resultSets"]] == [("closed", 1)]


def test_dataset_entry_leaves_out_withdrawn_people(federation):
    federation.write_table("people.tsv", "sample withdrawn", "V no", "W yes")
    path = federation.write_vcf("consented", "V W", [format_snv(100, "0/1 0/1", "chr3")])
    federation.add_dataset(path, "--samples=people.tsv", dataset_id="consented")
    entries = federation.service.send_request("GET", "/beacon/v2/datasets").json()["response"]["collections"]
    federation.run_command("dataset", "remove", "consented")
    assert [entry["sampleCount"] for entry in entries if entry["id"] == "consented"] == [1]


def test_position_in_a_short_form_has_no_number_of_variants(federation):
    document = query_variants(federation.service, genomicAlleleShortForm="chr1:100", requestedGranularity="count")
    assert document["responseSummary"] == {"exists": True}
