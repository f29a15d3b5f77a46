"""Checks verdicts against true haplotypes and true callable bases, from files and from summaries.

`FEDVAR_HAPLOTYPE_SEEDS="$(seq 101 120)" pytest -n 4 tests/variants/test_true_haplotypes.py` runs every pipeline for
each of those seeds.
"""

import os
import random
from itertools import product

import pytest
from support.federation import start_federation
from support.haplotypes.datasets import LAYOUTS, REFERENCE_CALL_LAYOUTS, list_registrations, render_dataset
from support.haplotypes.loci import (
    LOCUS_COUNT,
    LOCUS_SPACING,
    SPELLINGS,
    generate_locus,
    generate_queries,
    generate_reference,
)
from support.haplotypes.sequences import format_alleles
from support.haplotypes.structural import REPRESENTATIONS, generate_events, write_events
from support.sample_data import write_reference

# A target of any other class is carried, or cannot be called.
UNCARRIED_CLASSES = ["nearby", "distant", "callable_variant"]
MAX_INCONCLUSIVE_SHARES = {"nearby": 0.15, "distant": 0.02, "callable_variant": 0}


SEEDS = list(map(int, os.environ.get("FEDVAR_HAPLOTYPE_SEEDS", "").split()))


def list_runs():
    """Returns the seed, the spelling and the layout of each test."""
    if SEEDS:
        return list(product(SEEDS, SPELLINGS, LAYOUTS))
    runs = [(seed, SPELLINGS[seed % len(SPELLINGS)], layout) for seed, layout in enumerate(LAYOUTS)]
    # Seed 218 has a haplotype that `minimap2_right` divides into five edits, and the other aligners into two.
    # In seed 303, `gatk` has a deletion between an insertion and an SNV in one repeat.
    return [*runs, (218, "bwa", "plain"), (218, "haplotype", "joint"), (303, "gatk", "joint")]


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
    starts = [index * LOCUS_SPACING + 60 for index in range(LOCUS_COUNT)]
    loci = [generate_locus(generator, reference, start, layout in REFERENCE_CALL_LAYOUTS) for start in starts]
    variants, regions, carrier_counts, called_counts = generate_queries(generator, reference, loci)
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
        if target in called_counts and result["called_sample_count"] != called_counts[target]:
            failures.append(f"{text} has {result['called_sample_count']} called people, not {called_counts[target]}")
        failures += [f"{text} differs with {name}" for name in answers if answers[name][target] != result]
    for query_class, max_share in MAX_INCONCLUSIVE_SHARES.items():
        verdicts = [results[edit]["verdict"] for edit in variants if variants[edit] == query_class]
        if verdicts.count("inconclusive") > max_share * len(verdicts):
            failures.append(f"{verdicts.count('inconclusive')} of {len(verdicts)} {query_class} edits are inconclusive")
    assert not failures, "\n".join(failures)


@pytest.mark.parametrize("representation", REPRESENTATIONS)
@pytest.mark.parametrize("seed", SEEDS or [0])
def test_carried_structural_variant_is_absent_in_no_representation(federation, seed, representation):
    reference, events = generate_events(random.Random(seed))
    assembly = f"{seed}-{representation}"
    directory = federation.directory / assembly
    directory.mkdir()
    reference_path = directory / "reference.fa"
    federation.service.register_resource(
        f"assemblies/{assembly}", {"reference_url": write_reference(reference_path, "chr1", reference)}
    )
    path = write_events(directory, reference, [event for event in events if event.is_carried], representation)
    failures = []
    for name, fields in list_registrations(federation.directory, [path], reference_path, len(reference), ()).items():
        body = {"site": "a", "assembly": assembly, "whole_genome": True} | fields
        with federation.service.register_temporarily({"datasets/lab": body}):
            for event in events:
                for request in event.list_requests(reference, representation):
                    result = federation.get_result(assembly=assembly, **request)
                    # Spelled alleles do not show that a call set has every class of structural variant.
                    is_uncovered = representation == "spelled" and result.get("verdict_reasons") == ["no_genotypes"]
                    verdict = "absent" if is_uncovered and not event.is_carried else result["verdict"]
                    if (verdict == "absent") == event.is_carried:
                        failures.append(f"{event} is {verdict} with {name} as {str(request)[:100]}")
    assert not failures, "\n".join(failures)
