"""Times counts of random variant lists on a running cluster with a generated federation.

FEDVAR_URL and FEDVAR_TOKEN name the cluster. Each list is new, so nothing of it is cached.
"""

import argparse
import pathlib
import random
import time
from collections import Counter

import fedvar


def draw_variants(reference_path: pathlib.Path, variant_count: int) -> list[str]:
    """Returns substitutions at positions that are uniform over the genome."""
    index = [line.split() for line in pathlib.Path(f"{reference_path}.fai").read_text().splitlines()]
    variants = []
    with reference_path.open("rb", buffering=0) as reference:
        for name, *fields in random.choices(index, [int(entry[1]) for entry in index], k=variant_count):
            base_count, offset, line_base_count, line_size = map(int, fields)
            base_index = random.randrange(base_count)
            reference.seek(offset + base_index // line_base_count * line_size + base_index % line_base_count)
            base = reference.read(1).decode().upper()
            variants.append(f"{name}:{base_index + 1}:{base}:{random.choice('ACGT'.replace(base, ''))}")
    return variants


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("federation", type=pathlib.Path)
    parser.add_argument("lengths", type=int, nargs="*", default=[10_000, 10_000, 10_000, 100_000])
    arguments = parser.parse_args()
    client = fedvar.Client()
    for length in arguments.lengths:
        variants, start_time = draw_variants(arguments.federation / "reference.fa", length), time.monotonic()
        result = client.count(variants, assembly="synthetic")
        verdicts = dict(Counter(entry.verdict for entry in result.variants))
        durations = f"{result.duration_ms} ms in the service, {time.monotonic() - start_time:.2f} s in Python"
        print(f"{length} variants: {durations}; {verdicts}; slowest sites {result.slowest_sites}", flush=True)


if __name__ == "__main__":
    main()
