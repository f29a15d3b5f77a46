"""The bytes that a query reads at one site do not grow with the records of another."""

from support.federation import start_federation


def test_gvcf_reads_below_long_deletions(tmp_path):
    deletions = [f"chr1 {start} . N <DEL> . PASS END=1950000 GT 0/1" for start in range(1, 1_900_000, 950)]
    blocks = [f"chr1 {start} . A <NON_REF> . . END={start + 199} GT 0/0" for start in range(1, 2_000_000, 200)]
    with start_federation(tmp_path) as federation, federation.start_site("b"):
        name = federation.write_vcf("P1", "P1", blocks)
        federation.add_dataset(name)
        federation.add_dataset(federation.write_vcf("P2", "P2", deletions), dataset_id="deletions", site_id="b")
        # Concurrent reads of one range are shared, so the amplification varies between queries.
        for _ in range(10):
            initial_byte_count = federation.get_counters()["byte_count"]
            result = federation.get_result(kind="records", region="chr1:1910000-1911000", limit=1)
            byte_count = federation.get_counters()["byte_count"] - initial_byte_count
            assert byte_count < 3 * (tmp_path / name).stat().st_size
            assert result["variant_count"] == len(deletions)
