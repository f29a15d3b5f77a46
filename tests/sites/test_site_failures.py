"""One unusable dataset is no outage of its site, so other users' background work still asks that site."""

from support.federation import format_snv

VARIANT = "chr1:100:A:G"


def test_queries_that_wait_for_a_changed_file_do_not_delay_a_query_of_another_dataset(federation):
    for name in ("intact", "changed"):
        federation.add_dataset(federation.write_vcf(name, name, [format_snv(100)]), dataset_id=name)
    federation.write_vcf("changed", "changed", [format_snv(100), format_snv(200)])
    service = federation.service
    token = service.administer("POST", "/v1/tokens", {"user": "other"})["token"]
    body = {"kind": "count", "assembly": "GRCh38", "variant": VARIANT, "wait_for_sites": True}
    for wait_s in [0] * 39 + [3]:
        assert service.send_request("POST", f"/v1/queries?wait={wait_s}", body, token).status == 202

    result = federation.get_result(variant=VARIANT, datasets=["intact"], wait_for_sites=True, timeout_s=30)
    assert result["carrier_count"] == 1


def test_waiting_query_ends_with_the_cause_of_an_unusable_file(federation):
    federation.add_dataset(federation.write_vcf("lab", "first", [format_snv(100)]))
    federation.write_vcf("lab", "first", [format_snv(100), format_snv(200)])
    document = federation.run_query(variant=VARIANT, wait_for_sites=True, timeout_s=8)
    assert "changed after its registration" in document["incomplete_reasons"]["a"]
