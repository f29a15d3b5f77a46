"""`fedvar annotate` and `Client.annotate`."""

import gzip
import os
import random
import subprocess

import fedvar
import pandas
import polars
import pyarrow
import pytest
from support.cluster import kill_node, start_cluster
from support.federation import Federation, format_snv, start_federation
from support.paths import BINARY
from support.polling import wait_until
from support.proxy import disturb_once, start_proxy, truncate_body
from support.sample_data import SEQUENCE

FIELDS = {
    "FEDVAR_VERDICT": "verdict",
    "FEDVAR_CARRIERS": "carrier_count",
    "FEDVAR_AC": "allele_count",
    "FEDVAR_AF": "allele_frequency",
    "FEDVAR_HOMOZYGOUS": "homozygous_count",
    "FEDVAR_PEOPLE": "sample_count",
}
HEADER = [
    "##fileformat=VCFv4.2",
    "##contig=<ID=chr17>",
    "##contig=<ID=chr9>",
    '##INFO=<ID=END,Number=1,Type=Integer,Description="End">',
    '##INFO=<ID=NOTE,Number=1,Type=String,Description="Note">',
    '##INFO=<ID=SCORE,Number=.,Type=Float,Description="Scores">',
    '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">',
    '##FORMAT=<ID=AD,Number=.,Type=Integer,Description="Depths">',
    "#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT Smith Jones",
]
# Each record, which is not in order, with the query of each ALT.
RECORDS = {
    "chr17 508 . ACA A 30.5 PASS NOTE=Smith GT:AD 1|1:0,70000 0/1:.": ["chr17:508:ACA:A"],
    "chr17 101 rs11 A G,T,C,* . . . GT:AD 1/2:1,2,3 ./.:-5": ["chr17:101:A:G", "chr17:101:A:T", "chr17:101:A:C", None],
    "chr17 102 . C T,<NON_REF> . . SCORE=0.25,.,1e-30 GT 0/1 1": ["chr17:102:C:T", None],
    "chr17 103 . G <NON_REF> . . END=104 GT 0/0 0/0": [None],
    "chr17 105 . C G . . . GT 0/1 0/0": [None],
    "chr9 101 . A G . . . GT 0/1 0/0": [None],
    "chr17 106 . C . . . . GT 0/0 0/0": [],
    "chr17 1201 . N <DEL> . . END=1500 GT 0/1 0/0": ["chr17:1201:N:<DEL> END=1500"],
    "chr17 1201 . N <DEL> . . END=2900 GT 0/1 0/0": ["chr17:1201:N:<DEL> END=2900"],
    "chr17 109 . A Smith . . . GT 0/1 0/0": [None],
}


def write_input(path, records=RECORDS, header=HEADER, terminator="\n"):
    path.write_bytes("".join(line.replace(" ", "\t") + terminator for line in [*header, *records]).encode())
    return path


def build_command(service, *arguments, url=None, token=None):
    connection = ["--url", url or ",".join(service.urls), "--token", token or service.token]
    return [BINARY, "annotate", *map(str, arguments), *connection]


def annotate(service, source, output, *options, assembly="GRCh38", stdin=None, **connection):
    command = build_command(service, source, "-o", output, "--assembly", assembly, *options, **connection)
    return subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=300)


def run_bcftools(*arguments):
    process = subprocess.run(["bcftools", *map(str, arguments)], capture_output=True, text=True, check=True)
    assert process.stderr == ""
    return process.stdout.splitlines()


def read_field(path, key):
    return run_bcftools("query", "-f", f"%INFO/{key}\n", path)


def format_value(value):
    return "." if value is None else f"{value:g}" if isinstance(value, float) else str(value)


