"""The layouts of the exports of variant lists."""

import io

import pandas
from support.sample_data import write_dataset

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


def test_symbolic_allele_is_exported_with_only_its_own_end(service):
    records = [(100, "A", "<DEL>", ".", "0/1"), (500, "A", "<DEL>", "END=900", "0/1")]
    write_dataset(service.directory / "ends.vcf", records)
    dataset = {"site": "a", "assembly": "ends", "files": [{"path": "ends.vcf.gz"}], "whole_genome": True}
    with service.register_temporarily({"assemblies/ends": {"allow_missing_reference": True}, "datasets/ends": dataset}):
        process = service.run_command("records", "17:1-1000", "--assembly", "ends", "--format", "vcf")
    lines = [line for line in process.stdout.splitlines() if not line.startswith("#")]
    assert [line.partition(";END=")[2].split(";")[0] for line in lines] == ["", "900"]


def test_exported_records_are_a_variant_list(service, tmp_path):
    path = tmp_path / "records.tsv"
    variants = ["17-101-A-G", "17-101-A-C", "17-508-ACA-A", "17-1201-N-<DEL> END=1500", "17-1050-N-<DEL> END=1500"]
    document = service.run_query(kind="records", variants=variants)
    path.write_bytes(download_export(service, document, "tsv").read())
    process = service.run_command("count", "--variants-file", path, "--format", "tsv")
    frame = pandas.read_csv(io.StringIO(process.stdout), sep="\t", comment="#")
    expected = [[entry["variant"], entry["verdict"]] for entry in document["result"]["variants"]]
    assert frame[["variant", "verdict"]].values.tolist() == expected

    path.write_bytes(download_export(service, service.run_query(kind="records", region="17:1-1500"), "tsv").read())
    process = service.run_command("count", "--variants-file", path, "--format", "tsv")
    assert list(pandas.read_csv(io.StringIO(process.stdout), sep="\t", comment="#")["verdict"]) == ["present"] * 5
