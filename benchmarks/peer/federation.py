"""Plans a query over the sites of a generated federation, and merges the results."""

import asyncio
import json
import os
import re
from collections import defaultdict
from dataclasses import dataclass
from operator import add
from pathlib import Path
from typing import Any

import cyvcf2
import pysam

from pool import ReaderPool
from reader import DataFile
from variants import COUNT_NAMES, Counts, Kind, Task, TaskResult, Variant, normalize_variant

Document = dict[str, Any]
PAGE_SIZE = 1000
# The length of the interval of a file named `CONTIG.partN`, and the longest deletion that leaves it.
PART_LENGTH = 2_560_000
MAX_DELETION_LENGTH = 100_000


@dataclass(frozen=True)
class Extent:
    file_index: int
    start: int
    end: int


@dataclass
class Site:
    id: str
    dataset_id: str
    sample_count: int
    pool: ReaderPool
    extents: dict[str, list[Extent]]


def create_site(directory: Path, entry: Document, url: str, fasta: pysam.FastaFile, reader_count: int) -> Site:
    (dataset,) = entry["datasets"]
    site_directory = directory / entry["directory"]
    has_contig_prefix = cyvcf2.VCF(site_directory / dataset["files"][0]["path"]).seqnames[0].startswith("chr")
    files = []
    extents = defaultdict(list)
    for file_index, data_file in enumerate(dataset["files"]):
        files.append(
            DataFile(url + data_file["path"], str(site_directory / data_file["index_path"]), has_contig_prefix)
        )
        name = re.match(r"(\w+)(?:\.part(\d+))?", Path(data_file["path"]).name)
        assert name is not None
        for contig in fasta.references if name[1] == "all" else [name[1]]:
            start = int(name[2] or 0) * PART_LENGTH + 1
            end = start + PART_LENGTH + MAX_DELETION_LENGTH if name[2] else fasta.get_reference_length(contig)
            extents[contig].append(Extent(file_index, start, end))
    pool = ReaderPool(files, os.fsdecode(fasta.filename), reader_count, entry["max_concurrent_reads"])
    return Site(entry["id"], dataset["id"], dataset["sample_count"], pool, extents)


class Federation:
    def __init__(self, directory: Path, site_urls: list[str], reader_count: int, task_length: int) -> None:
        manifest = json.loads((directory / "federation.json").read_text())
        self.fasta = pysam.FastaFile(str(directory / manifest["reference_path"]))
        self.task_length = task_length
        self.sites = [
            create_site(directory, entry, url, self.fasta, reader_count)
            for entry, url in zip(manifest["sites"], site_urls, strict=True)
        ]
        self.sample_count = sum(site.sample_count for site in self.sites)

    async def connect_readers(self) -> None:
        async def connect_site(site: Site) -> None:
            tasks = {
                extent.file_index: Task(extent.file_index, contig, extent.start, extent.start, 0, False, False)
                for contig, extents in site.extents.items()
                for extent in extents
            }
            await site.pool.connect_readers(list(tasks.values()))

        await asyncio.gather(*map(connect_site, self.sites))

    async def query_site(self, site: Site, contig: str, start: int, end: int, needs: tuple[bool, bool]) -> TaskResult:
        tasks = []
        for extent in site.extents[contig]:
            first_start, last_end = max(start, extent.start), min(end, extent.end)
            for task_start in range(first_start, last_end + 1, self.task_length):
                task_end = min(task_start + self.task_length - 1, last_end)
                min_position = 0 if task_start == first_start else task_start
                tasks.append(Task(extent.file_index, contig, task_start, task_end, min_position, *needs))
        if len(tasks) == 1:
            return await site.pool.run_task(tasks[0])
        total = TaskResult()
        for result in await asyncio.gather(*map(site.pool.run_task, tasks)):
            total.rows += result.rows
            total.carriers |= result.carriers
            total.allele_count += result.allele_count
        return total

    async def answer_query(self, request: Document) -> tuple[Document, list[Document], list[Document]]:
        """Returns the `result` and `sites` of the query's document, and all its rows."""
        kind: Kind = request["kind"]
        name, *fields = (request.get("variant") or request["region"]).split(":")
        contig = "chr" + name.removeprefix("chr")
        variant = None
        if "variant" in request:
            variant = normalize_variant(self.fasta, contig, int(fields[0]), fields[1], fields[2])
            start, end = variant.position, variant.end
        else:
            start, end = map(int, fields[0].split("-")) if fields else (1, self.fasta.get_reference_length(contig))
        needs_rows = variant is not None or kind == "records"
        needs = (needs_rows, not needs_rows)
        results = await asyncio.gather(*(self.query_site(site, contig, start, end, needs) for site in self.sites))

        rows = merge_rows(results)
        documents: list[Document] = []
        result: Document = {"sample_count": self.sample_count}
        if variant is not None:
            carrier_counts = [sum(row[1][0] for row in item.rows if row[0] == variant) for item in results]
            result |= self.describe_counts(rows.pop(variant, ((0,) * len(COUNT_NAMES), 0))[0])
            result["overlapping_variant_count"] = sum(site_count > 0 for _, site_count in rows.values())
        elif needs_rows:
            carrier_counts = [sum(row[1][0] for row in item.rows) for item in results]
            documents = [
                {"contig": contig, "position": key.position, "end": key.end, "ref": key.reference, "alt": key.alternate}
                | {"site_count": site_count}
                | self.describe_counts(counts)
                for key, (counts, site_count) in sorted(rows.items())
                if site_count > 0
            ]
            next_cursor = str(PAGE_SIZE) if len(documents) > PAGE_SIZE else None
            result |= {"variant_count": len(documents), "records": documents[:PAGE_SIZE], "next_cursor": next_cursor}
        else:
            carrier_counts = [item.carriers.bit_count() for item in results]
            result |= {"carrier_count": sum(carrier_counts), "allele_count": sum(item.allele_count for item in results)}
        result |= {
            "exists": any(carrier_counts),
            "uncounted_datasets": [],
            "uncovered_datasets": [],
            "unconsulted_datasets": [],
        }
        sites = [
            {"id": site.id, "state": "complete", "datasets": [site.dataset_id], "sample_count": site.sample_count}
            | {"exists": carrier_count > 0}
            | ({"carrier_count": carrier_count} if kind == "count" else {})
            for site, carrier_count in zip(self.sites, carrier_counts, strict=True)
        ]
        return result, sites, documents

    def describe_counts(self, counts: Counts) -> Document:
        document = dict(zip(COUNT_NAMES, counts, strict=True))
        document["unlisted_sample_count"] = self.sample_count - document.pop("listed_sample_count")
        return document


def merge_rows(results: list[TaskResult]) -> dict[Variant, tuple[Counts, int]]:
    """Returns the total counts of each variant and the number of sites where it has a carrier."""
    rows: dict[Variant, tuple[Counts, int]] = {}
    for result in results:
        for variant, counts in result.rows:
            site_count = int(counts[0] > 0)
            if (row := rows.get(variant)) is None:
                rows[variant] = (counts, site_count)
            else:
                rows[variant] = (tuple(map(add, row[0], counts)), row[1] + site_count)
    return rows
