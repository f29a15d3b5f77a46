"""Checks verdicts against true haplotypes and true callable bases, from files and from summaries.

`FEDVAR_HAPLOTYPE_SEEDS="$(seq 101 120)" pytest -n 4 tests/variants/test_true_haplotypes.py` runs all 40 pipelines for
each of those seeds.
"""

import os
import random
from itertools import product

import pytest
from support.federation import start_federation
from support.haplotypes.datasets import LAYOUTS, list_registrations, render_dataset
from support.haplotypes.loci import (
    LOCUS_COUNT,
    LOCUS_SPACING,
    SPELLINGS,
    generate_locus,
    generate_queries,
    generate_reference,
)
from support.haplotypes.sequences import format_alleles
from support.sample_data import write_reference

# A target of any other class is carried, or cannot be called.
UNCARRIED_CLASSES = ["nearby", "distant"]
MAX_INCONCLUSIVE_SHARES = {"nearby": 0.15, "distant": 0.02}


def list_runs():
    """Returns the seed, the spelling and the layout of each test."""
    if seeds := os.environ.get("FEDVAR_HAPLOTYPE_SEEDS"):
        return list(product(map(int, seeds.split()), SPELLINGS, LAYOUTS))
    return [(seed, SPELLINGS[seed % len(SPELLINGS)], layout) for seed, layout in enumerate(LAYOUTS)]


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    with start_federation(tmp_path_factory.mktemp("haplotypes")) as federation:
        yield federation


def query_dataset(federation, assembly, reference, variants, regions):
    """Returns the result of each edit and region."""
    texts = ["chr1:{}:{}:{}".format(*format_alleles(reference, edit)) for edit in variants]
    results = dict(zip(variants, federation.get_result(assembly=assembly, variants=texts)["variants"], strict=True))
    for start, end in regions:
        results[start, end] = federation.get_result(assembly=assembly, region=f"chr1:{start + 1}-{end}")
    return results


def count_visible_carriers(result):
    """One person can be in several entries of `related_variants`, so the sum is only compared with a lower bound."""
    return sum(entry.get("carrier_count") or 0 for entry in [result, *result.get("related_variants", [])])


@pytest.mark.parametrize(("seed", "spelling", "layout"), list_runs())
def test_answers_agree_with_the_true_haplotypes(federation, seed, spelling, layout):
    generator, service = random.Random(seed), federation.service
    reference = generate_reference(generator)
    loci = [generate_locus(generator, reference, index * LOCUS_SPACING + 60) for index in range(LOCUS_COUNT)]
    variants, regions, carrier_counts = generate_queries(generator, reference, loci)
    assembly = f"{seed}-{spelling}-{layout}"
    directory = federation.directory / assembly
    directory.mkdir()
    reference_path = directory / "reference.fa"
    service.register_resource(
        f"assemblies/{assembly}", {"reference_url": write_reference(reference_path, "chr1", reference)}
    )
    paths, excluded_bases = render_dataset(directory, reference, reference_path, loci, spelling, layout)
    answers = {}
    for name, fields in list_registrations(
        federation.directory, paths, reference_path, len(reference), excluded_bases
    ).items():
        body = {"site": "a", "assembly": assembly, "whole_genome": True} | fields
        with service.register_temporarily({"datasets/lab": body}):
            answers[name] = query_dataset(federation, assembly, reference, variants, regions)

    results, failures = answers["files"], []
    for target, query_class in (variants | regions).items():
        result = results[target]
        text = format_alleles(reference, target) if target in variants else (target[0] + 1, target[1])
        if query_class not in UNCARRIED_CLASSES and result["verdict"] == "absent":
            failures.append(f"{query_class} {text} is absent")
        if query_class == "haplotype" and count_visible_carriers(result) < carrier_counts[target]:
            failures.append(f"{text} shows fewer than its {carrier_counts[target]} carriers")
        failures += [f"{text} differs with {name}" for name in answers if answers[name][target] != result]
    for query_class, max_share in MAX_INCONCLUSIVE_SHARES.items():
        verdicts = [results[edit]["verdict"] for edit in variants if variants[edit] == query_class]
        if verdicts.count("inconclusive") > max_share * len(verdicts):
            failures.append(f"{verdicts.count('inconclusive')} of {len(verdicts)} {query_class} edits are inconclusive")
    assert not failures, "\n".join(failures)
