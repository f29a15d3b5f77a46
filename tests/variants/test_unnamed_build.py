"""An assembly whose ID names no build. With a human reference, only a release up to 0.4 has registered one."""

import pytest
from support.federation import format_snv
from support.known_bugs import check_promise


def test_id_that_contains_a_build_and_is_no_alias_is_refused(federation):
    for name in ("GRCh38p14", "GRCh38_no_alt"):
        process = federation.run_command("admin", "assembly", "add", name, "--allow-missing-reference", check=False)
        assert process.returncode != 0 and "must be GRCh38" in process.stderr, process.stderr


@pytest.mark.known_bug("targets-113", "a client compares a list's stated build only with the assembly's ID")
def test_list_of_another_build_is_refused(federation):
    federation.service.register_resource("assemblies/ref38", {"allow_missing_reference": True})
    path = federation.write_vcf("lab", "P1", [format_snv(100)], ["##contig=<ID=chr1,length=248956422>"])
    federation.add_dataset(path, "--assembly", "ref38")
    list_path = federation.write_vcf("list", "", ["chr1 200 . A G . . ."], ["##reference=GRCh37"])
    process = federation.run_command("query", "count", "--assembly", "ref38", "--variants-file", list_path, check=False)
    check_promise("absent" not in process.stdout, process.stdout)
