import json
import os
import shutil
import socket
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

import fedvar
import openapi_spec_validator
import pytest
import urllib3
from support.native import TARGET_DIRECTORY
from support.paths import REPOSITORY
from support.ports import reserve_port


def test_three_kinds_of_answer(client):
    assert client.exists("chr17:101:A:G", assembly="hg38")
    assert not client.exists("chr17:101:A:C", assembly="GRCh38")
    count = client.count("chr17:101:A:G", assembly="GRCh38")
    assert (count.carrier_count, count.allele_count, count.sample_count) == (3, 4, 9)
    assert [row["position"] for row in client.records("ABC1", assembly="GRCh38")] == [101, 101, 102, 500]


def test_pages_frames_and_files_hold_every_row(client, tmp_path):
    progress = []
    result = client.records("chr17", assembly="GRCh38", limit=7, on_progress=progress.append)
    assert progress[-1] == fedvar.Progress(result.id, 2, 2)
    assert len(result) == len(result.records) == 255
    assert result.to_pandas().to_dict("records") == result.to_polars().to_dicts() == result.records
    result.save(tmp_path / "a.json")
    assert json.loads((tmp_path / "a.json").read_text())["result"]["records"] == result.records
    assert client.get_result(result.id).document == result.document


def test_partial_answer_is_never_false(client):
    with pytest.raises(fedvar.PartialResultError, match="down"):
        client.count("chr17:101:A:G", assembly="degraded")
    assert client.exists("chr17:101:A:G", assembly="degraded", allow_partial=True)
    with pytest.raises(fedvar.UnknownAnswerError):
        bool(client.exists("chr17:105:A:G", assembly="degraded", allow_partial=True))


def test_list_has_one_answer_for_each_row(client, spreadsheet):
    result = client.count(client.read_variants(spreadsheet), assembly="GRCh38")
    assert [bool(entry) for entry in result.variants[:4]] == [True, False, True, False]
    for unknown in (result, result.variants[7]):
        with pytest.raises(fedvar.UnknownAnswerError):
            bool(unknown)


def test_list_with_long_entries_is_split_by_size(client, monkeypatch):
    variants = ["17-101-A-G ALSO=rs11", "17-101-A-C", "17-102-C-T"]
    monkeypatch.setattr(fedvar.client, "MAX_PART_SIZE", 20, raising=False)
    result = client.count(variants, assembly="GRCh38")
    assert len(result.id.split(",")) == 2 and [entry.input for entry in result.variants] == variants


def test_part_fits_the_limit_after_normalization():
    entry = f"17-100-{'A' * 900}-A"
    parts = fedvar.client.split_request({"variants": [entry] * 20_000})
    assert all(len(part["variants"]) * len(f"chr{entry}") <= 16 << 20 for part in parts)


def test_long_list_is_split_and_joined(client, spreadsheet, tmp_path, monkeypatch):
    whole = client.count(client.read_variants(spreadsheet), assembly="GRCh38")
    monkeypatch.setattr(fedvar.client, "MAX_LIST_LENGTH", 200)
    progress = []
    split = client.count(client.read_variants(spreadsheet), assembly="GRCh38", on_progress=progress.append)
    assert (progress[-1].part_index, progress[-1].part_count) == (2, 3)
    assert split["variants"] == whole["variants"] and split.variants[7].error["message"].startswith("row 10,")
    assert split.to_pandas().equals(whole.to_pandas())
    assert len(client.get_result(split.id).variants) == 500
    for extension in ("tsv", "vcf"):
        paths = [tmp_path / f"{name}.{extension}" for name in ("whole", "split")]
        whole.save(paths[0])
        split.save(paths[1])
        rows = [[line for line in path.read_text().splitlines() if not line.startswith("#")] for path in paths]
        assert rows[0] == rows[1]


@pytest.mark.parametrize(
    "text",
    [
        "##note=Smith\n#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT Smith\n17 101 . A G . . Smith GT 0/1\n",
        'Patient,Chr,Pos,Ref,Alt,Note\nSmith,17,101,A,G,"Smith,\nJ"\n',
        "Patient;Variant\nSmith;17-101-A-G\n",
    ],
)
def test_only_the_columns_of_the_variant_are_sent(client, tmp_path, text):
    (tmp_path / "list").write_text(text.replace(" ", "\t"), "utf-16")
    assert client.read_variants(tmp_path / "list") == ["17-101-A-G"]


