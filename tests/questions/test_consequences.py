"""Consequences in the command line, the exports and Python. `tests/rule-cases/consequences` has the verdicts."""

import shutil
import subprocess

import fedvar
import pandas
import pytest
from support.federation import start_federation
from support.paths import REPOSITORY

CASE_DIRECTORY = REPOSITORY / "tests/rule-cases/consequences"
FIELDS = ["gene", "transcript", "consequence", "hgvs_c", "hgvs_p"]
STOP_GAINED = ["GENEA", "NM_900001.1", "stop_gained", "c.23C>A", "p.Ser8Ter"]
LOSS_OF_FUNCTION = ["stop_gained", "frameshift_variant", "splice_donor_variant"]


def register_annotation(federation, annotation_path):
    assembly = {"reference_url": (CASE_DIRECTORY / "reference.fa").as_uri(), "annotation_url": annotation_path.as_uri()}
    federation.service.register_resource("assemblies/GRCh38", assembly)


@pytest.fixture(scope="module")
def genes(tmp_path_factory):
    with start_federation(tmp_path_factory.mktemp("consequences")) as federation:
        register_annotation(federation, CASE_DIRECTORY / "genes.gff3")
        for name in ("carriers", "deletion"):
            path = shutil.copy(CASE_DIRECTORY / f"{name}.vcf", federation.directory)
            subprocess.run(f"bgzip {path} && tabix {path}.gz", shell=True, check=True)
            federation.add_dataset(f"{name}.vcf.gz", dataset_id=name)
        yield federation


@pytest.fixture
def client(genes):
    with fedvar.Client(genes.service.urls, genes.service.token) as client:
        yield client


def test_every_export_has_the_consequences_of_rows(client, tmp_path):
    result = client.records(
        "GENEA", assembly="GRCh38", datasets=["carriers"], filter={"consequences": ["lof"]}, limit=1
    )
    assert [row["consequence"] for row in result] == LOSS_OF_FUNCTION
    for extension in ("tsv", "vcf"):
        result.save(tmp_path / f"rows.{extension}")
    for frame in (result.to_pandas(), pandas.read_csv(tmp_path / "rows.tsv", sep="\t", comment="#")):
        assert list(frame.loc[0, FIELDS]) == STOP_GAINED
        assert list(frame["hgvs_p"].isna()) == [False, False, True]
    row_format = " ".join(f"%INFO/{field.upper()}" for field in FIELDS) + "\\n"
    lines = subprocess.check_output(["bcftools", "query", "-f", row_format, tmp_path / "rows.vcf"], text=True)
    assert lines.splitlines()[0].split() == STOP_GAINED
    entries = client.read_variants(tmp_path / "rows.tsv", assembly="GRCh38")
    assert [entry.verdict for entry in client.exists(entries, assembly="GRCh38").variants] == ["present"] * 3


def test_each_entry_of_a_list_is_described_on_its_own_transcript(client):
    entries = ["chr22:623:C:A", "NM_900002.1:c.92A>G", "chr22:1202:A:G", "chr22:1000:N:<DEL>", "GENEA p.Ser8Ter"]
    result = client.records(variants=entries, assembly="GRCh38", include_consequences=True)
    assert [getattr(result.variants[0], field) for field in FIELDS] == STOP_GAINED
    assert [entry.hgvs_p for entry in result.variants[1:3]] == ["p.Tyr31Cys", "p.Tyr41Cys"]
    # Only the record has an end.
    deletion = result.variants[3]
    assert (deletion.consequence, deletion["records"][0]["consequence"]) == (None, "splice_acceptor_variant")
    assert result.variants[4].error["code"] == "unsupported_target"
    assert list(result.to_pandas()["hgvs_c"][:3]) == ["c.23C>A", "c.92A>G", "c.122A>G"]


def test_answer_without_the_option_has_no_consequence(client):
    result = client.records("GENEA", assembly="GRCh38")
    assert not set(FIELDS) & {*result.records[0], *result.to_pandas().columns}


