"""Target files and manifests that are misread or refused, and a list that is too large."""

import fedvar

from .harness import check_promise, format_snv, mark_known_bug


@mark_known_bug("absent-38: depths that are all 0, without decimals or a track line, are taken for placeholders")
def test_depths_that_are_all_zero(federation):
    path = federation.write_vcf("panel", "P1", [format_snv(100)])
    federation.write_table("depths.bed", "chr1 0 200 0", "chr1 2000 3000 0")
    if not federation.is_refused(path, "--targets", "depths.bed", whole_genome=False):
        federation.check_not_absent(variant="chr1-2550-A-G")


@mark_known_bug("input-35: a manifest with a column of notes is refused")
def test_manifest_with_notes(federation):
    path = federation.write_vcf("lab", "P1", [format_snv(100)])
    federation.write_table("manifest.tsv", "path notes", f"{path} rerun")
    process = federation.add_dataset("--manifest", "manifest.tsv", check=False)
    assert process.returncode == 0 or "notes" in process.stderr, process.stderr
    check_promise(process.returncode == 0, process.stderr)


@mark_known_bug("input-32: a list with combine is one request, whose body has at most 32 MiB")
def test_combined_list_with_long_entries(federation):
    federation.add_dataset(federation.write_vcf("lab", "P1", [format_snv(100)]))
    entry = "chr1-100-A-G" + " ALSO=NM_000001.2(ABC1):c.1234+56A>G" * 4
    with fedvar.Client(federation.service.urls, federation.service.token) as client:
        assert client.count([entry], combine="any", assembly="GRCh38")
        try:
            client.count([entry] * 220_000, combine="any", assembly="GRCh38")
        except fedvar.ApiError as error:
            assert error.status == 413, error
            check_promise(False, error)