@pytest.mark.parametrize("input_name", ["in.vcf", "in.vcf.gz", "in.bcf"])
@pytest.mark.parametrize("output_name", ["out.vcf", "out.vcf.gz", "out.bcf"])
def test_values_equal_those_of_single_queries(service, tmp_path, input_name, output_name):
    text_path, source, output = write_input(tmp_path / "text.vcf"), tmp_path / input_name, tmp_path / output_name
    run_bcftools("view", "--no-version", text_path, "-o", source)
    process = annotate(service, source, output)
    assert process.returncode == 0, process.stderr
    assert all(code in process.stderr for code in ("reference_mismatch", "unknown_contig", "invalid_target"))
    results = [
        [service.run_query(kind="count", variant=variant)["result"] if variant else {} for variant in variants]
        for variants in RECORDS.values()
    ]
    assert {result.get("verdict") for row in results for result in row} == {"present", "absent", "inconclusive", None}
    for result in (result for row in results for result in row if result.get("verdict") == "inconclusive"):
        result.update(carrier_count=None, allele_count=None, allele_frequency=None, homozygous_count=None)
    for key, field in FIELDS.items():
        expected = [",".join(format_value(result.get(field)) for result in row) or "." for row in results]
        assert read_field(output, key) == expected
    keys = ",".join(f"INFO/{key}" for key in [*FIELDS, "FEDVAR_PARTIAL", "FEDVAR_UNLIFTED"])
    remainder = run_bcftools("annotate", "--no-version", "-x", keys, output)
    assert [line for line in remainder if "##fedvar_" not in line] == run_bcftools("view", "--no-version", source)
    assert sorted(tmp_path.iterdir()) == sorted({text_path, source, output})


def test_other_bytes_of_a_text_file_stay(service, tmp_path):
    lines = ["chr17 101 . A G 1.50 q10 X=007;Y GT 0/1 1", "", "chr17 102 . C T . . . GT 0/1 1"]
    source = write_input(tmp_path / "in.vcf", lines, terminator="\r\n")
    text = source.read_bytes().removesuffix(b"\r\n")
    source.write_bytes(gzip.compress(text))
    assert annotate(service, source, tmp_path / "out.vcf").returncode == 0
    lines = (tmp_path / "out.vcf").read_bytes().split(b"\r\n")
    first, _, last = (line.split(b"\t")[7:8] for line in lines[-3:])
    remainder = b"\r\n".join(line for line in lines if not line.startswith((b"##INFO=<ID=FEDVAR", b"##fedvar")))
    assert remainder.replace(first[0].removeprefix(b"X=007;Y"), b"").replace(last[0], b".") == text


def test_undeclared_names_are_declared_in_bcf(service, tmp_path):
    records = ["chr17 101 . A G . q10 X=7;Y GT:Z 0/1:a 1:bc"]
    source = write_input(tmp_path / "in.vcf", records, [HEADER[0], HEADER[-1]])
    assert annotate(service, "-", tmp_path / "out.bcf", stdin=source.read_text()).returncode == 0
    columns = "%CHROM %FILTER %X %FEDVAR_CARRIERS[ %GT:%Z]\n"
    assert run_bcftools("query", "-f", columns, tmp_path / "out.bcf") == ["chr17 q10 7 3 0/1:a 1:bc"]


@pytest.mark.parametrize("name", ["out.vcf", "out.bcf"])
def test_partial_answer_is_marked_until_the_next_annotation(service, tmp_path, name):
    output = tmp_path / name
    process = annotate(service, write_input(tmp_path / "in.vcf"), output, "--timeout-s", 3, assembly="degraded")
    assert process.returncode == 3 and "site down is incomplete" in process.stderr
    assert "##fedvar_annotate_incomplete_sites=down" in run_bcftools("view", "-h", output)
    assert read_field(output, "FEDVAR_PARTIAL") == ["1" if any(variants) else "." for variants in RECORDS.values()]
    assert read_field(output, "FEDVAR_VERDICT")[1] == "present,inconclusive,inconclusive,."

    expected = tmp_path / f"expected-{name}"
    for source, destination in [(output, output), (tmp_path / "in.vcf", expected)]:
        assert annotate(service, source, destination, "--exclude-sites", "down", assembly="degraded").returncode == 0
    assert run_bcftools("view", "--no-version", output) == run_bcftools("view", "--no-version", expected)
    assert set(read_field(output, "FEDVAR_PARTIAL")) == {"."}


def test_site_without_the_contig_makes_no_record_partial(federation, tmp_path):
    federation.add_dataset(federation.write_vcf("a", "A", [format_snv(5), format_snv(5, contig="chr2")]))
    with federation.start_site("b"):
        path = federation.write_vcf("b", "B", [format_snv(5, contig="chr2")])
        federation.add_dataset(path, dataset_id="other", site_id="b")
        federation.service.administer("PATCH", "/v1/sites/b", {"paused": True})
        records = [f"{contig} 9 . A G . . . GT 0/1 0/0" for contig in ("chr1", "chr2")]
        process = annotate(federation.service, write_input(tmp_path / "in.vcf", records), tmp_path / "out.bcf")
        assert process.returncode == 3
        assert read_field(tmp_path / "out.bcf", "FEDVAR_PARTIAL") == [".", "1"]
        verdicts = [federation.run_query(variant=f"{contig}:9:A:G")["result"]["verdict"] for contig in ("1", "2")]
        assert read_field(tmp_path / "out.bcf", "FEDVAR_VERDICT") == verdicts == ["absent", "inconclusive"]