def test_list_of_another_assembly_has_no_answer(client, tmp_path):
    (tmp_path / "list.csv").write_text("chr,pos (hg19),ref,alt\n17,101,A,C\n")
    [entry] = client.exists(client.read_variants(tmp_path / "list.csv"), assembly="GRCh38").variants
    assert (entry.verdict, entry.error["code"]) == (None, "assembly_mismatch")


def test_refusal_has_its_code(client):
    with pytest.raises(fedvar.ApiError) as error:
        client.exists("chr17:101:C:G", assembly="GRCh38")
    assert error.value.code == "reference_mismatch"


def test_lost_response_is_retried_as_the_same_query(service):
    submitted_ids = []

    class LossyProxy(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            response = urllib3.request("POST", service.url + self.path, body=body, headers=dict(self.headers))
            submitted_ids.append(response.json()["id"])

    with HTTPServer(("127.0.0.1", 0), LossyProxy) as proxy:
        threading.Thread(target=proxy.handle_request).start()
        urls = [f"http://127.0.0.1:{reserve_port()}", f"http://127.0.0.1:{proxy.server_port}", service.urls[1]]
        result = fedvar.Client(urls, service.token).count("chr17:101:A:G", assembly="GRCh38")
    assert submitted_ids == [result.id]


def test_client_leaves_a_coordinator_that_accepts_connections_and_answers_nothing(service):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = fedvar.Client([f"http://127.0.0.1:{listener.getsockname()[1]}", service.url], service.token)
        start_time = time.monotonic()
        assert client.exists("chr17:101:A:G", assembly="GRCh38")
        assert time.monotonic() - start_time < fedvar.transport.READ_TIMEOUT_S


def test_unreachable_service_is_an_error():
    client = fedvar.Client(f"http://127.0.0.1:{reserve_port()}", "token", retry_timeout_s=0)
    with pytest.raises(fedvar.UnavailableError):
        client.exists("chr17:101:A:G", assembly="GRCh38")


def test_package_from_a_wheel_and_from_git_answers_a_list(service, tmp_path):
    # Both builds share their dependencies, without optimization.
    environment = os.environ | {
        "CARGO_TARGET_DIR": str(TARGET_DIRECTORY / "wheel"),
        "MATURIN_PEP517_ARGS": """--profile dev --config 'profile.dev.package."*".opt-level=0'""",
        "CARGO_PROFILE_DEV_OPT_LEVEL": "0",
        "CARGO_INCREMENTAL": "0",
        "FEDVAR_URL": service.url,
        "FEDVAR_TOKEN": service.token,
    }

    def run_python(*arguments, directory=tmp_path):
        return subprocess.check_output([sys.executable, *arguments], cwd=directory, env=environment, text=True)

    checkout = tmp_path / "checkout"
    for name in ("clients", "crates", "tools", "web/wasm"):
        shutil.copytree(REPOSITORY / name, checkout / name, ignore=shutil.ignore_patterns("*.so", "__pycache__"))
    for name in ("Cargo.toml", "Cargo.lock"):
        shutil.copy(REPOSITORY / name, checkout)
    for command in ("init -q", "add .", "-c user.name=test -c user.email=test@example.org commit -qm test"):
        subprocess.run(["git", *command.split()], cwd=checkout, check=True)
    run_python("-m", "build", "--no-isolation", "--outdir", "dist", checkout / "clients/python")
    (tmp_path / "list.csv").write_text("Gene,cDNA\nABC1,c.7A>G\nABC1,c.7A>C\n")
    script = """import fedvar
client = fedvar.Client()
result = client.count(client.read_variants("../list.csv"), assembly="GRCh38")
print([entry.carrier_count for entry in result.variants])"""
    sources = {
        "wheel": next(tmp_path.glob("dist/*.whl")),
        "git": f"git+{checkout.as_uri()}#subdirectory=clients/python",
    }
    for name, requirement in sources.items():
        run_python("-m", "pip", "install", "-q", "--no-deps", "--no-build-isolation", "--target", name, requirement)
        assert (tmp_path / name / "fedvar/py.typed").exists()
        assert run_python("-c", script, directory=tmp_path / name) == "[3, 0]\n"


def test_openapi_document_is_valid(service):
    document = urllib3.request("GET", service.url + "/openapi.json").json()
    openapi_spec_validator.validate(document)
    assert {"/v1/queries", "/v1/queries/{id}/export", "/v1/lists"} <= set(document["paths"])
