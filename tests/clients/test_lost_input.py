"""No client drops a part of its input, or of an answer."""

import json
import os
import pickle
import re
import socket
import subprocess
import time

import fedvar
import pytest
from support.federation import format_snv
from support.paths import BINARY
from support.proxy import start_proxy, truncate_body


@pytest.mark.parametrize(("option", "content"), [("--variants-file", "17-101-A-G"), ("--regions-file", "chr17\t9\t99")])
def test_repeated_file_option_is_refused(service, tmp_path, option, content):
    (tmp_path / "list").write_text(content)
    process = service.run_command("count", option, tmp_path / "list", option, tmp_path / "list")
    assert process.returncode == 2 and "multiple times" in process.stderr


def test_repeated_columns_add_up(service, tmp_path):
    (tmp_path / "list.csv").write_text("Result,Basis\n17-101-A-C,37\n")
    roles = ["--columns", "Basis=assembly", "--columns", "Result=variant"]
    assert "GRCh37" in service.run_command("count", "--variants-file", tmp_path / "list.csv", *roles).stdout


def test_printed_id_of_a_waiting_list_has_every_part(federation):
    federation.write_table("people.tsv", "sample status", "A case")
    options = ["--samples", "people.tsv", "--queryable-columns", "status", "--min-cohort-size", 1]
    federation.add_dataset(federation.write_vcf("a", "A", [format_snv(10_001)]), *options)
    path = federation.write_table("list.txt", *(f"1-{position}-A-G" for position in range(1, 10_002)))
    federation.run_command("admin", "site", "pause", "a")
    environment = os.environ | {"FEDVAR_URL": federation.service.url, "FEDVAR_TOKEN": federation.service.admin_token}
    command = [BINARY, "query", "count", "--variants-file", path, "--group-by", "status", "--wait-for-sites"]
    with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as process:
        advice = process.stderr.readline()
        process.kill()
    federation.run_command("admin", "site", "resume", "a")
    answer = federation.run_command("query", "--id", re.search("--id ([^`]+)", advice)[1], "--format", "json")
    result = json.loads(answer.stdout)["result"]
    assert (len(result["variants"]), result["verdict"]) == (10_001, "present")


def test_site_that_fails_in_one_waiting_part_is_in_no_count(federation):
    def add_dataset(name, records, site_id):
        federation.write_table(f"{name}.tsv", "sample status", f"{name} case")
        options = ["--samples", f"{name}.tsv", "--queryable-columns", "status", "--min-cohort-size", 1]
        federation.add_dataset(federation.write_vcf(name, name, records), *options, dataset_id=name, site_id=site_id)

    with federation.start_site("b"):
        add_dataset("A", [format_snv(1), format_snv(1, contig="chr2")], "a")
        add_dataset("B", [format_snv(1)], "b")
        add_dataset("C", [format_snv(1, contig="chr2")], "b")
        (federation.directory / "C.vcf.gz").unlink()
        path = federation.write_table("list.txt", *(f"1-{position}-A-G" for position in range(1, 10_001)), "2-1-A-G")
        options = ["--group-by", "status", "--wait-for-sites", "--timeout-s", 15, "--format", "json"]
        process = federation.run_command("query", "count", "--variants-file", path, *options, check=False)
    document = json.loads(process.stdout)
    assert (document["incomplete_sites"], document["result"]["variants"][0]["carrier_count"]) == (["b"], 1)
    first_id = re.search("--id ([^`]+)", process.stderr)[1]
    assert "only some parts" in federation.run_command("query", "--id", first_id, check=False).stderr


@pytest.mark.slow
def test_download_is_repeated_after_a_late_second_interruption(service, tmp_path):
    query_id = service.run_query(kind="records", region="chr17")["id"]
    expected = service.send_request("GET", f"/v1/queries/{query_id}/export?format=tsv").data

    def interrupt_twice(duration_s):
        def truncate_late(connection, response):
            connection.sendall(response[:-duration_s])
            for index in range(-duration_s, -1):
                connection.sendall(response[index : index + 1])
                time.sleep(1)

        senders = iter([truncate_body, truncate_late])
        return lambda connection, response: next(senders, socket.socket.sendall)(connection, response)

    with start_proxy(service.url, "/export", interrupt_twice(4)) as url:
        fedvar.Client(url, service.token, retry_timeout_s=2).get_result(query_id).save(tmp_path / "python.tsv")
    with start_proxy(service.url, "/export", interrupt_twice(23)) as url:
        command = [BINARY, "query", "--url", url, "--token", service.token, "--id", query_id]
        subprocess.run([*command, "-o", tmp_path / "command.tsv"], check=True)
    assert (tmp_path / "python.tsv").read_bytes() == (tmp_path / "command.tsv").read_bytes() == expected


@pytest.mark.parametrize("format", ["tsv", "vcf", "parquet", "arrow"])
def test_list_with_an_invalid_row_is_exported_with_site_detail(client, spreadsheet, tmp_path, format):
    result = client.count(client.read_variants(spreadsheet), assembly="GRCh38", site_detail="none")
    result.save(tmp_path / f"answer.{format}")
    assert result.to_pandas()["error"].dropna().str.startswith("row 10,").to_list() == [True]


def test_partial_result_passes_to_another_process(service, client):
    with pytest.raises(fedvar.PartialResultError) as error:
        client.count("chr17:101:A:G", assembly="degraded", timeout_s=3)
    content = pickle.dumps(error.value)
    copy = pickle.loads(content)
    assert copy.incomplete_sites == ["down"] and copy.result.carrier_count == 2
    assert service.token.encode() not in content
    with pytest.raises(fedvar.FedvarError, match="get_result"):
        copy.result.to_pandas()


@pytest.mark.parametrize(
    ("option", "value", "expected"), [("--filter", "consequence=lof", "`consequences`"), ("--people", "age>50", ">=")]
)
def test_mistyped_option_names_the_right_form(service, option, value, expected):
    assert expected in service.run_command("count", "ABC1", option, value).stderr


def test_option_without_an_effect_is_named(federation):
    federation.add_dataset(federation.write_vcf("lab", "A", [format_snv(100)]))
    for command in (["query", "count", "--format=tsv", "--by-site"], ["watch", "add", "--wait-for-sites"]):
        assert command[-1] in federation.run_command(*command, "chr1:100:A:G").stderr


def test_protein_target_is_shown_with_its_change(service):
    assert "ABC1 p.Thr3Ala (GRCh38)" in service.run_command("count", "ABC1 Thr3Ala").stdout
    assert "ABC1 p.Thr3Ala (GRCh38)" in service.run_command("--recent").stdout


def test_waiting_query_is_listed_with_its_target(service):
    request = {"kind": "count", "assembly": "degraded", "target": "chr17:105:A:G", "wait_for_sites": True}
    query_id = service.send_request("POST", "/v1/queries?wait=0", request).json()["id"]
    listing = service.run_command("--recent").stdout
    service.send_request("DELETE", f"/v1/queries/{query_id}")
    assert re.search(f"{query_id}.*chr17:105:A:G", listing)