def test_error_leaves_the_earlier_output(service, tmp_path):
    source, output = tmp_path / "in.vcf", tmp_path / "out.bcf"
    shifted = [f"chr17 {position} . {SEQUENCE[position]} <INS> . . . GT 0 0" for position in range(1, 200)]
    cases = [
        (["chr17 101 . A G"], HEADER, "line 10: it has 5 tab-separated columns"),
        (["chr17 101 . A G . . END=x GT 0 0"], HEADER, "INFO/END does not have the declared type"),
        (RECORDS, [HEADER[0], "##contig=<ID=chr17,length=81195210>", HEADER[-1]], "states assembly GRCh37"),
        (shifted, HEADER, "REF contradicts the reference of GRCh38 in 199 of 199"),
        ([], ["Chr,Pos,Ref,Alt"], "neither BCF 2.2 nor VCF"),
    ]
    output.write_text("earlier")
    for records, header, message in cases:
        process = annotate(service, write_input(source, records, header), output)
        assert process.returncode == 1 and message in process.stderr, process.stderr
    source.write_bytes(subprocess.check_output(["bgzip", "-c", write_input(source)])[:-28])
    assert "truncated" in annotate(service, source, output).stderr
    assert annotate(service, source, tmp_path / "out.txt").returncode == 2
    assert output.read_text() == "earlier" and sorted(tmp_path.iterdir()) == [source, output]


def test_access_groups_and_max_detail_apply(federation, tmp_path):
    for name, options in [("open", []), ("closed", ["--groups", "staff"]), ("limited", ["--max-detail", "exists"])]:
        records = [format_snv(5), format_snv(100 + len(name))]
        federation.add_dataset(federation.write_vcf(name, name, records), *options, dataset_id=name)
    service, output = federation.service, tmp_path / "out.bcf"
    source = write_input(tmp_path / "in.vcf", [format_snv(position, "0/1 0/0") for position in (5, 106, 107)])
    staff_token = service.administer("POST", "/v1/tokens", {"user": "nurse", "groups": ["staff"]})["token"]
    for token, expected in [(None, ["1", "0", "."]), (staff_token, ["2", "1", "."])]:
        assert annotate(service, source, output, token=token).returncode == 0
        assert read_field(output, "FEDVAR_CARRIERS") == expected
        assert read_field(output, "FEDVAR_VERDICT")[2] == "present"
    assert "no_coverage" in annotate(service, source, output, "--datasets", "closed").stderr


def test_only_variants_are_sent_and_none_is_stored(federation, tmp_path):
    federation.add_dataset(federation.write_vcf("a", "A", [format_snv(5)]))
    insertion, service = "A" + "".join(random.Random(1).choices("ACGT", k=40)), federation.service
    source = write_input(tmp_path / "in.vcf", [f"chr1 7654321 Smith A {insertion},Jones 9 . NOTE=Smith GT 0/1 1|1"])
    with start_proxy(service.url, "/v1/annotations?", disturb_once(truncate_body), sent_bodies := []) as url:
        assert annotate(service, source, tmp_path / "out.vcf", url=url).returncode == 0
    body = f"chr1-7654321-A-{insertion}\n".encode()
    assert list(filter(None, sent_bodies)) == [b'{"allele_count":1,"contig_lengths":{}}', body, body]

    entries = service.administer("GET", "/v1/sites/a/audit?user=researcher", None)["entries"]
    assert [(entry["variant_count"], len(entry["variant_digest"])) for entry in entries] == [(1, 64)] * 2
    assert "7654321" not in str(entries) and service.send_request("GET", "/v1/queries").json()["queries"] == []

    def is_on_disk(text):
        return any(text.encode() in path.read_bytes() for path in (tmp_path / "cluster").rglob("*") if path.is_file())

    assert not is_on_disk(insertion)
    federation.get_result(variant=f"chr1-7654321-A-{insertion}")
    assert is_on_disk(insertion)


