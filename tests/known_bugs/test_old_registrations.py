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
    sources = {
        "merged": {"files": [{"path": write_vcf(site, "merged", [junction, *SNVS])}]},
        "structural": {"files": [{"path": write_vcf(site, "structural", [junction])}]},
    }
    with start_upgraded_cluster(directory, sources):
        yield


@mark_known_bug("absent-18: a file that 0.2 registered lists no junctions")
@pytest.mark.parametrize("dataset", ["merged", "structural"])
def test_region_between_breakends_of_a_file_is_inconclusive(dataset):
    """The queries between the breakends come first, because "structural" shows the bug only with a cold cache."""

    def collect_verdicts(region, variant_type):
        request = {"filter": {"variant_types": [variant_type]}}
        return {get_result(dataset, region, kind, **request)["verdict"] for kind in ("exists", "count", "records")}

    verdicts = collect_verdicts("chr1:8000100-8000200", "SV")
    assert collect_verdicts("chr1:8000100-8000200", "INV") == {"absent"}
    assert collect_verdicts("chr1:9000100-9000200", "SV") == {"absent"}
    check_promise(verdicts == {"inconclusive"}, verdicts)
