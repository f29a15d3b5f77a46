"""Prints how many random SNVs, indels, short regions and genes without a hit are inconclusive on a local cluster."""

import argparse
import json
import random
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import urllib3


def read_contig(path: Path, contig: str) -> str:
    entries = (entry.split("\n", 1) for entry in path.read_text().split(">")[1:])
    return next(bases for title, bases in entries if title.split()[0] == contig).replace("\n", "").upper()


def draw_variant(generator: random.Random, sequence: str, position: int, is_indel: bool) -> tuple[int, str, str]:
    """Returns POS, REF and ALT. An insertion is a tandem copy as often as not."""
    base, length = sequence[position - 1], generator.choice([1, 1, 1, 2, 2, 3, 4, 8])
    following_bases = sequence[position : position + length]
    if not is_indel:
        return position, base, generator.choice("ACGT".replace(base, ""))
    if generator.random() < 0.5:
        return position, base + following_bases, base
    return position, base, base + generator.choice([following_bases, "".join(generator.choices("ACGT", k=length))])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=Path)
    parser.add_argument("assembly")
    parser.add_argument("reference", type=Path)
    parser.add_argument("region", help="CONTIG:START-END")
    parser.add_argument("--variants-file", type=Path, help="more variants, one on each line")
    parser.add_argument("--genes-file", type=Path, help="genes for a query of lof, one on each line")
    arguments, generator = parser.parse_args(), random.Random(1)
    cluster = json.loads((arguments.cluster_directory / "cluster.json").read_text())
    url = next(node["url"] for node in cluster["nodes"] if node["role"] == "coordinator")
    contig, interval = arguments.region.split(":")
    sequence, (start, end) = read_contig(arguments.reference, contig), map(int, interval.split("-"))

    def run_query(**fields: Any) -> Any:
        body = {"kind": "count", "assembly": arguments.assembly, "timeout_s": 280} | fields
        headers = {"Authorization": f"Bearer {cluster['admin_token']}"}
        document = urllib3.request("POST", f"{url}/v1/queries?wait=60", json=body, headers=headers, timeout=90).json()
        while document["state"] == "running":
            document = urllib3.request("GET", f"{url}/v1/queries/{document['id']}?wait=60", headers=headers).json()
        return document["result"]

    def print_share(name: str, results: Iterable[Any]) -> None:
        misses = [result for result in results if result.get("verdict") in ("absent", "inconclusive")]
        reasons = Counter(" ".join(result["verdict_reasons"]) for result in misses if result["verdict"] != "absent")
        print(f"{name}: {reasons.total()} of {len(misses)} misses are inconclusive {dict(reasons)}")

    for name, is_indel in [("SNVs", False), ("indels", True)]:
        variants = [draw_variant(generator, sequence, generator.randrange(start, end), is_indel) for _ in range(5000)]
        texts = [":".join(map(str, [contig, *variant])) for variant in variants]
        print_share(name, run_query(variants=texts)["variants"])
    if arguments.variants_file:
        print_share(
            arguments.variants_file.name, run_query(variants=arguments.variants_file.read_text().split())["variants"]
        )
    regions = [f"{contig}:{position}-{position + 9}" for position in generator.sample(range(start, end), 1000)]
    with ThreadPoolExecutor(4) as executor:
        print_share("regions of 10 bases", executor.map(lambda region: run_query(region=region), regions))
        genes = arguments.genes_file.read_text().split() if arguments.genes_file else []
        for calls in ["all", "high_quality"] if genes else []:
            run_gene_query = partial(run_query, calls=calls, filter={"consequences": ["lof"]})
            futures = [executor.submit(run_gene_query, gene=gene) for gene in genes]
            print_share(f"lof in {len(genes)} genes with calls {calls}", (future.result() for future in futures))


if __name__ == "__main__":
    main()
