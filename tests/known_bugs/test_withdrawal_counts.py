"""Counts after a withdrawal that a summary lacks."""

from .harness import check_promise, format_snv, mark_known_bug


@mark_known_bug("count-21: beside a dense file, sparse files count inside a gap that a withdrawal in the sheet opens")
def test_sparse_files_beside_a_dense_one_do_not_count_in_their_gap(federation):
    """All files have the same stored gaps, because the records of A, B and D end at the same position."""
    positions = [*range(100, 100_000, 250), *range(900_000, 1_000_000, 250)]
    names = [federation.write_vcf(name, name, map(format_snv, positions)) for name in "AB"]
    indels = [f"chr1 {position} . AC A . PASS . GT 0/1" for position in range(250, 100_000, 500)]
    names.append(federation.write_vcf("D", "D", [*indels, *map(format_snv, range(100_250, 1_000_000, 500))]))
    names.append(federation.write_vcf("W", "W", map(format_snv, range(150, 1_000_000, 2000))))
    federation.write_table("files.tsv", *names)
    federation.write_table("samples.tsv", "sample withdrawn", "W yes")
    federation.add_dataset(*names, "--samples", "samples.tsv")
    assert federation.get_result(variant="chr1:500001:A:G")["sample_count"] == 1
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    federation.add_dataset("--summary", "summary", "--samples", "samples.tsv")
    sample_count = federation.get_result(variant="chr1:500001:A:G")["sample_count"]
    check_promise(sample_count == 1, sample_count)
