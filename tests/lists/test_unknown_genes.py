"""A word that is no gene can be a person's name, so the audit log does not keep it."""

import pytest
import urllib3

ENTRIES = [
    "ABC1:c.7A>G",
    "OLD1:c.7C>G",
    "row 3 (invalid ALT)",
    "Surname:c.7A>G",
    "NM_000009.1(Surname):c.7A>G",
    "rs11 ALSO=SURNAME c.7A>G (GRCh37)",
    "rs11 ALSO=SURNAME c.7A>G (GRCh38)",
]


def submit_list(service, variants, key):
    headers = {"Authorization": f"Bearer {service.token}", "Idempotency-Key": key}
    request = {"kind": "count", "assembly": "GRCh38", "variants": variants}
    return urllib3.request("POST", f"{service.url}/v1/queries?wait=60", json=request, headers=headers).json()


def test_audit_log_has_no_unknown_gene(service):
    for target in ("Surname", "Surname c.7A>G"):
        assert service.run_query(kind="count", target=target)["error"]["code"] == "unknown_gene"
    document = service.run_query(kind="count", variants=ENTRIES)
    entries = document["result"]["variants"]
    assert [entry["input"] for entry in entries] == ENTRIES
    assert [entry.get("verdict") for entry in entries] == ["present", *[None] * 5, "present"]
    page = service.administer("GET", "/v1/audit?user=researcher&limit=3", None)
    assert "surname" not in str(page).lower()
    [stored] = [entry["query"]["variants"] for entry in page["entries"] if entry["query_id"] == document["id"]]
    assert stored[:3] == ENTRIES[:3]
    # A takeover plans the stored request.
    replanned = service.run_query(kind="count", variants=stored)["result"]["variants"]
    assert [entry.get("verdict") for entry in replanned] == [entry.get("verdict") for entry in entries]
    assert replanned[3]["error"]["code"] == "unknown_gene"


@pytest.mark.parametrize(
    ("entry", "expected"),
    [
        ("NM_000009.1(ABC1):c.7A>G ALSO=SURNAME c.7A>G", None),
        ("NM_000009(ABC1):c.7A>G ALSO=SURNAME c.7A>G", None),
        ("NM_000009.1(Surname):c.(7_9)del", "absent"),
        ("Surname NM_000009.1(ABC1):c.7A>G", "absent"),
        ("Enstsurname ABC1 c.7A>G", "absent"),
    ],
)
def test_stored_request_has_the_same_verdicts(service, entry, expected):
    variants = ["ABC1:c.7A>C", entry]
    document = submit_list(service, variants, entry.replace(" ", "_"))
    assert submit_list(service, variants, entry.replace(" ", "_"))["id"] == document["id"]
    page = service.administer("GET", "/v1/audit?user=researcher&limit=3", None)
    [stored] = [record["query"]["variants"] for record in page["entries"] if record["query_id"] == document["id"]]
    assert "surname" not in str(stored).lower()
    # An entry that does not parse states no transcript.
    assert ("NM_" in stored[1]) == ("NM_" in entry and "c.7A>G" in entry)
    for result in (document["result"], service.run_query(kind="count", variants=stored)["result"]):
        assert [answer.get("verdict") for answer in result["variants"]] == [expected, None]


@pytest.mark.parametrize("index", [0, 3, 6])
def test_idempotency_key_applies_to_a_list_with_an_unknown_gene(service, index):
    key = f"unknown-gene-{index}"
    assert submit_list(service, ENTRIES, key)["id"] == submit_list(service, ENTRIES, key)["id"]
    changed = [*ENTRIES[:index], ENTRIES[index].replace("7A>G", "7A>C"), *ENTRIES[index + 1 :]]
    assert submit_list(service, changed, key)["error"]["code"] == "idempotency_key_reused"


def fetch_stored_request(service, document):
    page = service.administer("GET", "/v1/audit?user=researcher&limit=3", None)
    [request] = [record["query"] for record in page["entries"] if record["query_id"] == document["id"]]
    return request


