"""An assembly whose ID names no build. With a human reference, only a release up to 0.4 has registered one."""

import pytest
from support.federation import format_snv
from support.sources import write_sources


def test_id_that_contains_a_build_and_is_no_alias_is_refused(federation):
    for name in ("GRCh38p14", "GRCh38_no_alt"):
        process = federation.run_command("admin", "assembly", "add", name, "--allow-missing-reference", check=False)
        assert process.returncode != 0 and "must be GRCh38" in process.stderr, process.stderr


@pytest.mark.parametrize("is_summary", [False, True])
def test_build_that_the_datasets_declare_is_compared_with_a_stated_one(federation, is_summary):
    federation.service.register_resource("assemblies/ref38", {"allow_missing_reference": True})
    records = [format_snv(100), format_snv(5_000_000, "0/1", "chrX")]
    path = federation.write_vcf("lab", "P1", records, ["##contig=<ID=chr1,length=248956422>"])
    federation.add_dataset(*(write_sources(federation, [path])[2] if is_summary else [path]), "--assembly", "ref38")
    for build in ("GRCh38", "GRCh37"):
        list_path = federation.write_vcf("list", "", ["chr1 200 . A G . . ."], [f"##reference={build}"])
        (federation.directory / "list.bed").write_text(f"track db={build}\nchr1\t199\t200\n")
        for option in (f"--variants-file={list_path}", "--regions-file=list.bed"):
            process = federation.run_command("query", "count", "--assembly", "ref38", option, check=False)
            output = (process.stdout + process.stderr).lower()
            assert ("absent" in output, "states assembly grch37" in output) == (build == "GRCh38", build == "GRCh37"), (
                output
            )
        process = federation.run_command(
            "annotate", list_path, "--assembly", "ref38", "-o", f"{build}.vcf", check=False
        )
        assert (process.returncode == 0, "states assembly GRCh37" in process.stderr) == (
            build == "GRCh38",
            build == "GRCh37",
        )
    assert federation.run_query(assembly="ref38", variant="chrX:20000:A:G")["error"]["code"] == "unsupported_target"
