"""Registers the same records as files, with a summary of each file, and as a dataset summary."""


def write_sources(federation, names, *summarize_options):
    """Returns the arguments that register `names` as files, with a summary of each, and as a dataset summary."""
    federation.write_table("files.tsv", *names)
    for name in names:
        federation.run_command("summarize", name, "--threads", 1)
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary", *summarize_options)
    return [names, [*names, "--summaries"], ["--summary", "summary"]]


def register_source(federation, source, *options, targets="none", whole_genome=True):
    federation.forget_withdrawals()
    arguments = [*source, "--replace", "--targets", targets, *(options or ["--samples", "none"])]
    return federation.add_dataset(*arguments, whole_genome=whole_genome, check=False)


def check_verdicts(federation, names, expected_verdicts, targets="none", **request):
    """`expected_verdicts` are by target."""
    for source in write_sources(federation, names):
        process = register_source(federation, source, targets=targets)
        assert process.returncode == 0, process.stderr
        for kind in ("exists", "count", "records"):
            results = {
                target: federation.get_result(kind=kind, target=target, **request) for target in expected_verdicts
            }
            assert {target: result["verdict"] for target, result in results.items()} == expected_verdicts, (
                source,
                kind,
            )


def format_indels(positions, contig="chr1"):
    return [f"{contig} {position} . AC A . PASS . GT 0/1" for position in positions]
