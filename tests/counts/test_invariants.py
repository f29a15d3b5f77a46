"""Seeded comparisons of answers with each other, which need no model of the rules."""

import random

import pytest
from support.hot_blocks import repeat_until_hot
from support.random_cohorts import (
    ASSEMBLY,
    BASE_COUNT,
    CONTIGS,
    EDGES,
    HIDING_OPTIONS,
    RandomCohorts,
    register_assembly,
)
from support.simple_gene import HEADER_LINES, format_record, format_variant

SEEDS = [1, 2]
AFFECTED = {"people": {"status": ["affected"]}}


def fetch_answer(federation, request):
    document = federation.run_query(**request)
    assert document.get("state") == "complete", (request, document)
    return document["result"], [site | {"data_age_s": None} for site in document["sites"]]


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(
    ("form", "resident"),
    [("files", None), ("file summaries", None), ("dataset summary", "keys"), ("dataset summary", "counts")],
)
def test_summaries_and_caches_give_the_answers_of_uncached_files(federation, seed, form, resident):
    cohorts = RandomCohorts(federation, seed)
    options = [{}, {}, {}, {}, AFFECTED, *HIDING_OPTIONS]
    requests = [cohorts.draw_request() | cohorts.generator.choice(options) for _ in range(250)]
    cohorts.register_datasets("files")
    expected_answers = [fetch_answer(federation, request) for request in requests]

    def check_answers():
        for request, expected in zip(requests, expected_answers, strict=True):
            assert fetch_answer(federation, request) == expected, request

    if form != "files":
        cohorts.register_datasets(form)
        check_answers()
    federation.service.administer("PATCH", "/v1/sites/a", {"cache_ttl_s": 600, "resident": resident or "keys"})
    # The requests load the blocks of Y too, but with females those answer no region that has a hit.
    regions = [
        f"{contig}:{edge + 1000}-{min(edge + 32_700, BASE_COUNT)}" for contig in CONTIGS[:2] for edge in [0, *EDGES]
    ]
    repeat_until_hot(federation, check_answers, regions, assembly=ASSEMBLY, datasets=["joint"])


@pytest.mark.parametrize("seed", SEEDS)
def test_hiding_calls_makes_nothing_absent(federation, seed):
    cohorts, hidden_count = RandomCohorts(federation, seed), 0
    cohorts.register_datasets("files")
    for _ in range(200):
        request = cohorts.draw_request()
        if "variants" in request and cohorts.generator.random() < 0.5:
            request |= {"kind": "count", "combine": "all"}
        verdict = federation.get_result(**request)["verdict"]
        for options in HIDING_OPTIONS:
            hidden_verdict = federation.get_result(**request, **options)["verdict"]
            assert hidden_verdict in (verdict, "inconclusive"), request | options
            hidden_count += hidden_verdict != verdict
    assert hidden_count > 30


@pytest.mark.parametrize("seed", SEEDS)
def test_subset_of_people_has_no_more_carriers(federation, seed):
    cohorts, smaller_count = RandomCohorts(federation, seed), 0
    cohorts.register_datasets("files")
    for _ in range(400):
        request = cohorts.draw_request() | {"kind": "count"} | cohorts.generator.choice([{}, {}, {}, *HIDING_OPTIONS])
        if "variants" in request:
            request["combine"] = cohorts.generator.choice(["any", "all"])
        elif "region" in request:
            # A second region makes a dataset's answer one of several parts.
            request["regions"] = [request.pop("region"), "chr1:100-200"]
            request |= cohorts.generator.choice([{"min_dosage": 2}, {"filter": {"max_carrier_frequency": 0.3}}])
        whole, subset = (federation.get_result(**request, **people) for people in ({}, AFFECTED))
        for name in ("carrier_count", "allele_count", "sample_count"):
            assert (subset[name] or 0) <= (whole[name] or 0), (name, request)
        smaller_count += (subset["carrier_count"] or 0) < (whole["carrier_count"] or 0)
    assert smaller_count > 10


def draw_spellings(generator, sequence, start):
    """Returns a haplotype as a deletion and an insertion, as an MNV, and as SNVs, of which it has at least eight."""
    while True:
        length, shift = generator.randint(10, 13), generator.randint(3, 6)
        reference, inserted = sequence[start : start + length], "".join(generator.choices("ACGT", k=shift))
        alternate, anchor = reference[shift:] + inserted, sequence[start - 1]
        snvs = [
            (start + 1 + index, old, new) for index, (old, new) in enumerate(zip(reference, alternate, strict=True))
        ]
        snvs = [snv for snv in snvs if snv[1] != snv[2]]
        if len(snvs) >= 8:
            indels = [
                (start, anchor + reference[:shift], anchor),
                (start + length, reference[-1], reference[-1] + inserted),
            ]
            return [indels, [(start + 1, reference, alternate)], snvs]


@pytest.mark.parametrize("seed", SEEDS)
def test_no_spelling_of_a_carried_haplotype_is_absent(federation, seed):
    generator = random.Random(seed)
    sequence = "".join(generator.choices("ACGT", k=12_000))
    register_assembly(federation, sequence)
    haplotypes = [draw_spellings(generator, sequence, start) for start in range(200, 11_800, 200)]
    for index in range(3):
        variants = [variant for spellings in haplotypes for variant in spellings[index]]
        records = [format_record(variant, "0/1", generator.choice(["PASS", "LowQual"])) for variant in variants]
        name = federation.write_vcf(f"spelling{index}", "P1", records, HEADER_LINES)
        federation.add_dataset(name, f"--assembly={ASSEMBLY}", "--replace")
        queries = [format_variant(variant) for indels, mnv, snvs in haplotypes for variant in (*indels, *mnv, *snvs)]
        for pass_only in (False, True):
            results = federation.get_result(assembly=ASSEMBLY, variants=queries, pass_only=pass_only)["variants"]
            assert [result["input"] for result in results if result["verdict"] == "absent"] == [], (index, pass_only)
