import json

import jsonschema
import pytest
import referencing
import urllib3
from referencing.jsonschema import DRAFT202012
from support.beacon import query_variants
from support.cluster import start_coordinator
from support.paths import REPOSITORY
from support.ports import reserve_port

DATA_DIRECTORY = REPOSITORY.parent / "shared/data"
SCHEMA_URL = "https://raw.githubusercontent.com/ga4gh-beacon/beacon-v2/main/"
MODEL_PATH = "models/json/beacon-v2-default-model"


def retrieve_schema(url):
    path = "vrs/vrs.json" if url.endswith("/vrs.json") else "beacon-v2/" + url.removeprefix(SCHEMA_URL)
    return DRAFT202012.create_resource(json.loads((DATA_DIRECTORY / path).read_text()))


def validate_document(document, schema_path):
    registry = referencing.Registry(retrieve=retrieve_schema)
    jsonschema.Draft202012Validator({"$ref": SCHEMA_URL + schema_path}, registry=registry).validate(document)


def list_starts(result_set):
    return [record["variation"]["location"]["interval"]["start"]["value"] for record in result_set["results"]]


@pytest.mark.skipif(not DATA_DIRECTORY.exists(), reason="needs the Beacon and VRS schemas")
def test_responses_match_the_schemas(service):
    responses = "framework/json/responses"
    for route, schema in {
        "": "beaconInfoResponse",
        "/": "beaconInfoResponse",
        "/info": "beaconInfoResponse",
        "/service-info": "ga4gh-service-info-1-0-0-schema",
        "/configuration": "beaconConfigurationResponse",
        "/entry_types": "beaconEntryTypesResponse",
        "/map": "beaconMapResponse",
        "/filtering_terms": "beaconFilteringTermsResponse",
        "/datasets": "beaconErrorResponse",
        "/g_variants": "beaconErrorResponse",
    }.items():
        for method in ("GET", "POST"):
            response = urllib3.request(method, f"{service.url}/beacon/v2{route}")
            assert response.status == (401 if schema == "beaconErrorResponse" else 200)
            validate_document(response.json(), f"{responses}/{schema}.json")

    assert service.send_request("GET", "/beacon/v2/datasets?filters=unknown=value").status == 400
    datasets = service.send_request("GET", "/beacon/v2/datasets").json()
    validate_document(datasets, f"{responses}/beaconCollectionsResponse.json")
    assert len(datasets["response"]["collections"]) == 5
    for dataset in datasets["response"]["collections"]:
        validate_document(dataset, f"{MODEL_PATH}/datasets/defaultSchema.json")

    for target in ({"start": 0, "end": 2100}, {"start": 100, "referenceBases": "A", "alternateBases": "G"}):
        for granularity, schema in {"boolean": "Boolean", "count": "Count", "record": "Resultsets"}.items():
            document = query_variants(service, requestedGranularity=granularity, **target)
            validate_document(document, f"{responses}/beacon{schema}Response.json")
        records = [record for result_set in document["response"]["resultSets"] for record in result_set["results"]]
        assert len(records) >= 2
        for record in records:
            validate_document(record, f"{MODEL_PATH}/genomicVariations/defaultSchema.json")


def test_ranges_equal_native_regions_at_their_edges(service):
    edges = [99, 100, 101, 102, 499, 500, 502, 503, 1200, 1201, 1499, 1500, 1501]
    for start, end in [(start, end) for start in edges for end in edges if start < end]:
        document = query_variants(service, start=start, end=end, requestedGranularity="count")
        region = f"chr17:{start + 1}-{end}"
        records = service.run_query(kind="records", region=region)["result"]
        assert document["responseSummary"] == {"exists": records["exists"], "numTotalResults": records["variant_count"]}
        assert (
            document["info"]["carrierCount"]
            == service.run_query(kind="count", region=region)["result"]["carrier_count"]
        )
        assert query_variants(service, start=start, end=end)["responseSummary"] == {"exists": records["exists"]}


@pytest.mark.parametrize(
    ("parameters", "expected"),
    [
        ({"start": 100, "referenceBases": "A", "alternateBases": "G"}, 1),
        ({"start": 100, "referenceBases": "A", "alternateBases": "C"}, 0),
        ({"start": 100, "referenceBases": "A", "alternateBases": "G", "variantType": "SNP"}, 1),
        ({"start": 100, "referenceBases": "A", "alternateBases": "N"}, 2),
        ({"start": 100, "alternateBases": "T"}, 1),
        ({"start": 101, "referenceBases": "N", "alternateBases": "G"}, 0),
        ({"start": 508, "referenceBases": "CA", "alternateBases": ""}, 1),
        ({"start": 507, "end": 510, "referenceBases": "ACA", "alternateBases": "A"}, 1),
        ({"start": 510, "referenceBases": "", "alternateBases": "CA"}, 0),
        ({"referenceName": "refseq:NC_000017.11", "start": 100, "referenceBases": "A", "alternateBases": "G"}, 1),
        ({"start": 0, "end": 2000, "variantType": "DEL"}, 2),
        ({"start": 0, "end": 2000, "variantType": "DEL", "variantMinLength": 3}, 1),
        ({"start": 0, "end": 2000, "variantMaxLength": 1}, 3),
        ({"start": "1200,1201", "end": "1500,1501"}, 1),
        ({"start": "1201,1202", "end": "1500,1501"}, 1),
        ({"start": "1201,1202", "end": "1500,1501", "variantType": "DEL"}, 1),
        ({"start": "1202,1203", "end": "1500,1501", "variantType": "DEL"}, 0),
        ({"start": "1100,1200", "end": "1500,1501"}, 0),
        ({"start": "1200,1201", "end": "1400,1500"}, 0),
        ({"start": 1000, "end": 2000, "variantType": "EFO:0030067"}, 1),
        ({"genomicAlleleShortForm": "NM_000001.2:c.7A>G"}, 1),
        ({"geneId": "ABC1"}, 4),
        ({"genomicAlleleShortForm": "NC_000017.11:g.509_510del"}, 1),
    ],
)
def test_query_counts_the_expected_variants(service, parameters, expected):
    document = query_variants(service, requestedGranularity="count", **parameters)
    assert document.get("responseSummary") == {"exists": expected > 0, "numTotalResults": expected}, document
    assert query_variants(service, **parameters)["responseSummary"] == {"exists": expected > 0}


