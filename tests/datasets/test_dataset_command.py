"""`fedvar dataset add`."""

import subprocess

import pytest
from support.cluster import pause_process
from support.paths import BINARY
from support.proxy import start_proxy

DATASET = {"site": "a", "assembly": "added", "files": [{"path": "genome-b.vcf.gz"}], "whole_genome": True}


@pytest.fixture
def add_dataset(service):
    def run_command(url, *options):
        command = [BINARY, "dataset", "add", "added", "offline.vcf.gz", "--assembly", "added", "--whole-genome"]
        command += ["--url", url, "--token", service.admin_token, *options]
        return subprocess.run(command, capture_output=True, text=True)

    with service.register_temporarily({"assemblies/added": {"allow_missing_reference": True}}):
        yield run_command
        service.send_request("DELETE", "/v1/datasets/added", None, service.admin_token)


def test_config_file_sets_a_required_option(service, add_dataset, tmp_path):
    (tmp_path / "config.toml").write_text('site = "a"\n')
    process = add_dataset(service.url, "--config", tmp_path / "config.toml")
    assert process.returncode == 0, process.stderr


def test_superseded_registration_fails(service, add_dataset):
    def supersede_registration(connection, response):
        service.register_resource("datasets/added", DATASET)
        connection.sendall(response)

    # The paused site makes the validation outlast the request's wait.
    with start_proxy(service.url, "PUT", supersede_registration) as url, pause_process(service.site_processes["b"].pid):
        process = add_dataset(url, "--site", "b")
    assert process.returncode == 1 and "superseded" in process.stderr, process.stderr
