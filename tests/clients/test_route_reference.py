"""Generates the manual's page of routes, and checks that the committed one is current."""

import os

import urllib3
from support.paths import REPOSITORY

INTRODUCTION = """# Routes

`scripts/update-reference` generates this page from `GET /openapi.json`, which also has the parameters and bodies.
[Beacon](beacon.md) has its own routes.

| Route | Does |
| --- | --- |
"""


def test_route_reference_is_current(service):
    paths = urllib3.request("GET", f"{service.url}/openapi.json").json()["paths"]
    page = INTRODUCTION + "".join(
        f"| `{method.upper()} {path}` | {operation['summary']} |\n"
        for path, methods in sorted(paths.items())
        for method, operation in sorted(methods.items())
    )
    page_path = REPOSITORY / "docs/reference/routes.md"
    if "FEDVAR_UPDATE_REFERENCE" in os.environ:
        page_path.write_text(page)
    assert page_path.read_text() == page, "run scripts/update-reference"