@pytest.mark.parametrize(
    "notation",
    [
        "Surname p.Thr3Ala",
        "Surname2:p.(Thr3Ala)",
        "SURNAME r.7a>g",
        "Surname g.101A>G",
        "Surname m.101A>G",
        "Surname T3A",
        "Surname 7A>G",
        "Surname",
        "Surname-101-A-G",
        "Surname_17_101_A_G",
        "Surname 17-101-A-G",
        "rs11 Surname",
        "ABC1 c.7A>G Surname",
        "ABC1 p.Thr3Ala (Surname)",
        "A B C D Surname c.7A>G",
        "Surname (invalid ALT)",
        "Anna T3A",
        "TANG p.Thr3Ala",
        "王 rs11",
    ],
)
def test_audit_log_has_no_name_in_any_notation(service, notation):
    variants = ["ABC1:c.7A>C", notation, f"17-101-A-G ALSO={notation}"]
    key = notation.encode().hex()
    document = submit_list(service, variants, key)
    assert submit_list(service, variants, key)["id"] == document["id"]
    stored = fetch_stored_request(service, document)["variants"]
    assert [entry.split("#")[0] for entry in stored] == [variants[0], "unknown gene ", "17-101-A-G ALSO=unknown gene "]
    for result in (document["result"], service.run_query(kind="count", variants=stored)["result"]):
        assert [answer.get("verdict") for answer in result["variants"]] == ["absent", None, "present"]


@pytest.mark.parametrize(
    ("notation", "expected"),
    [
        ("rs11 GRCh37", None),
        ("Chr17(GRCh38):g.101A>C", None),
        ("rs11 GRCh38", "present"),
        ("Chr17(GRCh38):g.101A>G", "present"),
    ],
)
def test_redacted_assembly_statement_changes_no_verdict(service, notation, expected):
    document = service.run_query(
        kind="count", variants=[f"17-101-A-G ALSO=Surname (GRCh38) c.7A>G ALSO={notation}", "rs11"]
    )
    stored = fetch_stored_request(service, document)["variants"]
    for result in (document["result"], service.run_query(kind="count", variants=stored)["result"]):
        assert [answer.get("verdict") for answer in result["variants"]] == [expected, "present"]


def test_entries_without_names_are_stored_unchanged(service):
    variants = [
        "17-101-A-G ALSO=rs11 ALSO=NM_000001.2(ABC1):c.7A>G ALSO=NC_000017.11:g.101A>G ALSO=c.7A>G",
        "ABC1 p.Thr3Ala",
        "NP_000001.1:p.(Thr3Ala)",
        "ABC1 c.7C>G (p.Thr3Ala), heterozygous",
        "NM_000009.1:c.7_8delinsTT",
        "NM_000009.1:c.7A>G, variant of uncertain significance",
        "rs11 ALSO=NM_000001.2:c.7A>G (Unknown significance)",
        "chrX-101-ACGT-A",
        "ChrX:g.101del",
        "chrEBV-101-A-G",
        "chrUn_KI270742v1-101-A-G",
        "chr1_KI270706v1_random-101-A-G",
        "17-999999-N-<DUP:TANDEM> END=1000000",
        "17-101-A-nan",
        "rs99",
        "#N/A",
        "row 12 (several transcripts)",
    ]
    document = service.run_query(kind="count", variants=variants)
    assert fetch_stored_request(service, document)["variants"] == variants


@pytest.mark.parametrize("field", ["variant", "target"])
@pytest.mark.parametrize("variant", ["rs11", "17:101:A:G", "17 101 A G", "ABC1:c.7A>G"])
def test_audit_log_has_no_name_beside_a_single_variant(service, field, variant):
    def submit_variant(name):
        headers = {"Authorization": f"Bearer {service.token}", "Idempotency-Key": field + variant.replace(" ", "_")}
        request = {"kind": "count", "assembly": "GRCh38", field: f"{variant} ALSO={name} c.7A>G"}
        return urllib3.request("POST", f"{service.url}/v1/queries?wait=60", json=request, headers=headers).json()

    document = submit_variant("Surname")
    assert submit_variant("Surname")["id"] == document["id"]
    assert submit_variant("Forename")["error"]["code"] == "idempotency_key_reused"
    stored = fetch_stored_request(service, document)[field]
    assert stored.startswith(f"{variant} ALSO=unknown gene #")
    assert service.run_query(kind="count", **{field: stored})["query"]["variant"] == document["query"]["variant"]
