"""Markers in patients' files appear only where the members' guide says that such data is stored or shown."""

import json
import os
import random
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest
from support.beacon import query_variants
from support.cluster import start_cluster
from support.federation import Federation, format_snv, start_federation
from support.polling import wait_until
from support.stored_bytes import read_contents

GENERATOR = random.Random(65)
PATIENT_COUNT = 6


def draw_markers(alphabet="bcdfghjkmnpqrstvwxz", length=14):
    return ["".join(GENERATOR.choices(alphabet, k=length)) for _ in range(PATIENT_COUNT)]


NAMES, PATHS, NOTES, HEADER_VALUES = (draw_markers() for _ in range(4))
ALLELES = draw_markers("ACGT", 40)
POSITIONS = sorted(GENERATOR.sample(range(20_000_000, 90_000_000), PATIENT_COUNT))
SHARED_VARIANT = "chr1:100:A:G"


def encode_position(position):
    """Returns it as text, as MessagePack and as a varint."""
    varint = bytes(position >> shift & 0x7F | 0x80 * (shift < 21) for shift in (0, 7, 14, 21))
    return [str(position).encode(), b"\xce" + position.to_bytes(4), varint]


def find_markers(content, allows_paths=False):
    texts = [*NAMES, *NOTES, *HEADER_VALUES, *ALLELES, *(() if allows_paths else PATHS)]
    markers = [text.encode() for text in texts] + [form for number in POSITIONS for form in encode_position(number)]
    return [marker for marker in markers if marker in content]


def write_sheet(federation, withdrawn_count):
    rows = [
        f"{name} {'yes' if index < withdrawn_count else 'no'} male case {NOTES[index]}"
        for index, name in enumerate(NAMES)
    ]
    federation.write_table("samples.tsv", "sample withdrawn sex status note", *rows)


def register_patients(federation):
    """Registers the files at site a, and their summary at site b."""
    for name, path, value, allele, position in zip(NAMES, PATHS, HEADER_VALUES, ALLELES, POSITIONS, strict=True):
        records = [
            format_snv(100),
            f"chr1 {position} . A A{allele} . PASS . GT 0/1",
            # The guide lists the extent of a summary's contig.
            format_snv(95_000_000),
            format_snv(5_000_000, "1", "chrX"),
        ]
        federation.write_vcf(path, name, records, ["##source=caller", f"##patient={value}"])
    federation.write_table("files.tsv", *(f"{path}.vcf.gz" for path in PATHS))
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    (federation.directory / "targets.bed").write_text("chr1\t0\t100000000\nchrX\t0\t100000000\n")
    options = ["--samples", "samples.tsv", "--queryable-columns", "status", "--sex-column", "sex"]
    options += ["--targets", "targets.bed"]
    for withdrawn_count in (0, 1):
        write_sheet(federation, withdrawn_count)
        federation.add_dataset("--manifest", "files.tsv", *options, whole_genome=False)
        federation.add_dataset("--summary", "summary", *options, dataset_id="summary", site_id="b", whole_genome=False)


def refuse_registrations(federation):
    """Each refusal is stored, because its request does not wait."""
    federation.write_table("transposed.tsv", " ".join(["sample", *NAMES, NAMES[0]]))
    federation.write_table("untitled.tsv", *(f"{path}.vcf.gz {name}" for path, name in zip(PATHS, NAMES, strict=True)))
    federation.write_table("unknown.tsv", "sample withdrawn", f"{NAMES[1].upper()} yes", f"{NAMES[2]} {NOTES[2]}")
    for fields in [
        {"manifest_path": "files.tsv", "samples_path": "transposed.tsv"},
        {"manifest_path": "files.tsv", "samples_path": "unknown.tsv"},
        {"manifest_path": "untitled.tsv"},
        {"manifest_path": "samples.tsv"},
        {"files": [{"path": f"{PATHS[0]}.bcf", "person": NAMES[0]}]},
    ]:
        body, service = {"site": "a", "assembly": "GRCh38"} | fields, federation.service
        assert service.send_request("PUT", "/v1/datasets/lab?wait=0", body, service.admin_token).status == 202
        wait_until(lambda: service.administer("GET", "/v1/datasets/lab", None)["state"] == "rejected")  # noqa: B023


def use_features(federation):
    """Yields the responses to a researcher who counts the markers' carriers, and does not list their variants."""
    service = federation.service
    for request in [
        {"variant": SHARED_VARIANT, "people": {"status": ["case"]}},
        {"region": "chr1", "group_by": ["status"]},
        {"region": "chr1", "wait_for_sites": True, "timeout_s": 5},
        {"kind": "exists", "region": "chr1:1000-100000000"},
        {"kind": "records", "region": "chrX"},
        {"variants": [SHARED_VARIANT, "chr1:5000:A:T"], "combine": "all"},
    ]:
        document = federation.run_query(**request)
        assert "result" in document, document
        yield json.dumps(document).encode()
    yield json.dumps(
        query_variants(service, referenceName="1", start=99, referenceBases="A", alternateBases="G")
    ).encode()
    federation.run_command(
        "annotate", federation.write_vcf("own", "Q", [format_snv(100)]), "-o", "own.out.vcf", check=False
    )
    yield (federation.directory / "own.out.vcf").read_bytes()


