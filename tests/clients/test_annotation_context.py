"""An annotation reads all that its input states, and never shows an unknown as 0."""

import gzip
import struct
import subprocess

import fedvar
import pandas
import pytest
from support.proxy import disturb_once, start_proxy
from test_annotation import HEADER, annotate, write_input

SNV = "chr17 101 . A G . . . GT 0/1 0/0"
FRAME = {"CHROM": ["17"], "POS": [101], "REF": ["A"], "ALT": ["G"]}


def annotate_records(service, tmp_path, records, header_lines=(), output="out.vcf", version="4.2", **options):
    source = write_input(tmp_path / "in.vcf", records, [f"##fileformat=VCFv{version}", *header_lines, *HEADER[1:]])
    return annotate(service, source, tmp_path / output, **options)


def test_inconclusive_allele_has_no_counts(service, client, tmp_path):
    process = annotate_records(service, tmp_path, ["chr17 1201 . N <DEL> . . END=1400 GT 0/1 0/0"])
    expected = "FEDVAR_VERDICT=inconclusive;FEDVAR_CARRIERS=.;FEDVAR_AC=.;FEDVAR_AF=.;FEDVAR_HOMOZYGOUS=.;"
    assert expected in (tmp_path / "out.vcf").read_text() and "1 alleles are inconclusive" in process.stderr
    row = client.annotate(pandas.DataFrame(FRAME | {"POS": 1201, "ALT": "<DEL>", "END": 1400}), assembly="GRCh38").iloc[
        0
    ]
    assert row[["fedvar_carriers", "fedvar_ac", "fedvar_af", "fedvar_homozygous"]].isna().all()


def test_unconsulted_datasets_are_named(service, client, tmp_path):
    process = annotate_records(service, tmp_path, [SNV])
    assert "##fedvar_annotate_unconsulted_datasets=offline,online\n" in (tmp_path / "out.vcf").read_text()
    assert "dataset online was not consulted: other_assembly" in process.stderr
    with pytest.warns(UserWarning, match="online"):
        frame = client.annotate(pandas.DataFrame(FRAME), assembly="GRCh38")
    assert {dataset["id"] for dataset in frame.attrs["unconsulted_datasets"]} == {"offline", "online"}


@pytest.mark.parametrize(
    "line",
    [
        "##genome-build=GRCh37",
        "##genome=hg19",
        "##assembly=NCBI Build 37",
        "##reference=/data/GRCh37lite.fa",
        '##VEP="v110" assembly="GRCh37.p13" dbSNP="154"',
    ],
)
def test_header_of_another_assembly_is_refused(service, tmp_path, line):
    source = write_input(tmp_path / "in.vcf", [SNV])
    source.write_text(source.read_text().replace("\n", f"\n{line}\n", 1))
    assert "states assembly GRCh37" in annotate(service, source, tmp_path / "out.vcf").stderr


def test_mitochondrial_allele_of_hg19_is_sent_by_its_accession(service, tmp_path):
    bodies = []
    with start_proxy(service.url, "no path", None, bodies) as url:
        records = ["chrM 101 . A G . . . GT 0/1 0/0"]
        annotate_records(service, tmp_path, records, ["##reference=/data/hg19.fa"], assembly="degraded", url=url)
    assert bodies[-1] == b"NC_001807.4-101-A-G\n"


@pytest.mark.parametrize(
    "columns", [{"END": [1400, 1500]}, {"SVLEN": [-199, -299]}, {"INFO": ["END=1400", "END=1500"]}]
)
def test_frame_has_the_end_of_a_symbolic_allele(client, columns):
    frame = pandas.DataFrame({"CHROM": "17", "POS": 1201, "REF": "N", "ALT": "<DEL>", **columns})
    assert list(client.annotate(frame, assembly="GRCh38")["fedvar_verdict"]) == ["inconclusive", "present"]


@pytest.mark.parametrize("columns", [{"Assembly": ["GRCh37", "GRCh38"]}, {"Input build": [37, 38]}])
def test_frame_row_of_another_assembly_has_an_error(client, columns):
    frame = pandas.DataFrame({name: cells * 2 for name, cells in FRAME.items()} | columns)
    assert list(client.annotate(frame, assembly="GRCh38")["fedvar_error"].fillna("")) == ["assembly_mismatch", ""]


@pytest.mark.parametrize(
    "columns", [{"HGVSg": "NC_000017.10:g.101A>G"}, {"pos_hg19": 101}, {"note": "position on hg19"}]
)
def test_frame_states_another_assembly_as_a_list_does(client, columns):
    frame = pandas.concat([pandas.DataFrame(FRAME)] * 300 + [pandas.DataFrame(FRAME | columns)])
    assert client.annotate(frame, assembly="GRCh38")["fedvar_error"].iloc[-1] == "assembly_mismatch"


def test_index_of_a_frame_states_an_assembly(client):
    frame = pandas.DataFrame(FRAME | {"build": "hg19"}).set_index("build")
    assert list(client.annotate(frame, assembly="GRCh38")["fedvar_error"]) == ["assembly_mismatch"]


def test_frame_with_positions_of_another_assembly_is_refused(client):
    frame = pandas.DataFrame(FRAME).rename(columns={"POS": "pos_hg19"})
    with pytest.raises(fedvar.ApiError, match="states assembly GRCh37"):
        client.annotate(frame, assembly="GRCh38", columns={"pos_hg19": "position"})


def refuse_slow_body(connection, _):
    connection.sendall(b'HTTP/1.0 408 Timeout\r\n\r\n{"error": {"code": "request_timeout", "message": "too slow"}}')


