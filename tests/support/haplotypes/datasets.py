"""Writes the files that a pipeline makes of the loci."""

import subprocess
from pathlib import Path

from support.haplotypes.loci import EXCLUDED_PERSON, PEOPLE, SPELLINGS
from support.haplotypes.sequences import apply_edits, format_alleles
from support.paths import BINARY

JOINT_COMMANDS = {
    "joint": ["view"],
    "norm_split": ["norm", "-m-any", "-f", "{reference}"],
    "norm_atomize": ["norm", "-a", "-f", "{reference}"],
}
LAYOUTS = [*JOINT_COMMANDS, "trimmed", "gvcf", "all_sites", "plain", "merged"]
REFERENCE_CALL_LAYOUTS = ["gvcf", "all_sites"]
HEADER = """##fileformat=VCFv4.2
##contig=<ID=chr1,length={length}>
##INFO=<ID=END,Number=1,Type=Integer,Description="End">
##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">
##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Depth">
"""


def format_genotype(alleles, is_phased):
    return "{}|{}".format(*alleles) if is_phased else "{}/{}".format(*sorted(alleles))


def render_records(reference, loci, people, spelling):
    """Returns POS, REF, ALT, INFO and the calls of each variant line of `people`."""
    records = []
    for locus in loci:
        edits_by_person = {}
        for person in people:
            name = SPELLINGS[-2 - [*PEOPLE, EXCLUDED_PERSON].index(person)] if spelling == "mixed" else spelling
            edits_by_person[person] = [locus.edits[name, sequence] for sequence in locus.haplotypes[person]]
        edits = sorted({edit for pair in edits_by_person.values() for items in pair for edit in items})
        for group in filter(None, [edits] if spelling == "haplotype" else [[edit] for edit in edits]):
            start = min(format_alleles(reference, edit)[0] for edit in group) - 1
            end = max(edit[1] for edit in group)
            calls = []
            for person, pair in edits_by_person.items():
                alleles = [sum(index for index, edit in enumerate(group, 1) if edit in items) for items in pair]
                is_missing = person in PEOPLE and set(locus.uncallable_bases) & set(range(start, end))
                calls.append("./.:0" if is_missing else f"{format_genotype(alleles, locus.is_phased)}:30")
            alternates = ",".join(apply_edits(reference, start, end, [edit]) for edit in group)
            records.append((start + 1, reference[start:end], alternates, ".", calls))
    return records


def render_reference_calls(reference, records, uncallable_bases, has_blocks):
    listed_bases = {base for position, text, *_ in records for base in range(position - 1, position - 1 + len(text))}
    runs = []
    for base in range(len(reference)):
        call = "./.:0" if base in uncallable_bases else "0/0:30"
        if base in listed_bases:
            continue
        if has_blocks and runs and runs[-1][1:] == [base, call]:
            runs[-1][1] += 1
        else:
            runs.append([base, base + 1, call])
    if has_blocks:
        return [(start + 1, reference[start], "<*>", f"END={end}", [call]) for start, end, call in runs]
    return [(start + 1, reference[start], ".", ".", [call]) for start, _, call in runs]


def run_tool(*arguments, directory=None):
    process = subprocess.run(list(map(str, arguments)), cwd=directory, capture_output=True, text=True)
    if process.returncode:
        raise RuntimeError(f"{arguments} exited with {process.returncode}: {process.stderr}")


def run_bcftools(output_path, *arguments):
    run_tool("bcftools", *arguments, "-Ov", "-o", f"{output_path}.unsorted")
    run_tool("bcftools", "sort", "-T", f"{output_path}.sort", "-Oz", "-o", output_path, f"{output_path}.unsorted")
    run_tool("tabix", "-p", "vcf", output_path)
    return output_path


def write_vcf(path, reference, people, records):
    lines = ["\t".join(["#CHROM", "POS", "ID", "REF", "ALT", "QUAL", "FILTER", "INFO", "FORMAT", *people])]
    for position, text, alternates, info, calls in sorted(records):
        lines.append("\t".join(["chr1", str(position), ".", text, alternates, ".", "PASS", info, "GT:DP", *calls]))
    path.write_text(HEADER.format(length=len(reference)) + "\n".join(lines) + "\n")
    run_tool("bgzip", path)
    run_tool("tabix", "-p", "vcf", f"{path}.gz")
    return Path(f"{path}.gz")


def render_dataset(directory, reference, reference_path, loci, spelling, layout):
    """Writes the files of PEOPLE. Returns their paths, and the bases that the dataset's targets must exclude."""
    uncallable_bases = {base for locus in loci for base in locus.uncallable_bases}
    if layout in JOINT_COMMANDS or layout == "trimmed":
        people = [*PEOPLE, EXCLUDED_PERSON]
        path = write_vcf(directory / "all.vcf", reference, people, render_records(reference, loci, people, spelling))
        if layout == "trimmed":
            options = ["view", "--trim-alt-alleles", path, "-s"]
            return [run_bcftools(directory / f"{person}.vcf.gz", *options, person) for person in PEOPLE], set()
        options = [option.format(reference=reference_path) for option in JOINT_COMMANDS[layout]]
        path = run_bcftools(directory / "processed.vcf.gz", *options, path)
        return [run_bcftools(directory / "cohort.vcf.gz", "view", "-s", ",".join(PEOPLE), path)], set()
    paths = []
    for person in PEOPLE:
        records = render_records(reference, loci, [person], spelling)
        if layout in REFERENCE_CALL_LAYOUTS:
            own_bases = {base for locus in loci for base in locus.own_uncallable_bases.get(person, [])}
            records += render_reference_calls(reference, records, uncallable_bases | own_bases, layout == "gvcf")
        paths.append(write_vcf(directory / f"{person}.vcf", reference, [person], records))
    if layout == "merged":
        paths = [run_bcftools(directory / "cohort.vcf.gz", "merge", "-m", "none", "--missing-to-ref", *paths)]
    else:
        # A failed run leaves such a file, whose person must be no witness where the others are not.
        paths.append(write_vcf(directory / "empty.vcf", reference, ["EMPTY"], []))
    return paths, uncallable_bases if layout in ("plain", "merged") else set()


def list_registrations(root, paths, reference_path, base_count, excluded_bases):
    """Returns the fields of registrations that must give equal answers, by name."""
    directory, settings = paths[0].parent, {}
    if excluded_bases:
        edges = sorted({0, base_count} | (excluded_bases ^ {base + 1 for base in excluded_bases}))
        lines = [f"chr1\t{start}\t{end}\n" for start, end in zip(edges[::2], edges[1::2], strict=True)]
        (directory / "targets.bed").write_text("".join(lines))
        settings["targets_path"] = f"{directory.name}/targets.bed"
    names = [str(path.relative_to(root)) for path in paths]
    (directory / "files.tsv").write_text("\n".join(names) + "\n")
    options = ["--manifest", directory / "files.tsv", "--output", directory / "summary", "--reference", reference_path]
    run_tool(BINARY, "summarize", *options, directory=root)
    registrations = {
        "files": {"files": [{"path": name} for name in names]} | settings,
        "summary": {"summary_path": f"{directory.name}/summary"} | settings,
    }
    if (directory / "processed.vcf.gz").exists():
        (directory / "samples.tsv").write_text(f"sample\twithdrawn\n{EXCLUDED_PERSON}\tyes\n")
        files = [{"path": f"{directory.name}/processed.vcf.gz"}]
        registrations["withdrawal"] = {"files": files, "samples_path": f"{directory.name}/samples.tsv"}
    return registrations
