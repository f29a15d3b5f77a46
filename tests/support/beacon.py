"""Requests to the Beacon API."""

from urllib.parse import urlencode


def query_variants(service, **parameters):
    location = {} if {"geneId", "genomicAlleleShortForm"} & set(parameters) else {"referenceName": "17"}
    response = service.send_request(
        "GET", "/beacon/v2/g_variants?" + urlencode({"assemblyId": "GRCh38"} | location | parameters)
    )
    assert response.status == response.json().get("error", {}).get("errorCode", 200)
    return response.json()
