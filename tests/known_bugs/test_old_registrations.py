"""Wrong answers from the files that version 0.2 registered without a summary."""

import pytest
from test_previous_registrations import SNVS, get_result, start_upgraded_cluster, write_vcf
from test_upgrade import NEEDS_PREVIOUS_RELEASE

from .harness import check_promise, mark_known_bug

pytestmark = NEEDS_PREVIOUS_RELEASE


@pytest.fixture(scope="module", autouse=True)
def upgraded_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("previous")
    site = directory / "site"
    site.mkdir()
    junction = (1001, "A[chr1:9000000[", "0/0 0/1")
    sources = {"merged": {"files": [{"path": write_vcf(site, "merged", [junction, *SNVS])}]}}
    with start_upgraded_cluster(directory, sources):
        yield


@mark_known_bug("absent-18: the unknown junctions of a file that 0.2 registered do not apply to an unfiltered region")
def test_unfiltered_region_between_breakends_of_a_file_is_inconclusive():
    verdicts = {
        get_result("merged", "chr1:8000100-8000200", kind)["verdict"] for kind in ("exists", "count", "records")
    }
    check_promise(verdicts == {"inconclusive"}, verdicts)
