"""Targets files whose extra columns are depths."""

import pytest
from support.federation import format_snv


@pytest.mark.parametrize(("first", "second"), [("0", "0"), ("31", "0"), ("A 31", "B 0"), ("A 1 31.2", "B 1 0.0")])
def test_undeclared_depth_of_zero(federation, first, second):
    path = federation.write_vcf("panel", "P1", [format_snv(100)])
    federation.write_table("depths.bed", f"chr1 0 200 {first}", f"chr1 2000 3000 {second}")
    if not federation.is_refused(path, "--targets", "depths.bed", whole_genome=False):
        federation.check_not_absent(variant="chr1-2550-A-G")
