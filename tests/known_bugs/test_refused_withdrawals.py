"""Withdrawals that are refused for a summary, and accepted for the same files without one."""

from .harness import check_promise, format_snv, mark_known_bug


def write_joint_file(federation, name, samples, positions):
    calls = " ".join("0/1" for _ in samples.split())
    return federation.write_vcf(name, samples, [format_snv(position, calls) for position in positions])


def register_summary(federation, names, whole_genome):
    federation.write_table("files.tsv", *names)
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    federation.add_dataset("--summary", "summary", whole_genome=whole_genome)


def check_withdrawal(federation):
    federation.write_table("samples.tsv", "sample withdrawn", "W yes")
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    arguments = ["--summary", "summary", "--samples", "samples.tsv", "--replace"]
    process = federation.add_dataset(*arguments, whole_genome=False, check=False)
    assert process.returncode == 0 or "Nobody was withdrawn" in process.stderr, process.stderr
    check_promise(process.returncode == 0, process.stderr)


@mark_known_bug("input-40: a summary refuses a withdrawal whose column is erased from one of two joint files")
def test_column_can_be_erased_from_only_the_genome(federation):
    positions = range(100, 200_000, 100)
    genome = write_joint_file(federation, "genome", "A B C W", positions)
    register_summary(federation, [genome, write_joint_file(federation, "panel", "A B C W", [150])], False)
    write_joint_file(federation, "genome", "A B C", positions)
    check_withdrawal(federation)


@mark_known_bug("input-40: a summary refuses a withdrawal if a declared panel loses a second column")
def test_panel_can_lose_another_column(federation):
    register_summary(federation, [write_joint_file(federation, "panel", "A B C W", [100])], True)
    write_joint_file(federation, "panel", "A B", [100])
    check_withdrawal(federation)
