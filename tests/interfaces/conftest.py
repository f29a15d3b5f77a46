"""A real cluster over a small federation whose answers are known by construction."""

import json
import os
import socket
import subprocess
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import fedvar
import pytest
import urllib3
from browser import browser, page  # noqa: F401

REPOSITORY = Path(__file__).parents[2]
BINARY = os.environ.get("FEDVAR_BINARY", str(REPOSITORY / "target/debug/fedvar"))

# Positions 1-1000 repeat ACGT, except for G at 500, CACACACACA at 501-510 and T at 511.
SEQUENCE = ("ACGT" * 125)[:499] + "G" + "CA" * 5 + "T" + ("ACGT" * 750)[511:]

# Site, and then POS, REF, ALT, INFO and the genotypes of each record.
DATASETS = {
    "genome-a": (
        "a",
        [
            (101, "A", "G", ".", "0/1 1/1 0/0 0/0"),
            (102, "C", "T", ".", "0/0 0/0 0/1 0/0"),
            (500, "GCA", "G", ".", "0/1 0/0 0/0 0/0"),
            (1201, "N", "<DEL>", "END=1500", "0/0 0/0 0/0 0/1"),
            *((position, "A", "C", ".", "0/1 0/0 0/0 0/0") for position in range(2001, 2999, 4)),
        ],
    ),
    "genome-b": ("b", [(101, "A", "G", ".", "0/1 0/0 0/0"), (508, "ACA", "A", ".", "0/0 1/1 0/0")]),
    "exome": ("b", [(101, "A", "T", ".", "0/1 0/0")]),
    "offline": ("down", [(105, "A", "G", ".", "0/1")]),
}

ANNOTATION = """##gff-version 3
chr17 . gene 90 1000 . + . ID=g1;Name=ABC1;gene_synonym=OLD1
chr17 . mRNA 90 1000 . + . ID=t1;Parent=g1;transcript_id=NM_000001.2
chr17 . exon 90 110 . + . Parent=t1
chr17 . exon 900 1000 . + . Parent=t1
chr17 . CDS 95 110 . + 0 Parent=t1
chr17 . CDS 900 949 . + 2 Parent=t1
""".replace(" ", "\t")

IDENTIFIERS = """#CHROM POS ID REF ALT QUAL FILTER INFO
17 101 12 A G . . RS=11
17 102 rs12 C A,T . . .
""".replace(" ", "\t")


def wait_until(condition, timeout_s=120):
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


