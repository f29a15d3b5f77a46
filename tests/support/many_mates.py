"""A dataset with one unpaired breakend more than `MAX_UNPAIRED_LINK_COUNT`."""

LINK_COUNT = 500_001


def write_many_mates(federation):
    """The records are at chr1:1000, chr1:1001 and so on, and their mates at chr2:1 to chr2:500001."""
    records = []
    for index in range(0, LINK_COUNT, 100):
        alleles = ",".join(f"A[chr2:{mate + 1}[" for mate in range(index, min(index + 100, LINK_COUNT)))
        records.append(f"chr1 {1000 + index // 100} . A {alleles} . PASS . GT 0/1")
    records += [f"{contig} 950000 . A <DEL> . PASS END=951000 GT 0/1" for contig in ("chr1", "chr2")]
    return federation.write_vcf("A", "A", records)
