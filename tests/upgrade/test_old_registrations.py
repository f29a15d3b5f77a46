"""Wrong answers from the files that version 0.2 registered without a summary."""

import pytest
from deployment import send_request
from support.known_bugs import check_promise
from test_previous_registrations import SNVS, get_result, start_upgraded_cluster, write_vcf
from test_upgrade import NEEDS_PREVIOUS_RELEASE

pytestmark = NEEDS_PREVIOUS_RELEASE
PADDED_SOURCE = {"files": [{"path": "padded.vcf.gz"}], "targets_path": "padded.bed"}


@pytest.fixture(scope="module", autouse=True)
def upgraded_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("previous")
    site = directory / "site"
    site.mkdir()
    junction = (1001, "A[chr1:9000000[", "0/0 0/1")
    sources = {"merged": {"files": [{"path": write_vcf(site, "merged", [junction, *SNVS])}]}}
    (site / "padded.bed").write_text("chr1 350 1150 gene 0 + 400 1100 0 2 200,200 0,500\n".replace(" ", "\t"))
    sources["padded"] = PADDED_SOURCE
    write_vcf(site, "padded", SNVS[:2])
    with start_upgraded_cluster(directory, sources):
        yield site


@pytest.mark.known_bug(
    "absent-18", "the unknown junctions of a file that 0.2 registered do not apply to an unfiltered region"
)
def test_unfiltered_region_between_breakends_of_a_file_is_inconclusive():
    verdicts = {
        get_result("merged", "chr1:8000100-8000200", kind)["verdict"] for kind in ("exists", "count", "records")
    }
    check_promise(verdicts == {"inconclusive"}, verdicts)


@pytest.mark.known_bug("input-41", "a padded BED12 file that 0.2 accepted blocks a withdrawal")
def test_withdrawal_beside_padded_bed12(upgraded_cluster):
    assert get_result("padded", "chr1:490-510")["carrier_count"] == 1
    (upgraded_cluster / "samples.tsv").write_text("sample\twithdrawn\nA\tyes\n")
    body = {"site": "s1", "assembly": "test", "samples_path": "samples.tsv", **PADDED_SOURCE}
    _, document = send_request("PUT", "/v1/datasets/padded?wait=60", body)
    assert document.get("state") == "active" or "BED12" in str(document), document
    check_promise(get_result("padded", "chr1:490-510")["carrier_count"] == 0, document)
