"""Lists for which another question is answered, or of which a name is sent."""

import fedvar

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
