"""A random gene of three exons and an optional fourth, on either strand."""

import random

BASE_COUNT = 9000
CODING_PARTS = [(201, 350), (601, 750), (1001, 1150)]
# In frame, in the second intron.
OPTIONAL_EXON = (851, 880)
# Further than a variant can be downstream.
DISTANT_EXON = (8001, 8030)
COMPLEMENTS = str.maketrans("ACGT", "TGCA")


class Gene:
    """Its positions are those of the transcript's strand. `codons` are by their numbers in the main transcript."""

    def __init__(self, strand="+", codons=None, contig="chr1", seed=1, offset=0):
        self.strand, self.contig, self.offset = strand, contig, offset
        generator = random.Random(seed)
        bases = generator.choices("ACGT", k=BASE_COUNT)
        for start, end in [*CODING_PARTS, OPTIONAL_EXON, DISTANT_EXON]:
            # No codon is a stop in either genetic code, and each starts with CA only in the two further exons.
            for position in range(start, end, 3):
                codon = generator.choice("CG") + generator.choice("CGT") + generator.choice("ACGT")
                bases[position - 1 : position + 2] = codon if (start, end) in CODING_PARTS else "CAG"
            bases[start - 3 : start - 1], bases[end : end + 2] = "AG", "GT"
        for number, codon in ({1: "ATG", 150: "TAA"} | (codons or {})).items():
            position = self.map_codon(number)
            bases[position - 1 : position + 2] = codon
        self.bases = "".join(bases)

    @staticmethod
    def map_codon(number):
        return CODING_PARTS[(number - 1) // 50][0] + (number - 1) % 50 * 3

    def orient_bases(self, bases):
        return bases if self.strand == "+" else bases[::-1].translate(COMPLEMENTS)

    def orient_span(self, start, end):
        span = (start, end) if self.strand == "+" else (BASE_COUNT + 1 - end, BASE_COUNT + 1 - start)
        return tuple(self.offset + position for position in span)

    def format_region(self, start=1, end=BASE_COUNT):
        return "{}:{}-{}".format(self.contig, *self.orient_span(start, end))

    def format_line(self, kind, span, attributes, phase="."):
        fields = [self.contig, ".", kind, *self.orient_span(*span), ".", self.strand, phase, attributes]
        return " ".join(map(str, fields))

    def format_gene(self, name="GENE1", gene_id="g1", attributes=""):
        return self.format_line("gene", (101, 8100), f"ID={gene_id};Name={name}{attributes}")

    def format_transcript(self, name="NM_1.1", attributes="", parts=CODING_PARTS, gene_id="g1", utr_length=50):
        """Returns its lines. Its exons are the coding `parts`, with a UTR at each end."""
        exons = [list(part) for part in parts]
        exons[0][0] -= utr_length
        exons[-1][1] += utr_length
        span = (exons[0][0], exons[-1][1])
        return [
            self.format_line("mRNA", span, f"ID=rna-{name};Parent={gene_id}{attributes}"),
            *(self.format_line("exon", exon, f"Parent=rna-{name}") for exon in exons),
            *(self.format_line("CDS", part, f"Parent=rna-{name}", 0) for part in parts),
        ]

    def format_annotation(self):
        return [self.format_gene(), *self.format_transcript(attributes=";tag=MANE_Select")]

    def format_record(self, start, deleted_count, inserted, calls="0/1"):
        """Returns the VCF line of an edit. `inserted` can be a symbolic allele."""
        first, last = self.orient_span(start, start + deleted_count - 1)
        sequence = "N" * self.offset + self.orient_bases(self.bases)
        anchor, deleted = sequence[first - 2], sequence[first - 1 : last]
        if inserted.startswith("<"):
            return f"{self.contig} {first - 1} . {anchor} {inserted} . PASS END={last} GT {calls}"
        alternate = anchor + self.orient_bases(inserted)
        return f"{self.contig} {first - 1} . {anchor}{deleted} {alternate} . PASS . GT {calls}"


def write_sequences(federation, name, sequences):
    """Writes a FASTA file of several contigs and its index, and returns the file's URL."""
    text, index_lines = "", []
    for contig, sequence in sequences.items():
        text += f">{contig}\n"
        index_lines.append(f"{contig} {len(sequence)} {len(text)} {len(sequence)} {len(sequence) + 1}")
        text += f"{sequence}\n"
    (federation.directory / name).write_text(text)
    federation.write_table(f"{name}.fai", *index_lines)
    return (federation.directory / name).as_uri()


def register_genes(federation, genes, annotation_lines, assembly="GRCh38"):
    """The `genes` of one contig are adjacent, in their order."""
    sequences = {}
    for gene in genes:
        sequences[gene.contig] = sequences.get(gene.contig, "") + gene.orient_bases(gene.bases)
    annotation_url = federation.write_table(f"{assembly}.gff3", *annotation_lines).as_uri()
    body = {"reference_url": write_sequences(federation, f"{assembly}.fa", sequences), "annotation_url": annotation_url}
    federation.service.register_resource(f"assemblies/{assembly}", body)


def register_records(federation, records, samples="P1", dataset_id="lab"):
    records = sorted(records, key=lambda line: (line.split()[0], int(line.split()[1])))
    federation.add_dataset(federation.write_vcf(dataset_id, samples, records), dataset_id=dataset_id)
