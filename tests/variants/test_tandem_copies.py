"""Tandem duplications that a file writes as insertions outside the queried region."""

import pytest
from support.federation import format_snv


@pytest.mark.parametrize(
    "request_fields",
    [{"region": "chr1:6000-6200"}, {"region": "chr1:30000-30200", "filter": {"variant_types": ["DUP"]}}],
    ids=["unfiltered", "beyond_margin"],
)
def test_region_inside_a_duplication_written_as_an_insertion(federation, request_fields):
    records = [format_snv(100), "chr1 5000 . A <INS> . PASS SVTYPE=INS;SVLEN=30000 GT 0/1"]
    federation.add_dataset(federation.write_vcf("P1", "P1", records))
    federation.check_not_absent(**request_fields)