def test_rare_loss_of_function_carriers_are_counted(client):
    def count_carriers(max_frequency):
        conditions = {"consequences": ["lof"], "max_carrier_frequency": max_frequency}
        result = client.count("GENEA", assembly="GRCh38", filter=conditions)
        return result.verdict, result.carrier_count

    # Each small variant has 1 carrier in 6 people. The deletion has 1 in the 3 who are covered for it.
    expected = [("present", 3), ("present", 2), ("inconclusive", 0), ("absent", 0)]
    assert [count_carriers(limit) for limit in (0.4, 0.2, 0.1, 0)] == expected


@pytest.mark.parametrize("conditions", [{"consequences": ["lof"]}, {"max_carrier_frequency": 0.5}])
def test_dataset_without_structural_calls_is_not_partly_covered(client, conditions):
    assert (
        client.count("GENEA", assembly="GRCh38", datasets=["carriers"], filter=conditions).partly_covered_datasets == []
    )


def test_command_line_shows_consequences(genes):
    def run_query(*arguments):
        return [line.split() for line in genes.run_command("query", *arguments).stdout.splitlines()]

    lines = run_query("records", "GENEA", "--filter", "consequences=stop_gained,missense")
    assert lines[-5][-5:] == [field.upper() for field in FIELDS] and lines[-1][-5:] == STOP_GAINED
    assert ["Consequence", *STOP_GAINED] in run_query("count", "GENEA c.23C>A", "--include-consequences")
    lines = run_query("count", "GENEA c.68_69del", "--by-site")
    assert lines[-2][2:7] == ["CARRIERS", "PEOPLE", "ALLELES", "AF", "HOMOZYGOUS"]
    assert lines[-1] == ["a", "present", "1", "6", "2", "0.167", "1"]
    assert ["Carriers", "2"] in run_query("count", "GENEA D2E")
    assert run_query("count", "22-623-C-A", "22-606-T-A", "--include-consequences")[-2][-5:] == STOP_GAINED


@pytest.mark.parametrize(
    ("fields", "code", "message"),
    [
        ({"variant": "GENEA p.Tyr31Cys"}, "protein_mismatch", "transcripts that have it: NM_900002.1"),
        ({"target": "GENEA G5X"}, "invalid_request", "a stop or any residue"),
        ({"target": "GENEB p.Asp2Asn"}, "unknown_gene", "GENEB"),
        ({"target": "NP_900001.1:p.Asp2Asn"}, "unknown_transcript", "name its gene or its transcript"),
        ({"gene": "GENEA", "filter": {"consequences": ["nonsense"]}}, "invalid_request", "stop_gained"),
        ({"region": "chr22:2400-2600", "filter": {"consequences": ["lof"]}}, "unsupported_target", "no base"),
        ({"region": "chr22:1-2", "padding": 2}, "invalid_request", "require gene"),
        ({"gene": "GENEA", "transcript": "NM_900003.1", "include_consequences": True}, "unknown_transcript", "900003"),
    ],
)
def test_invalid_question_is_refused_with_its_cause(genes, fields, code, message):
    error = genes.run_query(**fields)["error"]
    assert error["code"] == code and message in error["message"], error


def test_stored_rows_keep_their_consequences_when_the_annotation_changes(tmp_path):
    with start_federation(tmp_path) as federation:
        register_annotation(federation, CASE_DIRECTORY / "genes.gff3")
        federation.add_dataset(federation.write_vcf("lab", "P1", ["chr22 623 . C A . PASS . GT 0/1"]))
        request = {"kind": "records", "region": "chr22", "include_consequences": True}
        document = federation.run_query(**request)
        (tmp_path / "genes.gff3").write_text((CASE_DIRECTORY / "genes.gff3").read_text().replace("GENEA", "GENEB"))
        register_annotation(federation, tmp_path / "genes.gff3")
        assert federation.get_result(**request)["records"][0]["gene"] == "GENEB"
        stored = federation.service.send_request("GET", f"/v1/queries/{document['id']}").json()
    assert [stored["result"]["records"][0][field] for field in FIELDS] == STOP_GAINED
