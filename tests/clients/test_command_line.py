import json
import os
import subprocess

import pandas
import pyarrow.parquet
import pytest
from support.paths import BINARY


def run_json_query(service, *arguments):
    process = service.run_command(*arguments, "--format", "json")
    assert process.returncode == 0, process.stderr
    return json.loads(process.stdout)


def run_bcftools(path, fields):
    process = subprocess.run(
        ["bcftools", "query", "-f", fields + "\n", path], capture_output=True, text=True, check=True
    )
    assert process.stderr == ""
    return process.stdout.splitlines()


@pytest.mark.parametrize(
    ("spellings", "expected"),
    [
        (["chr17:101:A:G", "17-101-a-g", "NC_000017.11:g.101A>G", "NC_000017.11:100:A:G"], ("chr17:101:A:G", 3)),
        (["NM_000001.2:c.7A>G", "OLD1 c.7A>G (p.?)", "rs11", "Chr17(GRCh38):g.101A>G"], ("chr17:101:A:G", 3)),
        (["NM_000001.2(ABC1):c.17-391_17-390del"], ("chr17:500:GCA:G", 2)),
        (["chr17:1201:A:<DEL>", "chr17:1201:N:<DEL>"], ("chr17:1201:A:<DEL>", 1)),
        (["chr17:500:GCA:G", "17:508:ACA:A", "chr17:g.509_510del", "NC_000017.11:508:2:"], ("chr17:500:GCA:G", 2)),
    ],
)
def test_spellings_give_one_answer(service, spellings, expected):
    for spelling in spellings:
        document = run_json_query(service, "count", spelling)
        assert (document["query"]["variant"], document["result"]["carrier_count"]) == expected


def test_gene_and_bed_file_select_the_same_exons(service, tmp_path):
    (tmp_path / "exons.bed").write_text("track name=exons\r\n17\t89\t110\r\n17\t899\t1000\r\n")
    from_gene = run_json_query(service, "records", "abc1", "--feature", "exon")["result"]["records"]
    assert [(row["position"], row["alt"]) for row in from_gene] == [(101, "G"), (101, "T"), (102, "T")]
    assert (
        run_json_query(service, "records", "--regions-file", tmp_path / "exons.bed")["result"]["records"] == from_gene
    )


def test_intronic_variant_is_not_absent_from_an_exome(service):
    process = service.run_command("exists", "chr17:601:A:G", "--datasets", "exome")
    assert process.returncode == 4 and "no_genotypes" in process.stdout
    lines = [" ".join(line.split()) for line in service.run_command("exists", "chr17:601:A:G").stdout.splitlines()]
    assert {"Answer absent", "People covered 7", "Not covered by exome"} <= set(lines)


def test_invalid_spreadsheet_row_does_not_affect_the_others(service, spreadsheet, tmp_path):
    for extension in ("tsv", "vcf"):
        assert (
            service.run_command("count", "--variants-file", spreadsheet, "-o", tmp_path / f"a.{extension}").returncode
            == 0
        )
    frame = pandas.read_csv(tmp_path / "a.tsv", sep="\t", comment="#")
    assert frame.verdict.value_counts().to_dict() == {"present": 250, "absent": 249, "error": 1}
    assert frame.verdict[7] == "error" and frame.carrier_count.sum() == 250
    assert run_bcftools(tmp_path / "a.vcf", "%VERDICT") == [verdict for verdict in frame.verdict if verdict != "error"]


def test_formats_hold_the_same_rows(service, tmp_path):
    for extension in ("json", "tsv", "parquet", "vcf"):
        assert service.run_command("records", "chr17", "--output", tmp_path / f"a.{extension}").returncode == 0
    document = json.loads((tmp_path / "a.json").read_text())
    assert run_json_query(service, "--id", document["id"]) == document
    rows = document["result"]["records"]
    assert len(rows) == 255
    frame = pandas.read_csv(tmp_path / "a.tsv", sep="\t", comment="#")
    assert frame.to_dict("records") == rows
    assert pyarrow.parquet.read_table(tmp_path / "a.parquet").to_pylist() == rows
    expected = ["{contig} {position} {end} {ref} {alt} {carrier_count} {allele_count}".format(**row) for row in rows]
    assert run_bcftools(tmp_path / "a.vcf", "%CHROM %POS %END %REF %ALT %CARRIERS %AC") == expected


