"""Patients whose files have marker positions, alleles, names and paths, and the searches for those."""

import json
import random

from support.beacon import query_variants
from support.federation import format_snv
from support.polling import wait_until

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


def find_stored_markers(contents, catalog_paths):
    """Returns the markers by file. Apart from logs, the files in `catalog_paths` may have the patients' paths."""

    def holds_catalog(path):
        return path.suffix != ".log" and any(map(path.is_relative_to, catalog_paths))

    findings = {path: find_markers(content, holds_catalog(path)) for path, content in contents.items()}
    return {path: markers for path, markers in findings.items() if markers}
