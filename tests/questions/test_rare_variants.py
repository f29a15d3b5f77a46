"""The frequency that `max_carrier_frequency` tests."""

import pytest
from support import simple_gene
from support.simple_gene import STOP_GAINED, create_snv, format_record, get_verdict, list_people, register_gene

RARE_LOSS_OF_FUNCTION = {"gene": "GENE1", "filter": {"consequences": ["lof"], "max_carrier_frequency": 0.05}}


def format_calls(carrier_count, reference_count, missing_count=0):
    return " ".join(["0/1"] * carrier_count + ["0/0"] * reference_count + ["./."] * missing_count)


@pytest.mark.parametrize("biobank_site", ["a", "b"])
def test_dataset_without_the_column_is_in_the_frequency(federation, biobank_site):
    sequence = register_gene(federation)
    federation.write_table("sheet.tsv", "sample status", "P0 affected", "P1 affected", "P2 control", "P3 control")
    clinic = federation.write_vcf("clinic", list_people(4), [format_record(STOP_GAINED, format_calls(1, 3))])
    federation.add_dataset(clinic, "--samples=sheet.tsv", "--queryable-columns=status", "--min-cohort-size=1")
    records = [format_record(create_snv(sequence, 9000), format_calls(1, 39))]
    request = RARE_LOSS_OF_FUNCTION | {"people": {"status": ["affected"]}}
    with federation.start_site("b"):
        biobank = federation.write_vcf("biobank", list_people(40, "D"), records)
        federation.add_dataset(biobank, dataset_id="biobank", site_id=biobank_site)
        result = federation.get_result(**request)
        assert (result["carrier_count"], result["sample_count"]) == (1, 2)
        assert [dataset["id"] for dataset in result["unconsulted_datasets"]] == ["biobank"]
        federation.service.administer("PATCH", f"/v1/sites/{biobank_site}", {"paused": True})
        document = federation.run_query(**request)
    assert (document["incomplete_sites"], document["result"]["verdict"]) == ([biobank_site], "inconclusive")


def test_singleton_outside_the_targets_of_a_merged_file_is_off_target(federation):
    sequence, donor = register_gene(federation), (simple_gene.EXONS[0][1] + 1, "G", "A")
    records = [format_record(donor, format_calls(1, 0, 39))]
    records.append(format_record(create_snv(sequence, 2050), format_calls(20, 0, 20)))
    federation.write_table("panel.bed", *(f"chr1 {start - 1} {end}" for start, end in simple_gene.EXONS))
    name = federation.write_vcf("merged", list_people(40), records)
    federation.add_dataset(name, "--assay=merged", "--targets=panel.bed", whole_genome=False)
    result = federation.get_result(variant=simple_gene.format_variant(donor))
    assert (result["off_target_carrier_count"], result["carrier_frequency"]) == (1, None)
    assert federation.get_result(**RARE_LOSS_OF_FUNCTION)["carrier_count"] == 1


@pytest.mark.parametrize(("carrier_trio_count", "expected"), [(1, ["related_variants"]), (2, "absent")])
def test_variant_that_only_its_trios_show_may_be_rare(federation, carrier_trio_count, expected):
    sequence = register_gene(federation)
    deletion, names = (2010, sequence[2009:2062], sequence[2009]), []
    for index in range(10):
        records = [format_record(deletion, format_calls(1, 2))] * (index < carrier_trio_count)
        records.append(format_record(create_snv(sequence, 9000), format_calls(3, 0)))
        names.append(federation.write_vcf(f"trio{index}", list_people(3, f"T{index}-"), records))
    federation.add_dataset(*names)
    assert get_verdict(federation, **RARE_LOSS_OF_FUNCTION) == expected


