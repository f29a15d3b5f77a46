"""A hit whose carriers are unknown has no frequency."""

from support.federation import format_snv


def test_frequency_of_uncounted_hit(federation):
    federation.add_dataset(
        federation.write_vcf("sites", "", ["chr1 500 . A G . PASS AC=50;AN=100"]), dataset_id="sites"
    )
    federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100)]))
    document = federation.run_query(variant="chr1:500:A:G")
    assert (document["result"]["verdict"], document["result"]["carrier_count"]) == ("present", None)
    export = federation.service.send_request("GET", f"/v1/queries/{document['id']}/export?format=tsv").data.decode()
    titles, cells = (line.split("\t") for line in export.splitlines() if not line.startswith("#"))
    frequencies = {"json": document["result"].get("allele_frequency"), "tsv": cells[titles.index("allele_frequency")]}
    assert frequencies == {"json": None, "tsv": ""}
    assert (document["result"]["carrier_frequency"], cells[titles.index("carrier_frequency")]) == (None, "")
    rows = federation.get_result(kind="records", region="chr1:1-1000")["records"]
    assert [(row["carrier_frequency"], row["allele_frequency"]) for row in rows] == [(1, 0.5), (None, None)]
    entries = federation.get_result(variants=["chr1:500:A:G", "chr1:300:A:G"])["variants"]
    assert [entry["carrier_frequency"] for entry in entries] == [None, 0]
