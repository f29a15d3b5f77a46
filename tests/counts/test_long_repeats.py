"""The people in the counts of an indel in a long repeat."""

import pytest
from support.known_bugs import check_promise
from support.simple_gene import HEADER_LINES, format_record, register_gene


def count_missing_people(federation, gap_start):
    """Queries a deletion in (CAG)40 at 5,001, in a gVCF that has no reads in the 40 bases from `gap_start`."""
    sequence = register_gene(federation, replacements=[(5000, "T" + "CAG" * 40 + "T")])
    blocks = [(1, gap_start - 1, 30), (gap_start, gap_start + 39, 0), (gap_start + 40, len(sequence), 30)]
    records = [
        format_record((start, sequence[start - 1], "<NON_REF>"), f"0/0:{depth}", keys="GT:DP", info=f"END={end}")
        for start, end, depth in blocks
    ]
    federation.add_dataset(federation.write_vcf("genome", "P1", records, HEADER_LINES))
    result = federation.get_result(variant="chr1:5000:TCAG:T")
    assert result["verdict"] == "inconclusive"
    return result["missing_sample_count"]


def test_person_without_reads_at_the_start_of_a_repeat_is_missing(federation):
    assert count_missing_people(federation, 5021) == 1


@pytest.mark.known_bug("calls-114", "counts use only the first 64 affected bases")
def test_person_without_reads_at_the_end_of_a_repeat_is_missing(federation):
    missing_count = count_missing_people(federation, 5081)
    check_promise(missing_count == 1, missing_count)