@contextmanager
def start_process(*arguments):
    with subprocess.Popen([BINARY, *map(str, arguments)], stdout=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def start_coordinator(directory, ports, *options):
    """Runs a cluster of one coordinator, whose admin token is in `directory / "token"`."""
    (directory / "token").write_text("a" * 64)
    addresses = ["--listen", f"127.0.0.1:{ports[0]}", "--rpc-listen", f"127.0.0.1:{ports[1]}"]
    files = ["--data-directory", directory / "data", "--admin-token-file", directory / "token"]
    with start_process("coordinator", *addresses, *files, *options) as process:
        wait_until(lambda: process.poll() is not None or is_listening(ports[0]))
        yield process


def write_reference(path, contig, sequence):
    """Writes a FASTA file and its index, and returns the file's URL."""
    path.write_text(f">{contig}\n{sequence}\n")
    index_fields = [contig, len(sequence), len(contig) + 2, len(sequence), len(sequence) + 1]
    Path(f"{path}.fai").write_text("\t".join(map(str, index_fields)) + "\n")
    return path.as_uri()


def write_dataset(path, records, contig="chr17", base_count=None):
    samples = [f"person{index}" for index in range(len(records[0][4].split()))]
    lines = [
        "##fileformat=VCFv4.2",
        f"##contig=<ID={contig},length={base_count or len(SEQUENCE)}>",
        " ".join(["#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT", *samples]),
        *(f"{contig} {position} . {ref} {alt} . PASS {info} GT {calls}" for position, ref, alt, info, calls in records),
    ]
    path.write_text("\n".join(lines).replace(" ", "\t") + "\n")
    subprocess.run(["bgzip", path], check=True)
    subprocess.run(["tabix", "-p", "vcf", f"{path}.gz"], check=True)


class Service:
    """`GRCh38` has the datasets of sites a and b. `degraded` has one at site a and one at a stopped site."""

    def __init__(self, description):
        self.urls = [node["url"] for node in description["nodes"] if node["role"] == "coordinator"]
        self.url = self.urls[0]
        self.nodes = description["nodes"]
        self.admin_token = description["admin_token"]
        self.site_processes = {}
        self.token = self.administer("POST", "/v1/tokens", {"user": "researcher"})["token"]

    def send_request(self, method, path, body=None, token=None):
        headers = {"Authorization": f"Bearer {token or self.token}"}
        return urllib3.request(method, self.url + path, json=body, headers=headers, retries=False, timeout=60)

    def administer(self, method, path, body):
        response = self.send_request(method, path, body, self.admin_token)
        assert response.status in (200, 201), response.data
        return response.json()

    def register_resource(self, path, body):
        response = self.send_request("PUT", f"/v1/{path}", body, self.admin_token)
        assert response.status < 300, response.data
        wait_until(lambda: self.administer("GET", f"/v1/{path}", None).get("state", "active") == "active")

    @contextmanager
    def register_temporarily(self, resources):
        with ExitStack() as stack:
            for path, body in resources.items():
                stack.callback(self.send_request, "DELETE", f"/v1/{path}", None, self.admin_token)
                self.register_resource(path, body)
            yield

    def run_query(self, **request):
        return self.send_request("POST", "/v1/queries?wait=60", {"assembly": "GRCh38", **request}).json()

    def run_command(self, *arguments):
        environment = os.environ | {"FEDVAR_URL": ",".join(self.urls), "FEDVAR_TOKEN": self.token}
        command = [BINARY, "query", *map(str, arguments)]
        return subprocess.run(command, env=environment | {"FEDVAR_ASSEMBLY": "GRCh38"}, capture_output=True, text=True)


@contextmanager
def start_cluster(directory, *options):
    with start_process("cluster", "up", "--directory", directory, "--workers", 2, *options) as process:
        wait_until(lambda: process.poll() is not None or (directory / "cluster.json").exists())
        yield Service(json.loads((directory / "cluster.json").read_text()))


@pytest.fixture(scope="session")
def service(tmp_path_factory):
    directory = tmp_path_factory.mktemp("federation")
    (directory / "genes.gff3").write_text(ANNOTATION)
    (directory / "identifiers.vcf").write_text(IDENTIFIERS)
    (directory / "exons.bed").write_text("chr17\t89\t110\nchr17\t899\t1000\n")
    for name, (_, records) in DATASETS.items():
        write_dataset(directory / f"{name}.vcf", records)

    with ExitStack() as stack:
        service = stack.enter_context(start_cluster(directory / "cluster"))
        service.directory = directory
        sites = service.site_processes
        for name in ("a", "b", "down"):
            port = find_free_port()
            sites[name] = stack.enter_context(
                start_process("site", "--directory", directory, "--listen", f"127.0.0.1:{port}")
            )
            wait_until(lambda port=port: is_listening(port))
            site = {"url": f"http://127.0.0.1:{port}/", "max_concurrent_reads": 50, "cache_ttl_s": 0}
            service.administer("PUT", f"/v1/sites/{name}", site)
        assembly = {
            "reference_url": write_reference(directory / "reference.fa", "chr17", SEQUENCE),
            "annotation_url": (directory / "genes.gff3").as_uri(),
            "identifiers_url": (directory / "identifiers.vcf").as_uri(),
        }
        for name in ("GRCh38", "degraded"):
            service.administer("PUT", f"/v1/assemblies/{name}", assembly)

        def register_dataset(name, source, assembly, **fields):
            body = {
                "site": DATASETS[source][0],
                "assembly": assembly,
                "files": [{"path": f"{source}.vcf.gz"}],
                "whole_genome": True,
                **fields,
            }
            service.register_resource(f"datasets/{name}", body)

        register_dataset("genome-a", "genome-a", "GRCh38")
        register_dataset("genome-b", "genome-b", "GRCh38")
        register_dataset("exome", "exome", "GRCh38", targets_path="exons.bed")
        register_dataset("online", "genome-a", "degraded")
        register_dataset("offline", "offline", "degraded")
        sites["down"].terminate()
        sites["down"].wait()
        yield service


@pytest.fixture
def client(service):
    with fedvar.Client(service.urls, service.token) as client:
        yield client


@pytest.fixture
def spreadsheet(tmp_path):
    """500 rows as a European spreadsheet saves them: 250 present, 249 absent and, at index 7, one invalid."""
    rows = [f"17;{position // 1000}.{position % 1000:03};A;{alt};" for position in range(2001, 2999, 4) for alt in "CG"]
    rows[7] = "17;2.013;A;see notes;"
    path = tmp_path / "panel.csv"
    path.write_text("\r\n".join(["Panel;;;;", "Chromosome;Position;Ref;Alt;Note", *rows, ";;;;"]), "utf-8-sig")
    return path
