"""A gene whose main transcript and second transcript each have an exon of their own, and an N before the gene."""

from support.sample_data import write_reference

FIRST_EXON, MAIN_EXON, OTHER_EXON = (201, 299), (401, 499), (601, 699)
# C>T at these positions changes CAA to a stop codon.
MAIN_STOP_POSITION, OTHER_STOP_POSITION = MAIN_EXON[0] + 3, OTHER_EXON[0] + 3
OTHER_STOP_CHANGE = "NM_900002.1:c.103C>T"
DELETION_AFTER_N = "chr1:g.101_103del"


def write_genome(directory):
    """Returns the URL of the reference."""
    bases, codons = list("ACGT" * 250), "GCTCAAGAAGTG" * 8
    for (start, end), exon in [(FIRST_EXON, "ATG" + codons), (MAIN_EXON, codons + "TAA"), (OTHER_EXON, codons + "TAA")]:
        bases[start - 3 : end + 2] = "AG" + exon + "GT"
    bases[99] = "N"
    return write_reference(directory / "genome.fa", "chr1", "".join(bases))


def write_annotation(directory, main_version, is_other_main=False):
    """Returns its URL."""
    features = [("gene", FIRST_EXON[0], OTHER_EXON[1], ".", "ID=GENEA;Name=GENEA")]
    transcripts = [(f"NM_900001.{main_version}", MAIN_EXON), ("NM_900002.1", OTHER_EXON)]
    for name, last_exon in transcripts:
        tag = ";tag=MANE Select" if (last_exon == OTHER_EXON) == is_other_main else ""
        features.append(("mRNA", FIRST_EXON[0], last_exon[1], ".", f"ID={name};Parent=GENEA;transcript_id={name}{tag}"))
        for exon in (FIRST_EXON, last_exon):
            features += [("exon", *exon, ".", f"Parent={name}"), ("CDS", *exon, "0", f"Parent={name}")]
    lines = ["##gff-version 3", *("chr1\t.\t{}\t{}\t{}\t.\t+\t{}\t{}".format(*feature) for feature in features)]
    path = directory / f"genes{main_version}{'-other' * is_other_main}.gff3"
    path.write_text("\n".join(lines) + "\n")
    return path.as_uri()


def format_records(carrier_count):
    """Returns both stop codons, the deletion and an SNV of Y, each with that many of four people as carriers."""
    calls = " ".join(["0/1"] * carrier_count + ["0/0"] * (4 - carrier_count))
    variants = ["chr1 100 . NACG N", f"chr1 {MAIN_STOP_POSITION} . C T", f"chr1 {OTHER_STOP_POSITION} . C T"]
    variants += ["chrX 5000000 . A G", "chrY 5000000 . A G"]
    return [f"{variant} . PASS . GT {calls}" for variant in variants]
