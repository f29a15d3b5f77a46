"""Lists for which another question is answered, or of which a name is sent."""

import fedvar
from conftest import write_reference

from .harness import check_promise, format_snv, mark_known_bug


def parse_list(federation, *lines):
    with fedvar.Client(federation.service.urls, federation.service.token) as client:
        return client.read_variants(federation.write_table("list.tsv", *lines), assembly="GRCh38")


@mark_known_bug("input-18: an rsID, a c. change or a nearby indel beside a row's coordinates is not compared with them")
def test_other_variant_beside_the_coordinates(federation):
    federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100)]))
    variants = parse_list(federation, "CHROM POS REF ALT HGVSg", "1 200 AC A NC_000001.11:g.100A>G")
    federation.check_not_absent(variants=variants)


@mark_known_bug("input-7: a name of one word in the gene's column is sent")
def test_name_in_the_gene_column(federation):
    entries = parse_list(federation, "Gene cDNA", "KIT c.7A>G", "SURNAME c.7A>G")
    check_promise("SURNAME" not in str(entries), entries)


@mark_known_bug("input-17: without a reference, a position on hg19's chrM is read as rCRS")
def test_hg19_mitochondrial_target_without_a_reference(federation):
    federation.service.register_resource("assemblies/GRCh37", {"allow_missing_reference": True})
    path = federation.write_vcf("P1", "P1", [format_snv(3243, "1", "MT")], ["##contig=<ID=MT,length=16569>"])
    federation.add_dataset(path, "--assembly", "GRCh37")
    federation.check_not_absent(assembly="GRCh37", target="chrM:3244:A:G (hg19)")


@mark_known_bug("input-17: a BED file on hg19's chrM is read as rCRS")
def test_hg19_mitochondrial_bed_file(federation):
    reference_url = write_reference(federation.directory / "reference.fa", "MT", "A" * 16_569)
    federation.service.register_resource("assemblies/GRCh37", {"reference_url": reference_url})
    federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(3243, "1", "MT")]), "--assembly", "GRCh37")
    path = federation.write_table("regions.bed", "track db=hg19", "chrM 3243 3244")
    options = ["--assembly", "GRCh37", "--regions-file", path, "--format", "json"]
    output = federation.run_command("query", "count", *options, check=False).stdout
    check_promise('"absent"' not in output, output)


@mark_known_bug("input-21: an indel within 100 bases of its GRCh37 position is taken to be on GRCh37")
def test_indel_near_its_position_on_another_assembly(federation):
    entries = parse_list(federation, "Variant GRCh37_location", "1-500-GCA-G 1:580")
    check_promise(entries == ["1-500-GCA-G"], entries)


@mark_known_bug("input-19: combine counts a symbolic call without an end once for each entry's END")
def test_combined_ends_of_a_call_without_an_end(federation):
    federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100), "chr1 200 . A <DEL> . PASS . GT 0/1"]))
    result = federation.get_result(variants=["1-200-A-<DEL> END=500", "1-200-A-<DEL> END=900"], combine="any")
    check_promise(result["allele_count"] != 2, result)
