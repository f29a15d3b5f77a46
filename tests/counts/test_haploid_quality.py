"""A homozygous call with a depth of 5 to 9 has a high quality only in a male, outside the pseudoautosomal regions."""

import random

import pytest
from support.simple_gene import HEADER_LINES, format_record, list_people
from support.sources import register_source, write_sources

SHEET_OPTIONS = ("--samples=sheet.tsv", "--sex-column=sex", "--queryable-columns=status", "--min-cohort-size=1")
PSEUDOAUTOSOMAL_END = 2_781_479
# An indel has the ploidy of its anchor, so no site is at the edge.
START, END = PSEUDOAUTOSOMAL_END - 3010, PSEUDOAUTOSOMAL_END + 9000
SEXES = ["male", "female", ""]
COHORT_SIZE = 150


def test_depth_follows_the_sex(federation):
    federation.write_table("sheet.tsv", "sample sex status", "M male case", "F female case", "U  case")
    cases = [
        ("chr1", 5_000_000, "1/1:8:24 0/0:8:24 0/0:30:90", (0, 1, 1)),
        ("chrX", 50_000, "1/1:8:24 0/0:8:24 0/0:30:90", (0, 1, 1)),
        ("chrX", 5_000_000, "1/1:8:24 0/0:30:90 0/0:30:90", (1, 3, 0)),
        ("chrX", 5_001_000, "0/0:8:24 0/1:30:90 0/0:8:24", (1, 2, 0)),
        ("chrX", 5_002_000, "1/1:4:24 0/1:8:90 0/0:30:90", (0, 1, 2)),
        ("chrX", 5_003_000, "0/0:30:90 1/1:8:24 1/1:8:24", (0, 1, 2)),
        ("chrX", 5_004_000, "1/1:8:19 0/0:8:24 1:8:24", (1, 1, 1)),
        ("chrY", 5_000_000, "1/1:8:24 ./.:0:0 ./.:0:0", (1, 1, 0)),
    ]
    records = [
        format_record((position, "A", "G"), calls, keys="GT:DP:GQ", contig=contig)
        for contig, position, calls, _ in cases
    ]
    variants = [f"{contig}:{position}:A:G" for contig, position, *_ in cases]
    for source in write_sources(federation, [federation.write_vcf("cohort", "M F U", records)]):
        assert register_source(federation, source, *SHEET_OPTIONS).returncode == 0
        entries = federation.get_result(variants=variants, calls="high_quality")["variants"]
        names = ("carrier_count", "called_sample_count", "low_quality_carrier_count")
        assert [tuple(entry[name] for name in names) for entry in entries] == [case[3] for case in cases], source
        entries = federation.get_result(variants=variants)["variants"]
        assert [entry["low_quality_carrier_count"] for entry in entries] == [case[3][2] for case in cases], source


def write_files(federation, seed, prefix, select_depth):
    """Returns the names of a cohort's file and of gVCFs, and their variants. `select_depth` takes the sex, the
    position and the genotype of each call with the depth 8, and returns the depth that is written."""
    generator = random.Random(seed)
    sites = [(position, *generator.choice(["A G", "A G", "ACT A"]).split()) for position in range(START, END, 40)]

    def draw_call(person_index, position, genotype):
        depth, quality = generator.choice([4, 8, 8, 30, 30]), generator.choice([19, 99, 99, 99, "."])
        return (
            f"{genotype}:{select_depth(SEXES[person_index % 3], position, genotype) if depth == 8 else depth}:{quality}"
        )

    def create_record(site, calls, info="."):
        return format_record(site, calls, generator.choice(["PASS"] * 4 + ["LowQual"]), "GT:DP:GQ", info, "chrX")

    genotypes = ["0/0"] * 6 + ["0/1", "1/1", "1/1", "./."]
    records = [
        create_record(
            site, " ".join(draw_call(index, site[0], generator.choice(genotypes)) for index in range(COHORT_SIZE))
        )
        for site in sites[::2]
    ]
    names = [federation.write_vcf(f"{prefix}-cohort", list_people(COHORT_SIZE), records, HEADER_LINES)]
    for index in range(COHORT_SIZE, COHORT_SIZE + 6):
        own_sites = {site[0]: site for site in generator.sample(sites, 40)}
        records, start = [], START
        while start < END:
            if site := own_sites.get(start):
                records.append(create_record(site, draw_call(index, start, generator.choice(["0/1", "1/1"]))))
                start += len(site[1])
                continue
            edges = [position - 1 for position in [*own_sites, PSEUDOAUTOSOMAL_END + 1] if position > start]
            end = min([start + generator.randint(0, 12), *edges])
            records.append(create_record((start, "A", "<NON_REF>"), draw_call(index, start, "0/0"), f"END={end}"))
            start = end + 1
        names.append(federation.write_vcf(f"{prefix}-{index}", f"P{index}", records, HEADER_LINES))
    return names, ["chrX:{}:{}:{}".format(*site) for site in sites]


def run_queries(federation, variants):
    regions = [f"chrX:{start}-{start + 150}" for start in range(START, END, 997)]
    requests = [{"variants": variants}, {"variants": variants[70:90], "combine": "any"}]
    requests += [{"variant": variant, "group_by": ["status"]} for variant in variants[60:100:5]]
    requests += [{"kind": "records", "region": f"chrX:{START}-{END}"}]
    requests += [{"kind": kind, "region": region} for region in regions for kind in ("exists", "count")]
    requests += [{"region": regions[5], "min_dosage": 2}]
    high_quality = {"calls": "high_quality"}
    option_sets = [{}, high_quality, {**high_quality, "pass_only": True, "people": {"status": ["case"]}}]
    return [
        (request, options, federation.get_result(**request, **options))
        for options in option_sets
        for request in requests
    ]


@pytest.mark.parametrize("seed", range(2))
def test_results_equal_those_with_depths_that_need_no_sex(federation, seed):
    rows = [f"P{index} {SEXES[index % 3]} {'case' if index % 2 else 'control'}" for index in range(COHORT_SIZE + 6)]
    federation.write_table("sheet.tsv", "sample sex status", *rows)

    def select_depth(sex, position, genotype):
        return 30 if sex == "male" and position > PSEUDOAUTOSOMAL_END and genotype != "0/1" else 4

    names, variants = write_files(federation, seed, "expected", select_depth)
    assert register_source(federation, names, *SHEET_OPTIONS).returncode == 0
    expected = run_queries(federation, variants)
    names = write_files(federation, seed, "actual", lambda *_: 8)[0]
    # The last file is added to the previous version of the summary.
    federation.write_table("files.tsv", *names[:-1])
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    for source in write_sources(federation, names):
        assert register_source(federation, source, *SHEET_OPTIONS).returncode == 0
        for actual_entry, expected_entry in zip(run_queries(federation, variants), expected, strict=True):
            assert actual_entry == expected_entry, source
