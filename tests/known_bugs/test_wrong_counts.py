"""Wrong counts, and withdrawals that have no effect."""

import random

from conftest import write_reference

from .harness import check_promise, format_snv, mark_known_bug


@mark_known_bug("count-14: the count of an unverified dataset misses a record that its index hides")
def test_count_of_unverified_dataset(federation):
    sequence = "".join(random.Random(1).choices("ACGT", k=100_000))
    reference_url = write_reference(federation.directory / "reference.fa", "chr1", sequence)
    federation.service.register_resource("assemblies/GRCh38", {"reference_url": reference_url})
    # A tandem duplication of 20,001 to 23,000, which left-aligns to about 20,000.
    duplication = f"chr1 23000 . {sequence[22_999]} {sequence[22_999]}{sequence[20_000:23_000]} . PASS . GT 0/0 0/1"
    records = [format_snv(sequence.index("A", 19_950) + 1, "0/1 0/0"), duplication]
    federation.add_dataset(federation.write_vcf("cohort", "P1 P2", records), "--trust-index")
    carrier_count = federation.get_result(region="chr1:19950-20050")["carrier_count"]
    check_promise(carrier_count in (None, 2), carrier_count)