def test_partial_export_says_so_in_the_file(service, tmp_path):
    for extension in ("tsv", "parquet", "vcf"):
        path = tmp_path / f"a.{extension}"
        assert service.run_command("count", "chr17:105:A:G", "--assembly", "degraded", "-o", path).returncode == 3
        assert b"PARTIAL RESULT" in path.read_bytes()
    table = pyarrow.parquet.read_table(tmp_path / "a.parquet")
    expected = {"verdict": "inconclusive", "verdict_reasons": "incomplete_sites", "carrier_count": None}
    assert table.select(list(expected)).to_pylist() == [expected]
    assert pyarrow.parquet.read_metadata(tmp_path / "a.parquet").metadata[b"fedvar.incomplete_sites"] == b"down"
    assert run_bcftools(tmp_path / "a.vcf", "%VERDICT %REASONS %AC") == ["inconclusive incomplete_sites ."]


def test_formula_in_the_input_stays_text(service):
    output = service.run_command("count", "chr17:101:A:G", "=SUM(1+1)", "--format", "tsv").stdout
    assert output.splitlines()[-1].startswith("'=SUM(1+1)\t")


def test_refused_query_leaves_the_output_file_unchanged(service, tmp_path):
    (tmp_path / "a.vcf").write_text("earlier")
    assert service.run_command("count", "chr17:1-100", "-o", tmp_path / "a.vcf").returncode == 1
    assert [path.read_text() for path in tmp_path.iterdir()] == ["earlier"]


@pytest.mark.parametrize(
    ("target", "expected"),
    [
        ("NM_000001.1:c.7A>G", "the annotation has NM_000001.2"),
        ("ABC1:c.7C>G", "reference_mismatch"),
        ("rs12", "chr17:102:C:A, chr17:102:C:T"),
        ("rs13", "unknown_identifier"),
        ("ABC2", "similar genes are ABC1"),
        ("Chr17(GRCh37):g.101A>G", "assembly_mismatch"),
        ("chr17:101:A:NA", "missing value"),
        ("chr17:101:A:<D\nEL>", "whitespace"),
    ],
)
def test_uncertain_target_is_refused_with_its_cause(service, target, expected):
    process = service.run_command("count", target)
    assert (process.returncode, process.stdout) == (1, "") and expected in process.stderr


def test_every_format_states_the_scope_and_why_datasets_are_unconsulted(service, tmp_path):
    for format in ("table", "tsv", "vcf", "parquet"):
        options = ["--feature", "cds", "--filter", "variant_types=MNV", "--sites", "a", "--format", format]
        assert service.run_command("records", "ABC1", *options, "-o", tmp_path / "a").returncode == 0
        for expected in (b"absent", b"cds", b'{"variant_types":["MNV"]}', b"genome-b (not_selected)"):
            assert expected in (tmp_path / "a").read_bytes(), format


def test_list_of_only_errors_or_of_another_assembly_fails(service, tmp_path):
    for text, expected in [("Variant\n\n17-101-C-G\n#N/A", "row 4,"), ("# hg19\n17-101-A-G", "GRCh37")]:
        (tmp_path / "list.txt").write_text(text)
        process = service.run_command("count", "--variants-file", tmp_path / "list.txt")
        assert process.returncode == 1 and expected in process.stdout + process.stderr


def test_closed_pipe_is_not_a_failure():
    read_end, write_end = os.pipe()
    os.close(read_end)
    process = subprocess.run([BINARY, "demo", "--exit"], stdout=write_end, stderr=subprocess.PIPE, text=True)
    os.close(write_end)
    assert process.returncode == 0, process.stderr


def test_queries_are_listed_and_released(service, client):
    ids = [client.records("ABC1", assembly="GRCh38").id for _ in range(2)]
    assert [query["id"] for query in client.list_queries(2)] == ids[::-1]
    assert [line.split()[0] for line in service.run_command("--recent", 2).stdout.splitlines()] == ["ID", *ids[::-1]]
    client.release_records(ids[0])
    assert service.run_command("--id", ids[1], "--release").returncode == 0
    assert [service.send_request("GET", f"/v1/queries/{query_id}").status for query_id in ids] == [410, 410]


def test_config_options_precede_the_separator(service, tmp_path):
    (tmp_path / "config.toml").write_text(f'token = "{service.token}"\n')
    process = service.run_command("--config", tmp_path / "config.toml", "--format", "json", "count", "--", "17-101-A-G")
    assert service.token not in process.stdout and json.loads(process.stdout)["result"]["carrier_count"] == 3


@pytest.mark.parametrize("options", ["--limit 1 --format tsv", "--output answer.txt", "--filter unknown_field=1"])
def test_invalid_options_have_the_usage_exit_code(service, options):
    assert service.run_command("records", "chr17", *options.split()).returncode == 2