def test_own_budget_is_checked_before_the_first_batch(tmp_path):
    budgets = ["--user-annotated-alleles-per-hour=10", "--user-variants-per-hour=1"]
    with start_federation(tmp_path, *(f"--coordinator-argument={budget}" for budget in budgets)) as federation:
        federation.add_dataset(federation.write_vcf("a", "A", [format_snv(5)]))
        for allele_count, message in [
            (11, "budget is 10"),
            (6, "Annotated 6"),
            (6, "budget_exceeded"),
            (4, "Annotated"),
        ]:
            records = [format_snv(position + 1, "0/1 0/0") for position in range(allele_count)]
            process = annotate(federation.service, write_input(tmp_path / "in.vcf", records), tmp_path / "out.vcf")
            assert message in process.stderr
        entries = federation.service.administer("GET", "/v1/sites/a/audit", None)["entries"]
        assert [entry["variant_count"] for entry in entries] == [4, 6]
        assert federation.get_result(variant="chr1:5:A:G")["carrier_count"] == 1


def test_unsorted_file_of_several_batches_survives_a_coordinator(tmp_path):
    positions = random.Random(2).sample(range(1, 50_001), 50_000)
    with start_cluster(tmp_path / "cluster") as service:
        federation = Federation(tmp_path, service)
        service.register_resource("assemblies/GRCh38", {"allow_missing_reference": True})
        with federation.start_site("a"):
            records = [format_snv(position, ["0/1", "1/1"][position % 2]) for position in range(7, 50_001, 7)]
            federation.add_dataset(federation.write_vcf("a", "A", records))
            source = write_input(tmp_path / "in.vcf", [format_snv(position, "0/1 0/0") for position in positions])
            federation.inject_fault("unavailable")
            command = build_command(service, source, "-o", tmp_path / "out.bcf", "--timeout-s", 200)
            with subprocess.Popen(command, env={**os.environ, "FEDVAR_ASSEMBLY": "hg38"}) as process:
                wait_until(lambda: len(service.administer("GET", "/v1/sites/a/audit", None)["entries"]) == 4)
                kill_node(federation.get_nodes("coordinator")[1])
                assert not (tmp_path / "out.bcf").exists()
                federation.clear_fault()
                assert process.wait(300) == 0
    expected = [str(0 if position % 7 else 1 + position % 2) for position in positions]
    # The dataset covers nothing after its last record.
    expected = [count if position <= 49_994 else "." for position, count in zip(positions, expected, strict=True)]
    assert read_field(tmp_path / "out.bcf", "FEDVAR_AC") == expected


ROWS = {
    "Chr": ["17", "17", "17", "17", "17", "17"],
    "Start": [508, 101, None, 105, 101, 109],
    "REF": ["ACA", "A", "A", "C", "A", "A"],
    "ALT": ["A", "G", "G", "G", "C", "Smith"],
}


@pytest.mark.parametrize("create_frame", [pandas.DataFrame, polars.DataFrame, pyarrow.table])
def test_frame_gets_the_values_of_single_queries(client, create_frame):
    frame = create_frame(ROWS)
    for _ in range(2):
        frame = client.annotate(frame, assembly="GRCh38", columns={"Start": "position"})
    assert type(frame) is type(create_frame(ROWS))
    columns = pyarrow.table(frame).to_pydict()
    assert list(columns) == [*ROWS, *map(str.lower, FIELDS), "fedvar_partial", "fedvar_unlifted", "fedvar_error"]
    assert columns["fedvar_error"] == [None, None, "invalid_target", "reference_mismatch", None, "invalid_target"]
    variants = ["17:508:ACA:A", "17:101:A:G", None, None, "17:101:A:C", None]
    results = [client.count(variant, assembly="GRCh38") if variant else None for variant in variants]
    for key, field in FIELDS.items():
        assert columns[key.lower()] == [getattr(result, field, None) for result in results]


def test_partial_frame_needs_consent(client):
    frame = pandas.DataFrame({"contig": "chr17", "position": [101, 105], "ref": "A", "alt": "G"}, index=["x", "y"])
    with pytest.raises(fedvar.PartialAnnotationError, match="down") as error:
        client.annotate(frame, assembly="degraded", timeout_s=3)
    assert error.value.frame["fedvar_verdict"].to_dict() == {"x": "present", "y": "inconclusive"}
    partial = client.annotate(frame, assembly="degraded", timeout_s=3, allow_partial=True)
    assert partial["fedvar_partial"].all() and partial.attrs["incomplete_sites"] == ["down"]
    assert not client.annotate(frame, assembly="degraded", exclude_sites=["down"])["fedvar_partial"].any()
    assert len(client.annotate(frame[:0], assembly="GRCh38")) == 0
    with pytest.raises(ValueError, match="named like"):
        client.annotate(frame.drop(columns="alt"), assembly="GRCh38")
