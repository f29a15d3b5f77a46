"""A watch repeats the request that its user submitted, and not the echo of that request."""

import pytest
from support import two_transcripts
from support.watches import Members

LOSS_OF_FUNCTION = {"filter": {"consequences": ["lof"]}}


@pytest.mark.parametrize(
    ("target", "options"),
    [
        ("GENEA", LOSS_OF_FUNCTION),
        ("GENEA p.Gln35Ter", {}),
        ("GENEA:c.103C>T", {}),
        ([two_transcripts.OTHER_STOP_CHANGE], LOSS_OF_FUNCTION),
        (two_transcripts.DELETION_AFTER_N, {}),
    ],
)
def test_watch_has_the_counts_of_its_query_after_a_new_annotation(federation, target, options):
    def register_data(version):
        annotation_url = two_transcripts.write_annotation(federation.directory, version)
        federation.service.register_resource("assemblies/GRCh38", assembly | {"annotation_url": annotation_url})
        records = two_transcripts.format_records(version)[:3]
        federation.add_dataset(federation.write_vcf(f"release{version}", "P1 P2 P3 P4", records))

    members, assembly = Members(federation), {"reference_url": two_transcripts.write_genome(federation.directory)}
    register_data(1)
    members.create_watch(target, **options)
    register_data(2)
    assert [event[2:] for event in members.wait_for_events(1)] == [(1, 2)]


def test_watch_of_y_gives_events(federation):
    def register_data(count):
        records = two_transcripts.format_records(count)[3:]
        federation.add_dataset(federation.write_vcf(f"release{count}", "P1 P2 P3 P4", records))

    members = Members(federation)
    register_data(1)
    members.create_watch("chrY")
    register_data(2)
    assert members.wait_for_events(1) == [("a", None, 1, 2)]
