"""Seeded datasets on an autosome, X and Y, whose records gather at the edges of hot blocks, and queries of them."""

import random
from pathlib import Path

from support.simple_gene import HEADER_LINES, create_snv, format_record, format_variant

ASSEMBLY = "example"
CONTIGS = ["chr1", "chrX", "chrY"]
EDGES = [32_768, 65_536, 98_304]
BASE_COUNT = 130_000
PEOPLE = [f"P{index}" for index in range(6)]
SHEET_OPTIONS = ["--samples=sheet.tsv", "--sex-column=sex", "--queryable-columns=status", "--min-cohort-size=1"]
HIDING_OPTIONS = [{"pass_only": True}, {"calls": "high_quality"}, {"pass_only": True, "calls": "high_quality"}]


def register_assembly(federation, sequence):
    """Every contig has `sequence`."""
    path, index_lines, size = federation.directory / "reference.fa", [], len(sequence) + len(">chr1\n\n")
    path.write_text("".join(f">{contig}\n{sequence}\n" for contig in CONTIGS))
    for index, contig in enumerate(CONTIGS):
        index_lines.append(f"{contig}\t{len(sequence)}\t{index * size + 6}\t{len(sequence)}\t{len(sequence) + 1}\n")
    Path(f"{path}.fai").write_text("".join(index_lines))
    federation.service.register_resource(f"assemblies/{ASSEMBLY}", {"reference_url": path.as_uri()})


class RandomCohorts:
    """The dataset `genomes` has a gVCF for each person and one file of deletions. `joint` is one multi-sample file."""

    def __init__(self, federation, seed):
        self.federation, self.generator = federation, random.Random(seed)
        self.sequence = "".join(self.generator.choices("ACGT", k=BASE_COUNT))
        register_assembly(federation, self.sequence)
        offsets = [*range(-400, 400, 40), *range(2000, 30_000, 3000)]
        self.variants = [variant for edge in EDGES for offset in offsets for variant in self.draw_locus(edge + offset)]
        self.sources = {}
        self.write_sheet("sheet.tsv", [])
        self.files = {"genomes": [*map(self.write_gvcf, PEOPLE), self.write_deletions()], "joint": [self.write_joint()]}

    def write_sheet(self, sheet_name, withdrawn_names):
        statuses = ["affected", "affected", "control", "", "affected", ""]
        rows = [
            f"{name} {['male', 'female'][index % 2]} {statuses[index]} {'yes' if name in withdrawn_names else 'no'}"
            for index, name in enumerate(PEOPLE)
        ]
        self.federation.write_table(sheet_name, "sample sex status withdrawn", *rows)

    def draw_locus(self, position):
        """Returns an SNV, a deletion, or two adjacent SNVs."""
        deletion = (position, self.sequence[position - 1 : position + 2], self.sequence[position - 1])
        snvs = [create_snv(self.sequence, position + offset) for offset in (0, 1)]
        return self.generator.choice([snvs[:1], snvs[:1], [deletion], snvs])

    def draw_call(self, genotypes):
        return f"{self.generator.choice(genotypes)}:{self.generator.choice([4, 30, 30])}"

    def draw_status(self):
        return self.generator.choice(["PASS", "PASS", "LowQual"])

    def write_gvcf(self, person):
        records = []
        for contig in CONTIGS:
            start = 1
            carried = [variant for variant in self.variants if self.generator.random() < 0.06]
            for variant in [*carried, None]:
                end = variant[0] if variant else BASE_COUNT
                while start < end:
                    last = min(start + self.generator.choice([10, 100, 100, 400]), end - 1)
                    block, call = (start, self.sequence[start - 1], "<NON_REF>"), self.generator.choice([0, 0, 4, 30])
                    records.append(format_record(block, f"0/0:{call}", ".", "GT:DP", f"END={last}", contig))
                    start = last + 1
                if variant:
                    call = self.draw_call(["0/1", "0/1", "1/1", "./1"])
                    records.append(format_record(variant, call, self.draw_status(), "GT:DP", contig=contig))
                    start = variant[0] + len(variant[1])
        return self.federation.write_vcf(person, person, records, HEADER_LINES)

    def write_deletions(self):
        records = []
        for contig in CONTIGS:
            for edge in EDGES:
                start, end = edge - self.generator.randint(50, 600), edge + self.generator.randint(10, 100)
                calls = " ".join(self.generator.choices(["0/1", "0/0", "./."], [1, 3, 1], k=len(PEOPLE)))
                info = f"END={end};CIPOS=-200,200;CIEND=-200,200"
                records.append(format_record((start, "N", "<DEL>"), calls, self.draw_status(), "GT", info, contig))
        return self.federation.write_vcf("deletions", " ".join(PEOPLE), records, HEADER_LINES)

    def write_joint(self):
        records = []
        for contig in CONTIGS:
            for variant in self.variants:
                genotypes = self.generator.choice([["0/0"] * 6 + ["0/1", "1/1", "./1"], ["0/0"], ["0/0", "./.", "./."]])
                calls = " ".join(self.draw_call(genotypes) for _ in PEOPLE)
                records.append(format_record(variant, calls, self.draw_status(), "GT:DP", contig=contig))
        return self.federation.write_vcf("joint", " ".join(PEOPLE), records, HEADER_LINES)

    def register_datasets(self, form):
        """`form` is `files`, `file summaries` or `dataset summary`."""
        run_command = self.federation.run_command
        for dataset_id, source in self.files.items():
            if form == "file summaries":
                for name in source:
                    run_command("summarize", name, "--reference=reference.fa")
                source = [*source, "--summaries"]
            elif form == "dataset summary":
                self.federation.write_table("files.tsv", *source)
                run_command("summarize", "--manifest=files.tsv", f"--output={dataset_id}", "--reference=reference.fa")
                source = ["--summary", dataset_id]
            options = [*SHEET_OPTIONS, f"--assembly={ASSEMBLY}", "--replace"]
            self.federation.add_dataset(*source, *options, dataset_id=dataset_id)
            self.sources[dataset_id] = source

    def withdraw_people(self, dataset_id, names):
        """Registers the same files or summary with a new sheet."""
        self.write_sheet(f"{dataset_id}.tsv", names)
        options = [f"--samples={dataset_id}.tsv", *SHEET_OPTIONS[1:], f"--assembly={ASSEMBLY}", "--replace"]
        self.federation.add_dataset(*self.sources[dataset_id], *options, dataset_id=dataset_id)

    def draw_request(self):
        """Returns a query of one or both datasets, without further options."""
        choice, contig = self.generator.choice, self.generator.choice(CONTIGS)

        def draw_variant():
            position = choice(self.variants)[0]
            mnv = (position, self.sequence[position - 1 : position + 1])
            mnv += ("".join(create_snv(self.sequence, position + offset)[2] for offset in (0, 1)),)
            other_snv = create_snv(self.sequence, position + self.generator.randint(3, 1500))
            return format_variant(choice([choice(self.variants), choice(self.variants), mnv, other_snv]), contig)

        start = choice([choice(self.variants)[0] - 1, choice(EDGES) + self.generator.randint(100, 300)])
        region = f"{contig}:{start}-{start + choice([2, 20, 300])}"
        target = choice(
            [{"variant": draw_variant()}, {"variants": [draw_variant(), draw_variant()]}, {"region": region}]
        )
        datasets = choice([["genomes"], ["joint"], ["genomes", "joint"]])
        return {"assembly": ASSEMBLY, "kind": choice(["exists", "count", "records"]), "datasets": datasets} | target
