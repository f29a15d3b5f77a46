"""Archives a cluster of 0.4 for the tests of evidence version 3: create_evidence_fixture.py BINARY ARCHIVE."""

import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path

from create_dataset_fixture import write_table, write_vcf
from deployment import SITE_ADDRESSES, Deployment, call_api, wait_until

# By patient, the positions of their SNVs. Each is a MessagePack integer of four bytes.
PATIENT_POSITIONS = {
    f"patient{index}": sorted(random.Random(index).sample(range(100_000, 900_000), 40)) for index in range(4)
}
# The site `slow` has a limit of which a quarter holds one file of the dataset `limited`, and not both.
DAILY_BYTE_COUNT = 1_700_000


def write_cohort(path, singleton_period):
    generator, records = random.Random(1), []
    for index in range(1, 1201):
        carriers = generator.sample(range(60), 1 if index % singleton_period == 0 else 3)
        calls = " ".join("0/1" if column in carriers else "0/0" for column in range(60))
        records.append(f"chr1 {10 * index} . A G . PASS . GT {calls}")
    write_vcf(path, [f"{path.stem}{column}" for column in range(60)], records)


def write_site(site):
    site.mkdir()
    for name, singleton_period in [("joint", 2), ("filtered", 2000)]:
        for suffix in ("", "-summary"):
            write_cohort(site / f"{name}{suffix}.vcf", singleton_period)
    for patient, positions in PATIENT_POSITIONS.items():
        records = [f"chr1 {position} . A G . PASS . GT 0/1" for position in positions]
        write_vcf(site / f"{patient}.vcf", [patient], records)
    for name in ("genome", "exome", "mistargeted", "added"):
        write_vcf(site / f"{name}.vcf", [name], ["chr1 100 . A G . PASS . GT 0/1"])
    deletion = "chr1 100000 . N <DEL> . PASS SVTYPE=DEL;END=105000 GT:DV 0/0:4"
    for name in ("mosaic", "mosaic-summary", "rejected"):
        write_vcf(site / f"{name}.vcf", [name], ["chr1 100 . A G . PASS . GT 0/1", deletion])
    for name in ("limited1", "limited2"):
        # Each has about 100 kB.
        identifiers = [random.Random(index).randbytes(100).hex() for index in range(900)]
        records = [f"chr1 {10 * index + 10} {text} A G . PASS . GT 0/1" for index, text in enumerate(identifiers)]
        write_vcf(site / f"{name}.vcf", [name], [*records, deletion])
    for name in ("array", "array-summary"):
        records = [f"chr1 {position} . A G . PASS . GT 0/1 0/0" for position in (100, 9000)]
        write_vcf(
            site / f"{name}.vcf", [f"{name}1", f"{name}2"], records, ["##source=PLINKv2.00", "##source=Annotator"]
        )
    records = ["chr1 100 . A G . PASS . GT 0/1", "chr1 5000 . A . . . END=6000 GT:GQX:MIN_DP 0/0:0:14"]
    header_lines = ["##source=strelka", "##source=Annotator", "##FORMAT=<ID=GQX,Number=1,Type=Integer>"]
    write_vcf(site / "strelka-summary.vcf", ["strelka"], records, header_lines)
    write_table(site / "reference.fa", ">chr1", "A" * 200)
    write_table(site / "reference.fa.fai", "chr1 200 6 200 201")
    write_table(site / "exome.bed", "chr1 0 10000")
    (site / "mistargeted.bed").write_text("track db=hg19\nchr1\t0\t10000\n")
    # An ETag has the time, of which the archive keeps whole seconds.
    for path in site.iterdir():
        os.utime(path, (1_700_000_000, 1_700_000_000))


def register_datasets(deployment):
    deployment.start_all_nodes()
    call_api("PUT", "/v1/assemblies/GRCh38?wait=60", {"allow_missing_reference": True})
    for site, address in SITE_ADDRESSES.items():
        call_api("PUT", f"/v1/sites/{site}", {"url": f"http://{address}/", "max_concurrent_reads": 20})

    def add_dataset(name, *arguments, site="s1"):
        deployment.run_command("dataset", "add", name, "--site", site, "--whole-genome", *arguments)

    for name in ("joint", "filtered", "mosaic", "rejected", "array"):
        add_dataset(name, f"{name}.vcf.gz")
    for name in ("joint-summary", "filtered-summary", "mosaic-summary", "genome", "array-summary", "strelka-summary"):
        write_table(deployment.directory / "site" / f"{name}.tsv", f"{name}.vcf.gz")
        deployment.run_command("summarize", "--manifest", f"{name}.tsv", "--output", name)
        add_dataset(name, "--summary", name)
    deployment.run_command("summarize", "--manifest=genome.tsv", "--output=normalized", "--reference=reference.fa")
    for name in ("exome", "mistargeted"):
        add_dataset(name, f"{name}.vcf.gz", "--targets", f"{name}.bed")
    add_dataset("patients", *(f"{patient}.vcf.gz" for patient in PATIENT_POSITIONS))
    add_dataset("limited", "limited1.vcf.gz", "limited2.vcf.gz", site="slow")
    call_api("PATCH", "/v1/sites/slow", {"max_bytes_per_day": DAILY_BYTE_COUNT})
    call_api("PUT", "/v1/assemblies/GRCh37?wait=60", {"allow_missing_reference": True})
    for name in ("rejected", "mosaic-summary"):
        body = {"site": "s1", "assembly": "GRCh37", "files": [{"path": "missing.vcf.gz"}]}
        call_api("PUT", f"/v1/datasets/{name}?wait=0", body)
        wait_until(lambda name=name: call_api("GET", f"/v1/datasets/{name}")["state"] == "rejected")


def main(binary, archive):
    with tempfile.TemporaryDirectory() as name:
        write_site(Path(name) / "site")
        with Deployment(binary, Path(name)) as deployment:
            register_datasets(deployment)
        subprocess.run(["sh", "-ec", 'tar -cSJf "$0" --numeric-owner c? site', archive], cwd=name, check=True)


if __name__ == "__main__":
    main(*(Path(argument).resolve() for argument in sys.argv[1:]))
