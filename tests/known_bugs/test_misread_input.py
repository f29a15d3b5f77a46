"""Targets and lists for which another question is answered."""

import fedvar
import pytest
from conftest import write_reference

from .harness import check_promise, format_snv, mark_known_bug


def register_mitochondrial_variant(federation, **assembly):
    """Registers m.3243A>G on GRCh37 with the rCRS. On UCSC hg19's chrM, its position is 3,244."""
    assembly["reference_url"] = write_reference(federation.directory / "reference.fa", "chrM", "A" * 16_569)
    federation.service.register_resource("assemblies/GRCh37", assembly)
    federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(3243, "1", "chrM")]), "--assembly", "GRCh37")


def parse_list(federation, *lines):
    with fedvar.Client(federation.service.urls, federation.service.token) as client:
        return client.read_variants(federation.write_table("list.tsv", *lines), assembly="GRCh38")


@mark_known_bug("input-17: a target on hg19's chrM is looked up on the rCRS")
def test_target_on_hg19_mitochondrial_sequence(federation):
    register_mitochondrial_variant(federation)
    federation.check_not_absent(assembly="GRCh37", variant="chrM:3244:A:G (hg19)")


@mark_known_bug("input-17: an identifiers file on hg19's chrM is applied to the rCRS")
def test_identifiers_on_hg19_mitochondrial_sequence(federation):
    path = federation.write_table("identifiers.vcf", "##contig=<ID=chrM,length=16571>", "chrM 3244 rs11 A G . . .")
    register_mitochondrial_variant(federation, identifiers_url=path.as_uri())
    federation.check_not_absent(assembly="GRCh37", target="rs11")


@mark_known_bug("input-18: a list's cell with a second variant or an unknown assembly is ignored")
@pytest.mark.parametrize(("title", "cell"), [("HGVSg", "NC_000001.11:g.100A>G"), ("Build", "old")])
def test_cell_that_contradicts_the_coordinates(federation, title, cell):
    federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100)]))
    federation.check_not_absent(variants=parse_list(federation, f"CHROM POS REF ALT {title}", f"1 200 A G {cell}"))


@mark_known_bug("input-18: a gene's change is on its main transcript although another line states a transcript")
def test_transcript_on_another_line(federation):
    entries = parse_list(federation, "NM_000002.1(ABC1):c.5A>G", "ABC1:c.7A>G")
    check_promise(entries[1] != "ABC1:c.7A>G", entries)


@mark_known_bug("input-19: a symbolic allele with END matches every end at its position")
def test_deletion_with_another_end(federation):
    federation.add_dataset(federation.write_vcf("P1", "P1", ["chr1 1000 . N <DEL> . PASS END=1100 GT 0/1"]))
    result = federation.get_result(variant="1-1000-N-<DEL> END=900000")
    check_promise(result["verdict"] != "present", result)


@mark_known_bug("input-7: a name of one word in the contig's column is sent")
def test_name_in_the_contig_column(federation):
    entries = parse_list(federation, "CHROM POS REF ALT", "1 100 A G", "Surname 200 A G")
    check_promise("Surname" not in str(entries), entries)
