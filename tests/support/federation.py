"""A cluster with one site whose files a test writes."""

import json
import os
import subprocess
from contextlib import contextmanager

import urllib3

from support.cluster import start_cluster, start_process
from support.known_bugs import check_promise
from support.paths import BINARY
from support.polling import wait_until
from support.ports import is_listening, reserve_port_temporarily


def format_snv(position, calls="0/1", contig="chr1"):
    return f"{contig} {position} . A G . PASS . GT {calls}"


class Federation:
    """Every site serves `directory`. The assembly is GRCh38, without a reference until a test registers one."""

    def __init__(self, directory, service):
        self.directory, self.service, self.control_urls = directory, service, {}

    @contextmanager
    def start_site(self, site_id, *options):
        with reserve_port_temporarily() as port, reserve_port_temporarily() as control_port:
            addresses = ["--listen", f"127.0.0.1:{port}", "--control-listen", f"127.0.0.1:{control_port}"]
            with start_process("site", "--directory", self.directory, *addresses, *options):
                wait_until(lambda: is_listening(port) and is_listening(control_port))
                self.control_urls[site_id] = f"http://127.0.0.1:{control_port}"
                body = {"url": f"http://127.0.0.1:{port}/", "max_concurrent_reads": 40, "cache_ttl_s": 0}
                self.service.register_resource(f"sites/{site_id}", body)
                yield

    def inject_fault(self, kind, site_id="a"):
        """A `kind` of `None` ends the fault."""
        body = json.dumps(kind and {"kind": kind})
        url, headers = f"{self.control_urls[site_id]}/fault", {"Content-Type": "application/json"}
        assert urllib3.request("PUT", url, body=body, headers=headers).status < 300

    def clear_fault(self, site_id="a"):
        url, headers = f"{self.control_urls[site_id]}/fault", {"Content-Type": "application/json"}
        assert urllib3.request("PUT", url, body="null", headers=headers).status < 300

    def set_latency(self, latency_s, site_id="a"):
        url = f"{self.control_urls[site_id]}/behavior"
        latencies = {"latency_median_ms": latency_s * 1000, "latency_p99_ms": latency_s * 1000}
        assert urllib3.request("PUT", url, json=urllib3.request("GET", url).json() | latencies).status < 300

    def get_counters(self, site_id="a"):
        return urllib3.request("GET", f"{self.control_urls[site_id]}/counters").json()

    def get_status(self):
        return self.service.administer("GET", "/v1/status", None)

    def get_nodes(self, role):
        return [node for node in self.service.nodes if node["role"] == role]

    def write_table(self, name, *lines):
        """Writes `lines` with a tab for each space, and returns the file's path."""
        (self.directory / name).write_text("".join(line.replace(" ", "\t") + "\n" for line in lines))
        return self.directory / name

    def write_vcf(self, name, samples, records, header_lines=(), compression_level=6):
        """Writes and indexes `NAME.vcf.gz`, and returns that file name. Spaces separate `samples` and all fields."""
        columns = "#CHROM POS ID REF ALT QUAL FILTER INFO" + (f" FORMAT {samples}" if samples else "")
        path = self.write_table(f"{name}.vcf", "##fileformat=VCFv4.2", *header_lines, columns, *records)
        subprocess.run(["bgzip", "-f", "-l", str(compression_level), path], check=True)
        subprocess.run(["tabix", "-f", "-p", "vcf", f"{path}.gz"], check=True)
        return f"{name}.vcf.gz"

    def run_command(self, *arguments, check=True):
        """Runs the binary as an admin in the sites' directory."""
        environment = os.environ | {"FEDVAR_URL": self.service.url, "FEDVAR_TOKEN": self.service.admin_token}
        command = [BINARY, *map(str, arguments)]
        process = subprocess.run(
            command, cwd=self.directory, env=environment, capture_output=True, text=True, timeout=300
        )
        assert process.returncode == 0 or not check, process.stderr
        return process

    def add_dataset(self, *arguments, dataset_id="lab", site_id="a", whole_genome=True, check=True):
        options = ["--site", site_id, *["--whole-genome"] * whole_genome]
        return self.run_command("dataset", "add", dataset_id, *options, *arguments, check=check)

    def forget_withdrawals(self):
        """Removes the dataset and renews its site if it has a withdrawal, which would outlast the dataset."""
        datasets = self.service.administer("GET", "/v1/datasets", None)["datasets"]
        if any(dataset["id"] == "lab" and dataset.get("withdrawn_count") for dataset in datasets):
            self.run_command("dataset", "remove", "lab")
            site = self.service.administer("GET", "/v1/sites/a", None)
            self.run_command("admin", "site", "remove", "a")
            body = {name: site[name] for name in ("url", "max_concurrent_reads", "cache_ttl_s")}
            self.service.register_resource("sites/a", body)

    def is_refused(self, *arguments, **options):
        """Registers a dataset, and returns whether that failed."""
        return self.add_dataset(*arguments, **options, check=False).returncode != 0

    def run_query(self, **request):
        return self.service.run_query(**{"kind": "count", "timeout_s": 50} | request)

    def get_result(self, **request):
        document = self.run_query(**request)
        assert document.get("state") == "complete", document
        return document["result"]

    def check_not_absent(self, **request):
        """Accepts any other verdict, and a refusal."""
        document = self.run_query(**request)
        assert document.get("state") == "complete" or "error" in document, document
        check_promise((document.get("result") or {}).get("verdict") != "absent", document)


@contextmanager
def start_federation(directory, *options):
    with start_cluster(directory / "cluster", "--coordinators", 1, "--workers", 1, *options) as service:
        federation = Federation(directory, service)
        service.register_resource("assemblies/GRCh38", {"allow_missing_reference": True})
        with federation.start_site("a"):
            yield federation