def test_only_the_unexamined_people_of_a_carriers_dataset_can_make_a_variant_rare(federation):
    sequence = register_gene(federation)
    other_record = format_record(create_snv(sequence, 9000), format_calls(1, 39))
    records = [format_record(STOP_GAINED, format_calls(0, 0, 40)), other_record]
    federation.add_dataset(federation.write_vcf("uncalled", list_people(40, "U"), records), dataset_id="uncalled")
    for calls, expected in (((1, 3, 36), ["related_variants"]), ((3, 36, 1), "absent"), ((1, 39, 0), "present")):
        records = [format_record(STOP_GAINED, format_calls(*calls)), other_record]
        federation.add_dataset(federation.write_vcf(f"families{calls[1]}", list_people(40), records), "--replace")
        assert get_verdict(federation, **RARE_LOSS_OF_FUNCTION) == expected, calls


@pytest.mark.parametrize("options", [{"pass_only": True}, {"calls": "high_quality"}])
def test_hidden_reference_calls_make_no_rare_variant_absent(federation, options):
    register_gene(federation)
    clinic = federation.write_vcf("clinic", list_people(4), [format_record(STOP_GAINED, format_calls(1, 3))])
    federation.add_dataset(clinic)
    records = [format_record(STOP_GAINED, " ".join(["0/0:8"] * 60), "LowQual", "GT:DP")]
    federation.add_dataset(federation.write_vcf("biobank", list_people(60, "D"), records), dataset_id="biobank")
    assert get_verdict(federation, **RARE_LOSS_OF_FUNCTION) == "present"
    assert get_verdict(federation, **RARE_LOSS_OF_FUNCTION, **options) == ["related_variants"]


@pytest.mark.parametrize("options", [{"pass_only": True}, {"calls": "high_quality"}])
@pytest.mark.parametrize(("carrier_count", "expected"), [(20, "absent"), (2, ["filtered"])])
def test_only_a_rare_hidden_variant_keeps_a_miss_open(federation, options, carrier_count, expected):
    register_gene(federation)
    calls = " ".join(["0/1:8"] * carrier_count + ["0/0:30"] * (40 - carrier_count))
    records = [format_record(STOP_GAINED, calls, "LowQual", "GT:DP")]
    federation.add_dataset(federation.write_vcf("cohort", list_people(40), records))
    assert get_verdict(federation, **RARE_LOSS_OF_FUNCTION, **options) == expected


def test_contig_of_only_datasets_without_the_column_is_refused(federation):
    federation.write_table("sheet.tsv", "sample status", "P0 affected")
    clinic = federation.write_vcf("clinic", "P0", [format_record((100, "A", "G"), "0/1")])
    federation.add_dataset(clinic, "--samples=sheet.tsv", "--queryable-columns=status", "--min-cohort-size=1")
    biobank = federation.write_vcf("biobank", "D0", [format_record((100, "A", "G"), "0/1", contig="chr2")])
    federation.add_dataset(biobank, dataset_id="biobank")
    request = {"region": "chr2:50-150", "people": {"status": ["affected"]}}
    assert federation.run_query(**request)["error"]["code"] == "no_coverage"
    document = federation.run_query(**request, filter={"max_carrier_frequency": 0.5})
    assert document["error"]["code"] == "no_coverage"


@pytest.mark.parametrize("status", ["PASS", "LowQual"])
def test_one_carrier_does_not_show_that_a_variant_is_common(federation, status):
    """Among ten people, no variant can meet the limit."""
    register_gene(federation)
    reason = "related_variants" if status == "PASS" else "filtered"
    for carrier_count, expected in ((1, [reason]), (2, "absent")):
        records = [format_record(STOP_GAINED, format_calls(carrier_count, 10 - carrier_count), status)]
        federation.add_dataset(federation.write_vcf(f"lab{carrier_count}", list_people(10), records), "--replace")
        assert get_verdict(federation, **RARE_LOSS_OF_FUNCTION, pass_only=True) == expected
        row_filter = {"consequences": ["lof"], "max_carrier_frequency": 0}
        assert get_verdict(federation, gene="GENE1", filter=row_filter, pass_only=True) == "absent"
