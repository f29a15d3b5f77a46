"""A watched gene follows the annotation, and a watched variant keeps its allele."""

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
        (["NM_900001.1:c.103C>T", "chr1:900:T:A"], {}),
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


def test_variant_keeps_its_allele_when_another_transcript_becomes_the_main_one(federation):
    def register_assembly(is_other_main):
        annotation_url = two_transcripts.write_annotation(federation.directory, 1, is_other_main)
        federation.service.register_resource("assemblies/GRCh38", assembly | {"annotation_url": annotation_url})

    members, assembly = Members(federation), {"reference_url": two_transcripts.write_genome(federation.directory)}
    register_assembly(False)
    _, main_stop, other_stop, *_ = two_transcripts.format_records(1)
    federation.add_dataset(federation.write_vcf("first", "P1 P2 P3 P4", [other_stop]))
    watch_id = members.create_watch(["GENEA:c.103C>T"])
    members.create_watch("GENEA:c.103C>T", **LOSS_OF_FUNCTION)
    register_assembly(True)
    members.wait_for_evaluation()
    assert (members.list_error_codes(), members.client.list_watch_events()) == ([None, "target_changed"], [])
    federation.add_dataset(federation.write_vcf("second", "P1 P2 P3 P4", [main_stop]))
    assert members.wait_for_events(1, watch_id) == [("a", f"chr1:{two_transcripts.MAIN_STOP_POSITION}:C:T", 0, 1)]


def test_watch_of_y_gives_events(federation):
    def register_data(count):
        records = two_transcripts.format_records(count)[3:]
        federation.add_dataset(federation.write_vcf(f"release{count}", "P1 P2 P3 P4", records))

    members = Members(federation)
    register_data(1)
    members.create_watch("chrY")
    register_data(2)
    assert members.wait_for_events(1) == [("a", None, 1, 2)]
