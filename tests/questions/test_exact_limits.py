"""A limit is the number that the user sent."""

from support.federation import format_snv


def test_variant_is_within_its_own_frequency(federation):
    samples = " ".join(f"person{index}" for index in range(193))
    federation.add_dataset(
        federation.write_vcf("a", samples, [format_snv(100, " ".join(["0/1"] * 18 + ["0/0"] * 175))])
    )
    assert (
        federation.get_result(region="chr1:100-100", filter={"max_carrier_frequency": 18 / 193})["carrier_count"] == 18
    )