def read_as_other_roles(federation):
    service = federation.service
    principals = [{"role": "researcher"}, {"role": "monitor"}, {"role": "steward", "site": "b"}]
    paths = ["datasets", "datasets/lab", "sites", "sites/a", "status", "queries", "watches", "watch-events", "columns"]
    paths = [f"/v1/{path}" for path in [*paths, "sites/a/audit", "sites/b/audit", "audit"]]
    for index, principal in enumerate(principals):
        token = service.administer("POST", "/v1/tokens", {"user": f"user{index}"} | principal)["token"]
        for path in [*paths, "/metrics", "/metrics/workers", "/beacon/v2/datasets"]:
            yield service.send_request("GET", path, token=token).data


def find_stored_markers(contents, coordinator):
    """Returns the markers by file. A backup and the stores of `coordinator` may have the paths."""

    def holds_catalog(path):
        return path.name == "backup" or (
            path.is_relative_to(Path(coordinator["data_directory"])) and path.suffix != ".log"
        )

    findings = {path: find_markers(content, holds_catalog(path)) for path, content in contents.items()}
    return {path: markers for path, markers in findings.items() if markers}


def test_markers_are_only_where_the_guide_lists_them(tmp_path, monkeypatch):
    monkeypatch.setenv("FEDVAR_LOG", "debug,hyper_util=info,reqwest=info")
    with start_federation(tmp_path) as federation, federation.start_site("b"):
        service = federation.service
        service.administer("PATCH", "/v1/sites/b", {"cache_ttl_s": 60})
        register_patients(federation)
        body = {"query": {"kind": "count", "assembly": "GRCh38", "region": "chr1"}}
        watch_path = "/v1/watches/" + service.send_request("POST", "/v1/watches", body).json()["id"]
        wait_until(lambda: service.send_request("GET", watch_path).json()["state"] == "active")
        write_sheet(federation, 0)
        federation.add_dataset("--manifest", "files.tsv", whole_genome=False)
        federation.add_dataset("--summary", "summary", dataset_id="summary", site_id="b", whole_genome=False)
        wait_until(lambda: service.send_request("GET", "/v1/watch-events").json()["events"])
        responses = [service.send_request("GET", "/v1/watch-events").data, *use_features(federation)]
        refuse_registrations(federation)
        (federation.directory / f"{PATHS[3]}.vcf.gz").unlink()
        responses += [*use_features(federation), *read_as_other_roles(federation)]
        assert b"(withheld) does not exist" in b"".join(responses)
        assert [(response, markers) for response in responses if (markers := find_markers(response))] == []

        federation.run_command("admin", "backup", "backup")
        (coordinator,) = federation.get_nodes("coordinator")
        contents = read_contents([tmp_path / "backup", *(tmp_path / "cluster").rglob("*")])

    assert PATHS[0].encode() in contents[tmp_path / "backup"]
    assert any(b"rejected a dataset" in content for content in contents.values())
    assert find_stored_markers(contents, coordinator) == {}


@pytest.mark.skipif("FEDVAR_RELEASED_BINARY" not in os.environ, reason="FEDVAR_RELEASED_BINARY must be a build of 0.4")
def test_upgrade_removes_the_markers_that_0_4_stored(tmp_path, monkeypatch):
    def scan_files():
        federation.run_command("admin", "backup", "backup")
        contents = read_contents([tmp_path / "backup", *(tmp_path / "cluster").rglob("*")])
        (tmp_path / "backup").unlink()
        return find_stored_markers(contents, federation.get_nodes("coordinator")[0])

    options = ["--coordinators", 1, "--workers", 1]
    with ExitStack() as sites:
        with monkeypatch.context() as patch:
            for module in ("support.cluster", "support.federation"):
                patch.setattr(f"{module}.BINARY", os.environ["FEDVAR_RELEASED_BINARY"])
            with start_cluster(tmp_path / "cluster", *options) as service:
                federation = Federation(tmp_path, service)
                service.register_resource("assemblies/GRCh38", {"allow_missing_reference": True})
                for site_id in ("a", "b"):
                    sites.enter_context(federation.start_site(site_id))
                register_patients(federation)
                list(use_features(federation))
                refuse_registrations(federation)
                assert tmp_path / "backup" in scan_files()
        # The upgrade steps tell operators to delete the logs.
        shutil.rmtree(tmp_path / "cluster/logs")
        with start_cluster(tmp_path / "cluster", *options) as federation.service:
            responses = [*use_features(federation), *read_as_other_roles(federation)]
            assert [(response, markers) for response in responses if (markers := find_markers(response))] == []
            wait_until(lambda: not scan_files())
