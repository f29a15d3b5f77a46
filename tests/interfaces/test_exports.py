"""The layouts of the exports of variant lists."""

import io

import pandas

VARIANTS = ["17-101-A-G", "17-101-A-C", "nonsense", "chr17:101:A:G"]


def download_export(service, document, format):
    return io.BytesIO(service.send_request("GET", f"/v1/queries/{document['id']}/export?format={format}").data)


def test_records_of_a_list_have_one_layout(service):
    document = service.run_query(kind="records", variants=VARIANTS)
    text_frame = pandas.read_csv(download_export(service, document, "tsv"), sep="\t", comment="#")
    for frame in (text_frame, pandas.read_parquet(download_export(service, document, "parquet"))):
        assert frame[["verdict", "position", "carrier_count", "site_count"]].fillna(-1).values.tolist() == [
            ["present", 101, 3, 2],
            ["absent", -1, -1, -1],
            ["error", -1, -1, -1],
            ["present", 101, 3, 2],
        ]
    frame = pandas.read_csv(download_export(service, document, "vcf"), sep="\t", comment="#", header=None)
    assert list(frame[4]) == ["C", "G"] and frame[7][1].startswith("VERDICT=present;CARRIERS=3;")
    for format in ("tsv", "vcf"):
        process = service.run_command("--id", document["id"], "--format", format)
        assert process.stdout.encode() == download_export(service, document, format).read()
