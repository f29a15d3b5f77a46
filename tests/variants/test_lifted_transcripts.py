"""Changes in the transcripts that GENCODE lifts to another assembly."""

import random

import pytest
from support.sample_data import write_reference


@pytest.mark.parametrize(
    ("remap_status", "exon_end", "expected"),
    [
        ("partial", 1394, "unmappable_position"),
        ("full_fragment", 1406, "unmappable_position"),
        ("full_contig", 1400, "present"),
    ],
)
def test_change_in_lifted_transcript(federation, remap_status, exon_end, expected):
    """c.310 is at 3,010. The first exon has its original length only if it ends at 1,400."""
    # Without T, no frame has a stop codon.
    sequence = "".join(random.Random(1).choices("ACG", k=4000))
    gene = f'gene_id "ENSG00000000001.1_1"; gene_name "GENE1"; remap_status "{remap_status}";'
    transcript = f'{gene} transcript_id "ENST00000000001.1_1"; tag "MANE_Select";'
    features = [
        "transcript 1001 3400",
        f"exon 1001 {exon_end}",
        f"CDS 1101 {exon_end}",
        "exon 3001 3400",
        "CDS 3001 3300",
    ]
    lines = [f"chr1 . {feature} . + 0 ".replace(" ", "\t") + transcript for feature in features]
    path = federation.directory / "genes.gtf"
    path.write_text("\n".join([f"chr1\t.\tgene\t1001\t3400\t.\t+\t.\t{gene}", *lines, ""]))
    reference_url = write_reference(federation.directory / "reference.fa", "chr1", sequence)
    federation.service.register_resource(
        "assemblies/GRCh38", {"reference_url": reference_url, "annotation_url": path.as_uri()}
    )
    record = f"chr1 3009 . {sequence[3008:3010]} {sequence[3008]} . PASS . GT 0/1"
    federation.add_dataset(federation.write_vcf("P1", "P1", [record]))
    document = federation.run_query(variant="GENE1 c.310del")
    assert (document["error"]["code"] if "error" in document else document["result"]["verdict"]) == expected
