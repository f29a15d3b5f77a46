"""Archives a cluster of 0.4 that has people in two datasets: create_duplicate_fixture.py BINARY ARCHIVE."""

import subprocess
import sys
import tempfile
from pathlib import Path

from create_dataset_fixture import write_table, write_vcf
from deployment import SITE_ADDRESSES, Deployment, call_api

# By dataset, the arguments of `dataset add`. The site `slow` has only the file that was indexed again.
ARGUMENTS = {
    "old": "--site=s1 --assembly=GRCh37 old.vcf.gz",
    "new": "--site=s1 --assembly=GRCh38 new.vcf.gz",
    "exomes": "--site=s1 --assembly=GRCh38 --summary=exomes",
    "genomes": "--site=s1 --assembly=GRCh38 genomes.vcf.gz",
    "withdrawn": "--site=s1 --assembly=GRCh38 withdrawn.vcf.gz --samples=withdrawn.tsv",
    "later": "--site=s1 --assembly=GRCh38 later.vcf.gz",
    "trios": "--site=s1 --assembly=GRCh38 --summary=trios",
    "summary": "--site=slow --assembly=GRCh38 --summary=summary",
    "reindexed": "--site=slow --assembly=GRCh38 A.vcf.gz",
}


def write_cohort(site, name, people):
    write_vcf(site / f"{name}.vcf", people, [f"chr1 100 {name} A G . PASS . GT {' '.join(['0/1'] * len(people))}"])
    return f"{name}.vcf.gz"


def write_trio(site, index):
    """The 60 people of all trios are in two call sets."""
    path = site / f"trio{index}.vcf"
    columns = "#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT " + " ".join(f"F{index}{role}" for role in "pmf")
    header = ["##fileformat=VCFv4.2", f"##source={['GATK', 'DeepVariant'][index % 2]}", columns]
    write_table(path, *header, f"chr1 {200 + index} . A G . PASS . GT 0/1 0/0 0/0")
    subprocess.run(["sh", "-ec", 'bgzip "$0"; tabix "$0.gz"', path], check=True)
    return f"{path.name}.gz"


def register_datasets(deployment):
    site = deployment.directory / "site"
    site.mkdir()
    deployment.start_all_nodes()
    for name in ("GRCh37", "GRCh38"):
        call_api("PUT", f"/v1/assemblies/{name}?wait=60", {"allow_missing_reference": True})
    for name, address in SITE_ADDRESSES.items():
        body = {"url": f"http://{address}/", "max_concurrent_reads": 20, "max_read_duration_s": 1}
        call_api("PUT", f"/v1/sites/{name}", body)
    for name in ("old", "new"):
        write_cohort(site, name, [f"P{index}" for index in range(10)])
    write_cohort(site, "genomes", ["LAB-20391", "LAB-20393"])
    write_cohort(site, "withdrawn", ["LAB-30001", "LAB-30002"])
    write_table(site / "withdrawn.tsv", "sample withdrawn", "LAB-30001 yes")
    write_cohort(site, "later", ["LAB-30001", "LAB-30003"])
    for name, paths in [
        ("exomes", [write_cohort(site, "exomes", ["LAB-20391", "LAB-20392"])]),
        ("summary", [write_cohort(site, "A", ["A"])]),
        ("trios", [write_trio(site, index) for index in range(20)]),
    ]:
        write_table(site / f"{name}.tsv", *paths)
        deployment.run_command("summarize", "--manifest", f"{name}.tsv", "--output", name)
    subprocess.run(["sh", "-ec", "rm A.vcf.gz.tbi; tabix -C A.vcf.gz"], cwd=site, check=True)
    for name, arguments in ARGUMENTS.items():
        deployment.run_command("dataset", "add", name, "--whole-genome", *arguments.split())
    deployment.run_command("admin", "backup", deployment.directory / "backup")


def main(binary, archive):
    with tempfile.TemporaryDirectory() as name:
        with Deployment(binary, Path(name)) as deployment:
            register_datasets(deployment)
        # This format keeps the fractions of a second, which are in each ETag.
        script = 'tar -cSJf "$0" --format=posix --numeric-owner c? site backup'
        subprocess.run(["sh", "-ec", script, archive], cwd=name, check=True)


if __name__ == "__main__":
    main(*(Path(argument).resolve() for argument in sys.argv[1:]))