def test_sequence_query_that_its_type_excludes_is_inconclusive(service):
    error = query_variants(service, start=100, referenceBases="A", alternateBases="G", variantType="DEL")["error"]
    assert error["errorCode"] == 422 and "filtered" in error["errorMessage"]


def test_flat_and_nested_bodies_give_the_same_answer(service):
    parameters = {"referenceName": "NC_000017.11", "start": [100], "end": [102]}
    for form in (parameters, {"g_variant": parameters}):
        body = {"meta": {"apiVersion": "v2.1"}, "query": {"requestParameters": form, "requestedGranularity": "count"}}
        document = service.send_request("POST", "/beacon/v2/g_variants", body).json()
        assert (document["responseSummary"]["numTotalResults"], document["info"]["carrierCount"]) == (3, 5)


def test_skip_counts_pages_in_each_result_set(service, client):
    earlier_id = client.exists("chr17", assembly="GRCh38").id
    document = query_variants(service, start=0, end=3000, requestedGranularity="record", skip=2, limit=2)
    assert client.list_queries()[2]["id"] == earlier_id, "one query lists the rows, and one counts the carriers"
    result_sets = {
        entry["id"]: (entry["resultsCount"], list_starts(entry)) for entry in document["response"]["resultSets"]
    }
    assert result_sets == {"genome-a": (254, [2000, 2004]), "genome-b": (2, []), "exome": (1, [])}


def test_uncovered_dataset_is_not_a_miss(service):
    document = query_variants(
        service, start=1300, end=1301, requestedGranularity="record", includeResultsetResponses="MISS"
    )
    assert [entry["id"] for entry in document["response"]["resultSets"]] == ["genome-b"]
    assert document["info"]["uncoveredDatasets"] == ["exome"]


@pytest.mark.parametrize("granularity", ["boolean", "count", "record"])
def test_incomplete_query_is_an_error_or_a_hit_without_totals(service, granularity):
    miss = query_variants(service, assemblyId="degraded", start=104, end=105, requestedGranularity=granularity)
    assert "responseSummary" not in miss
    assert miss["error"]["errorCode"] == 503 and "down" in miss["error"]["errorMessage"]
    hit = query_variants(service, assemblyId="degraded", start=100, end=105, requestedGranularity=granularity)
    assert hit["responseSummary"] == {"exists": True}
    assert hit["info"]["incompleteSites"] == ["down"] and "carrierCount" not in hit["info"]
    dataset_ids = [result_set["id"] for result_set in hit["response"]["resultSets"]] if "response" in hit else None
    expected = ("record", ["online"]) if granularity == "record" else ("boolean", None)
    assert (hit["meta"]["returnedGranularity"], dataset_ids) == expected


@pytest.mark.parametrize(
    ("parameters", "expected"),
    [
        ({"aminoacidChange": "V600E"}, "aminoacidChange"),
        ({"filters": "NCIT:C3262"}, "NCIT:C3262"),
        ({"filters": "status=un%"}, "status=un%"),
        ({"variantType": "EFO:0030064"}, "EFO:0030064"),
        ({"alternateBases": "XYZ"}, "XYZ"),
        ({"end": 100}, "greater than start"),
        ({"start": "1,2"}, "two of each"),
        ({"referenceName": "chr99"}, "chr99"),
        ({"requestedSchema": "other"}, "other"),
    ],
)
def test_unsupported_parameter_is_an_error(service, parameters, expected):
    error = query_variants(service, **{"start": 100, "end": 102} | parameters)["error"]
    assert error["errorCode"] in (400, 422) and expected in error["errorMessage"]


def test_datasets_can_be_selected_as_in_the_specification(service):
    parameters = {"referenceName": "NC_000017.11", "start": [100], "end": [102], "datasets": {"datasetIds": ["exome"]}}
    body = {"query": {"requestParameters": parameters, "requestedGranularity": "count"}}
    assert service.send_request("POST", "/beacon/v2/g_variants", body).json()["info"]["sampleCount"] == 2


def test_preflight_allows_only_the_listed_origins_and_only_beacon(tmp_path):
    origin, port = "https://portal.example.org", reserve_port()

    def get_allowed_origin(method, path, origin):
        headers = {"Origin": origin, "Access-Control-Request-Method": "POST"}
        response = urllib3.request(method, f"http://127.0.0.1:{port}{path}", headers=headers)
        return response.headers.get("Access-Control-Allow-Origin")

    with start_coordinator(tmp_path, (port, reserve_port()), "--beacon-cors-origins", origin + "/"):
        assert get_allowed_origin("OPTIONS", "/beacon/v2/g_variants", origin) == origin
        assert get_allowed_origin("GET", "/beacon/v2/info", origin) == origin
        assert get_allowed_origin("OPTIONS", "/beacon/v2/g_variants", "https://other.example.org") is None
        assert get_allowed_origin("OPTIONS", "/v1/queries", origin) is None
