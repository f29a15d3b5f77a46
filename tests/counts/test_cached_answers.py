"""Hot blocks and resident keys give the answers of a read."""

import random
import re

import pytest
from support.hot_blocks import repeat_until_hot
from support.polling import wait_until
from support.simple_gene import HEADER_LINES, create_snv, format_record, format_variant, get_verdict, register_gene

BLOCK_START, BLOCK_LENGTH = 9 * 32_768 + 1, 32_768


def register_summary(federation, name, *options):
    federation.write_table("files.tsv", name)
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    federation.add_dataset("--summary", "summary", *options)


def write_gvcf(federation, sequence):
    """Returns the file's name, and the start, the end and the depth of each block. Every second has no reads."""
    generator, blocks, start = random.Random(1), [], 1
    while start < len(sequence) - 200:
        blocks.append((start, start + generator.randint(50, 150), 0 if len(blocks) % 2 else 30))
        start = blocks[-1][1] + 1
    records = [
        format_record((start, sequence[start - 1], "<NON_REF>"), f"0/0:{depth}", keys="GT:DP", info=f"END={end}")
        for start, end, depth in blocks
    ]
    return federation.write_vcf("genome", "G", records, HEADER_LINES), blocks


def add_deletions(federation, starts, info):
    records = [format_record((start, "N", "<DEL>"), "0/1", info=info) for start in starts]
    federation.add_dataset(federation.write_vcf("structural", "S", records, HEADER_LINES), dataset_id="structural")


@pytest.mark.parametrize("has_summary", [False, True])
def test_hot_block_has_the_calls_of_each_position(federation, has_summary):
    sequence = register_gene(federation, 400_000)
    federation.service.administer("PATCH", "/v1/sites/a", {"cache_ttl_s": 600, "resident": "counts"})
    name, blocks = write_gvcf(federation, sequence)
    if has_summary:
        federation.write_table("files.tsv", name)
        federation.run_command("summarize", "--manifest=files.tsv", "--output=summary", "--reference=reference.fa")
    federation.add_dataset(*(["--summary", "summary"] if has_summary else [name]))
    add_deletions(federation, [1000, BLOCK_START - 300], f"END={BLOCK_START + 100}")
    blocks = [block for block in blocks if BLOCK_START + 200 < block[0] < BLOCK_START + BLOCK_LENGTH - 200]
    expected = {format_variant(create_snv(sequence, start + 20)): int(depth > 0) for start, _, depth in blocks}
    # Repeated lists put the file's windows into the worker's cache.
    for _ in range(3):
        results = federation.get_result(variants=list(expected))["variants"]
        assert [result["called_sample_count"] for result in results] == list(expected.values())
    repeat_until_hot(federation, lambda: None, [f"chr1:{BLOCK_START + 1000}-{BLOCK_START + 2000}"])
    assert {variant: federation.get_result(variant=variant)["called_sample_count"] for variant in expected} == expected


def test_hot_block_keeps_a_possible_interval_that_starts_before_it(federation):
    sequence = register_gene(federation, 400_000)
    federation.service.administer("PATCH", "/v1/sites/a", {"cache_ttl_s": 600})
    federation.add_dataset(write_gvcf(federation, sequence)[0])
    add_deletions(federation, [1000, BLOCK_START - 300], f"END={BLOCK_START + 40};CIPOS=-200,200;CIEND=-200,200")

    def check_verdicts():
        for kind in ("exists", "count", "records"):
            region = f"chr1:{BLOCK_START + 90}-{BLOCK_START + 190}"
            assert get_verdict(federation, kind=kind, region=region) == ["related_variants"]

    repeat_until_hot(federation, check_verdicts, [f"chr1:{BLOCK_START + 1000}-{BLOCK_START + 2000}"])


def wait_for_resident_keys(federation, variant):
    def has_key_hit():
        federation.get_result(kind="exists", variants=[variant, variant.replace(":A:", ":T:")])
        response = federation.service.send_request("GET", "/metrics/workers", token=federation.service.admin_token)
        return re.search(r"key_hits_total\S* [1-9]", response.data.decode())

    wait_until(has_key_hit)


def test_female_call_on_y_is_no_witness_in_resident_keys(federation):
    federation.service.administer("PATCH", "/v1/sites/a", {"cache_ttl_s": 600})
    uncalled, carried = (2_800_000, "A", "C"), (2_905_000, "A", "C")
    records = [format_record(uncalled, "./. 0/0", contig="chrY"), format_record(carried, "1/1 0/0", contig="chrY")]
    federation.write_table("sheet.tsv", "sample sex", "M male", "F female")
    register_summary(
        federation, federation.write_vcf("cohort", "M F", records), "--samples=sheet.tsv", "--sex-column=sex"
    )
    wait_for_resident_keys(federation, format_variant(carried, "chrY"))
    results = federation.get_result(kind="exists", variants=[format_variant(uncalled, "chrY")] * 2)["variants"]
    assert [result["verdict_reasons"] for result in results] == [["no_genotypes"]] * 2


def test_resident_keys_do_not_stand_for_the_count_of_unknown_values(federation):
    federation.service.administer("PATCH", "/v1/sites/a", {"cache_ttl_s": 600})
    federation.write_table("sheet.tsv", "sample status", "A ", "B ", "C ", "D affected")
    name = federation.write_vcf("cohort", "A B C", [format_record((100, "A", "G"), "0/1 0/1 0/1")])
    register_summary(federation, name, "--samples=sheet.tsv", "--queryable-columns=status", "--min-cohort-size=1")
    wait_for_resident_keys(federation, "chr1:100:A:G")
    result = federation.get_result(kind="exists", variant="chr1:100:A:G", people={"status": ["affected"]})
    assert result["unknown_value_carrier_count"] == 3