def test_batch_whose_upload_was_too_slow_is_repeated(service, tmp_path):
    with start_proxy(service.url, "/annotations?", disturb_once(refuse_slow_body)) as url:
        assert annotate_records(service, tmp_path, [SNV], url=url).returncode == 0
    with start_proxy(service.url, "/annotations?", disturb_once(refuse_slow_body)) as url:
        frame = fedvar.Client(url, service.token).annotate(pandas.DataFrame(FRAME), assembly="GRCh38")
    assert list(frame["fedvar_carriers"]) == [3]


def list_bcf_records(path):
    """Returns `rlen` and the FORMAT fields of each record."""
    content, records = gzip.decompress(path.read_bytes()), []
    offset = 9 + struct.unpack_from("<I", content, 5)[0]
    while offset < len(content):
        shared_size, samples_size, _, _, length = struct.unpack_from("<IIiii", content, offset)
        offset += 8 + shared_size + samples_size
        records.append((length, content[offset - samples_size : offset]))
    return records


def test_bcf_record_spans_its_lengths(service, tmp_path):
    header_lines = [
        '##INFO=<ID=SVLEN,Number=A,Type=Integer,Description="Length">',
        '##FORMAT=<ID=LEN,Number=1,Type=Integer,Description="Length">',
    ]
    records = [
        "chr17 1201 . N <INS>,<DEL> . . SVLEN=900,-500 GT 0/1 0/2",
        "chr17 1301 . A <*> . . . GT:LEN 0/0:20 0/0:70",
        "chr17 1401 . ACGT A . . END=1402 GT 0/1 0/0",
    ]
    annotate_records(service, tmp_path, records, header_lines, "out.bcf", "4.5")
    assert [length for length, _ in list_bcf_records(tmp_path / "out.bcf")] == [501, 70, 4]


def test_missing_genotype_of_vcf_4_4_is_unphased(service, tmp_path):
    annotate_records(service, tmp_path, ["chr17 101 . A G . . . GT . 1"], output="out.bcf", version="4.4")
    assert list_bcf_records(tmp_path / "out.bcf")[0][1][-2:] == bytes([0, 5])


def test_leading_phase_is_printed_only_if_the_bcf_file_has_one(service, tmp_path):
    source = write_input(tmp_path / "old.vcf", ["chr17 101 . A G . . . GT 0|1 1"])
    content = subprocess.check_output(["bcftools", "view", "-Ou", source])
    (tmp_path / "old.bcf").write_bytes(content.replace(b"VCFv4.2", b"VCFv4.4"))
    annotate_records(service, tmp_path, ["chr17 101 . A G . . . GT /0|1 1"], output="new.bcf", version="4.4")
    for name, expected in [("old.bcf", ["0|1", "1"]), ("new.bcf", ["/0|1", "1"])]:
        annotate(service, tmp_path / name, tmp_path / "out.vcf")
        assert (tmp_path / "out.vcf").read_text().split()[-2:] == expected


def test_replaced_file_keeps_its_permissions(service, tmp_path):
    source = write_input(tmp_path / "patient.vcf", [SNV])
    source.chmod(0o600)
    assert annotate(service, source, source).returncode == 0
    assert source.stat().st_mode & 0o777 == 0o600


def test_file_that_ends_inside_its_samples_is_refused(service, tmp_path):
    source = write_input(tmp_path / "in.vcf", [SNV])
    source.write_text(source.read_text().removesuffix("\t0/0\n"))
    assert "truncated" in annotate(service, source, tmp_path / "out.vcf").stderr


@pytest.mark.parametrize("line", ["##bcftools_annotateCommand=annotate_-a_g1k.vcf.gz", "##SAMPLE=<ID=HS1>"])
def test_mention_of_an_assembly_states_none(service, tmp_path, line):
    assert annotate_records(service, tmp_path, [SNV], [line]).returncode == 0


def test_names_of_unconsulted_datasets_state_no_assembly(service, tmp_path):
    assert annotate_records(service, tmp_path, [SNV], ["##fedvar_annotate_unconsulted_datasets=hg19"]).returncode == 0
    assert service.run_command("count", "--variants-file", tmp_path / "in.vcf").returncode == 0


@pytest.mark.parametrize(
    "columns",
    [
        {"coordinates": "17:101:A:G"},
        {"INFO": "GRCh37_POS=5"},
        {"Lifted from build": 37},
        {"Building": 37},
        {"pos_hg19": 5000},
    ],
)
def test_other_columns_of_a_frame_change_nothing(client, columns):
    assert list(client.annotate(pandas.DataFrame(FRAME | columns), assembly="GRCh38")["fedvar_carriers"]) == [3]


def test_reference_block_of_a_frame_has_no_values(client):
    frame = pandas.DataFrame({"CHROM": "17", "POS": [101, 102], "REF": ["A", "C"], "ALT": ["G", "<NON_REF>"]})
    carrier_counts = client.annotate(frame, assembly="GRCh38", exclude_sites=set())["fedvar_carriers"]
    assert carrier_counts[0] == 3 and pandas.isna(carrier_counts[1])


def test_frame_with_integer_labels_keeps_its_rows(client):
    frame = pandas.DataFrame([["17", 101, "A", "G"], ["17", 102, "C", "T"]])
    roles = dict(enumerate(["contig", "position", "ref", "alt"]))
    assert list(client.annotate(frame, assembly="GRCh38", columns=roles)["fedvar_carriers"]) == [3, 1]


@pytest.mark.parametrize("columns", [{"ALT": "<DEL>", "POS": 1201, "INFO_END": 1400}, {"source": "GRCh37"}])
def test_frame_row_with_an_end_or_an_assembly_under_another_title_has_an_error(client, columns):
    frame = pandas.DataFrame(FRAME | columns)
    assert client.annotate(frame, assembly="GRCh38")["fedvar_error"].notna().all()
