"""Writes requests/SYSTEM.WORKLOAD, with one POST body on each line. All systems get the same targets."""

import json
import pathlib
import random
from collections.abc import Iterable

VARIANT_COUNT, REGION_COUNT, LIST_COUNT, LIST_LENGTH = 150_000, 30_000, 30, 10_000
# As in schema.sql.
CONTIG_OFFSET, LONG_VARIANT_OFFSET, MAX_SHORT_LENGTH = 10**9, 10**11, 100
TOTALS = "carrier_count,allele_count,homozygous_count,hemizygous_count,allele_number,sample_count,allele_frequency"
ROW_COLUMNS = (
    "contig,position,`end`,ref,alt,carrier_count,allele_count,homozygous_count,hemizygous_count,filtered_carrier_count,"
    "called_sample_count,allele_number,unlisted_sample_count,sample_count,missing_sample_count,"
    "off_target_carrier_count,site_count,carrier_frequency,allele_frequency"
)

Region = tuple[str, int, int]


class Targets:
    """Draws variants, of which half exist, and regions of 1 to 100 kb."""

    def __init__(self, reference_path: pathlib.Path, variants_path: pathlib.Path, seed: int) -> None:
        self.random = random.Random(seed)
        records = (record.partition("\n") for record in reference_path.read_text().split(">")[1:])
        self.reference = {header.split()[0]: bases.replace("\n", "").upper() for header, _, bases in records}
        self.contigs = list(self.reference)
        self.contig_lengths = [len(bases) for bases in self.reference.values()]
        rows = [line.split("\t", 7)[:7] for line in variants_path.read_text().splitlines()]
        self.max_span = max(int(row[3]) - int(row[2]) for row in rows)
        self.stored_variants = {row[6] for row in rows}
        self.present_variants = sorted(text for text in self.stored_variants if text[-1] in "ACGT" and len(text) < 80)

    def draw_variant(self) -> str:
        if self.random.random() < 0.5:
            return self.random.choice(self.present_variants)
        while True:
            contig = self.random.choices(self.contigs, self.contig_lengths)[0]
            index = self.random.randrange(len(self.reference[contig]))
            reference, alternate = self.reference[contig][index], self.random.choice("ACGT")
            variant = f"{contig}:{index + 1}:{reference}:{alternate}"
            if reference in "ACGT" and reference != alternate and variant not in self.stored_variants:
                return variant

    def draw_region(self) -> Region:
        contig = self.random.choices(self.contigs, self.contig_lengths)[0]
        length = int(10 ** self.random.uniform(3, 5))
        start = self.random.randint(1, len(self.reference[contig]) - length)
        return contig, start, start + length - 1

    def compute_key(self, contig: str, position: int | str) -> int:
        return (self.contigs.index(contig) + 1) * CONTIG_OFFSET + int(position)

    def format_region_query(self, region: Region) -> str:
        contig, start, end = region
        first, last = self.compute_key(contig, start), self.compute_key(contig, end)
        return (
            f"SELECT {ROW_COLUMNS} FROM variants WHERE (xpos BETWEEN {first - MAX_SHORT_LENGTH} AND {last} OR xpos "
            f"BETWEEN {LONG_VARIANT_OFFSET + first - self.max_span} AND {LONG_VARIANT_OFFSET + last}) "
            f"AND `end` >= {start}"
        )


def format_request(kind: str, **fields: object) -> str:
    return json.dumps({"kind": kind, "assembly": "synthetic", "site_detail": "hits", **fields}, separators=(",", ":"))


def write_requests(directory: pathlib.Path, targets: Targets) -> None:
    variants = [targets.draw_variant() for _ in range(VARIANT_COUNT)]
    regions = [targets.draw_region() for _ in range(REGION_COUNT)]
    lists = [[targets.draw_variant() for _ in range(LIST_LENGTH)] for _ in range(LIST_COUNT)]
    list_tables = [f"(SELECT arrayJoin(splitByChar(',','{','.join(entries)}')) v)" for entries in lists]
    totals, totals_and_sites = tuple(TOTALS.split(",")), (*TOTALS.split(","), "sites")
    bodies_by_name: dict[str, Iterable[str]] = {
        "fedvar.variant": (format_request("count", variant=text) for text in variants),
        "fedvar.region": (format_request("records", region="{}:{}-{}".format(*r), limit=100_000) for r in regions),
        "fedvar.list": (format_request("count", variants=entries) for entries in lists),
        "chdb.variant": (f"SELECT dictGet('variant_dictionary',{totals_and_sites},'{text}') r" for text in variants),
        "chdb.region": (targets.format_region_query(r) + " SETTINGS optimize_move_to_prewhere=0" for r in regions),
        "chdb.list": (
            f"SELECT v,{TOTALS} FROM {table} l LEFT JOIN variant_store ON v=variant_id SETTINGS join_algorithm='direct'"
            for table in list_tables
        ),
        "chdb.list_dictionary": (f"SELECT v,dictGet('variant_dictionary',{totals},v) r FROM {t}" for t in list_tables),
        "server.variant": (
            f"SELECT {TOTALS},sites FROM variants PREWHERE xpos={targets.compute_key(*text.split(':')[:2])} "
            f"WHERE variant_id='{text}' FORMAT JSONEachRow"
            for text in variants
        ),
        "server.region": (targets.format_region_query(region) + " FORMAT JSONEachRow" for region in regions),
    }
    directory.mkdir(exist_ok=True)
    for name, bodies in bodies_by_name.items():
        (directory / name).write_text("\n".join(bodies) + "\n")
