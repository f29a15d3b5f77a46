"""A row is refused if its change is another variant than its rsID or its coordinates."""

import pytest
from support.federation import format_snv, start_federation
from support.genes import Gene, register_genes, register_records
from support.sample_data import write_reference


@pytest.mark.parametrize("title", ["HGVSc", "HGVS cDNA"])
@pytest.mark.parametrize("prefix", ["NM_000001.2:", "NM_000001:", "NM_000001.1(ABC1):", "ABC1 ", "ABCC1X:", ""])
def test_change_that_contradicts_the_identifier_is_refused(client, tmp_path, title, prefix):
    path = tmp_path / "list.csv"
    rows = ["rs11,"] * 9 + [f"rs11,{prefix}{change}" for change in ("c.7A>G", "c.7A>C", "c.8C>T", "c.8G>T")]
    path.write_text("\n".join([f"rsID,{title}", *rows]))
    entries = client.count(client.read_variants(path, assembly="GRCh38"), assembly="GRCh38")["variants"]
    assert [entry.get("verdict") for entry in entries[:-3]] == ["present"] * 10
    assert [entry.get("error", {}).get("code") for entry in entries[-3:]] == ["ambiguous_variant"] * 3


# The main transcript has c.1 at 301, and 120 coding bases. The other has c.1 at 281, and an intron from 601 to 800.
TWO_TRANSCRIPTS = """##gff-version 3
chr1 . gene 1 1000 . + . ID=g1;Name=GENE1
chr1 . mRNA 251 1000 . + . ID=t1;Parent=g1;transcript_id=NM_000001.1;tag=MANE_Select
chr1 . exon 251 1000 . + . Parent=t1
chr1 . CDS 301 420 . + 0 Parent=t1
chr1 . mRNA 1 1000 . + . ID=t2;Parent=g1;transcript_id=NM_000002.1
chr1 . exon 1 600 . + . Parent=t2
chr1 . exon 801 1000 . + . Parent=t2
chr1 . CDS 281 600 . + 0 Parent=t2
chr1 . CDS 801 900 . + 1 Parent=t2"""


def test_change_on_another_transcript_is_compared(tmp_path):
    expected = {
        "rs501 ALSO=GENE1 c.221A>G": "present",
        "rs501 ALSO=GENE1 c.221A>C": "ambiguous_variant",
        "rs501 ALSO=GENE1 c.225A>G": "ambiguous_variant",
        "rs601 ALSO=GENE1 c.320+1A>G": "present",
        "rs601 ALSO=GENE1 c.320+5A>G": "ambiguous_variant",
        # A legacy number, which no transcript has.
        "rs501 ALSO=GENE1 c.20210A>G": "present",
        # In the promoter of the main transcript. On the other, this position is 81.
        "rs101 ALSO=GENE1 c.-200A>G": "present",
        "rs101 ALSO=GENE1 c.-196A>G": "ambiguous_variant",
    }
    with start_federation(tmp_path) as federation:
        positions = [101, 501, 601]
        identifiers = [f"chr1 {position} rs{position} A G . . ." for position in positions]
        titles = "#CHROM POS ID REF ALT QUAL FILTER INFO"
        assembly = {
            "reference_url": write_reference(tmp_path / "reference.fa", "chr1", "ACGT" * 300),
            "annotation_url": federation.write_table("genes.gff3", TWO_TRANSCRIPTS).as_uri(),
            "identifiers_url": federation.write_table("identifiers.vcf", titles, *identifiers).as_uri(),
        }
        federation.service.register_resource("assemblies/GRCh38", assembly)
        federation.add_dataset(federation.write_vcf("P1", "P1", map(format_snv, positions)))
        entries = federation.get_result(variants=list(expected))["variants"]
    assert {entry["input"]: entry.get("verdict") or entry["error"]["code"] for entry in entries} == expected


@pytest.mark.parametrize("strand", "+-")
def test_change_on_a_missing_transcript_is_compared_with_its_gene(federation, strand):
    gene, other_gene = Gene(strand, dict.fromkeys(range(10, 14), "GGG")), Gene(strand, seed=2, offset=9000)
    register_genes(federation, [gene, other_gene], gene.format_annotation())
    register_records(federation, [gene.format_record(gene.map_codon(10), 1, "A")])

    def format_entry(owner, position, change, base="A"):
        contig, anchor_position, _, ref, alt = owner.format_record(position, 1, base).split()[:5]
        return f"{contig}:{anchor_position}:{ref}:{alt} ALSO={change}"

    position, change = gene.map_codon(10), "c.28G>A"
    distant_position = other_gene.bases.index("G", 7000 if strand == "+" else 1000) + 1
    expected = {
        format_entry(gene, position, f"NM_1.0:{change}"): "present",
        format_entry(gene, position, f"NM_9.1(GENE1):{change}"): "present",
        # The older version can have one codon less.
        format_entry(gene, position + 3, f"NM_1.0:{change}"): "absent",
        format_entry(gene, position + 1, f"NM_1.0:{change}"): "ambiguous_variant",
        format_entry(gene, position, f"NM_1.0:{change}", "T"): "ambiguous_variant",
        format_entry(gene, gene.bases.index("G", 3000) + 1, f"NM_1.0:{change}"): "ambiguous_variant",
        format_entry(other_gene, distant_position, f"NM_1.0:{change}"): "ambiguous_variant",
        format_entry(other_gene, distant_position, f"NM_9.1(GENE1):{change}"): "ambiguous_variant",
        format_entry(other_gene, distant_position, "GENE1 c.20210G>A"): "ambiguous_variant",
        format_entry(other_gene, distant_position, f"NM_9.1:{change}"): "absent",
    }
    entries = federation.get_result(variants=list(expected))["variants"]
    assert {entry["input"]: entry.get("verdict") or entry["error"]["code"] for entry in entries} == expected
