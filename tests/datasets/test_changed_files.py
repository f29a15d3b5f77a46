"""Files that change after their registration, and summaries whose publication goes wrong."""

import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import start_cluster
from support.mock_site import Site, SiteHandler
from support.paths import BINARY
from support.polling import wait_until
from support.sample_data import write_dataset

QUERY = {"kind": "count", "assembly": "test", "timeout_s": 50}


@pytest.fixture
def site(tmp_path, request):
    """File `N.vcf.gz` has one record, at position N million. Only queries load indexes, unless a test sets that."""
    tuning = getattr(request, "param", "worker.prefetches_indexes=false")
    options = ["--tuning", tuning, "--tuning", "storage.readers_per_site=1"]
    with start_cluster(tmp_path, *options) as service, Site(tmp_path, service) as server:
        server.register_site(None)
        service.register_resource("assemblies/test", {"allow_missing_reference": True})
        for number in (1, 2, 3):
            write_dataset(tmp_path / f"{number}.vcf", [(number * 10**6, "A", "G", ".", "0/1")])
        yield server


def register_files(site, person=None, numbers=(1, 2, 3), **fields):
    files = [{"path": f"{number}.vcf.gz", "person": person or f"00{number}"} for number in numbers]
    site.service.register_resource("datasets/d", {"site": "a", "assembly": "test", "files": files, **fields})


def write_more_files(site):
    for number in (4, 5, 6):
        write_dataset(site.directory / f"{number}.vcf", [(number * 10**6, "A", "G", ".", "0/1")])


def query_state(site, **target):
    return site.service.administer("POST", "/v1/queries?wait=55", QUERY | target)["state"]


def query_file(site, number):
    return query_state(site, variant=f"chr17:{number}000000:A:G")


def test_reader_remembers_every_changed_file(site):
    register_files(site, whole_genome=True)
    site.etags = {f"/{number}.vcf.gz{suffix}": '"2"' for number in (1, 2) for suffix in ("", ".tbi")}
    assert [query_file(site, 1), query_file(site, 3)] == ["partial", "partial"]
    site.service.administer("PATCH", "/v1/sites/a", {"cache_ttl_s": 1})
    assert query_file(site, 3) == "partial"
    site.etags = {"/2.vcf.gz": '"2"'}
    assert query_file(site, 3) == "partial"
    site.etags = {}
    assert query_file(site, 3) == "complete"


@pytest.mark.parametrize("site", ["worker.recheck_period_s=0.5"], indirect=True)
def test_recheck_finds_changes_beside_an_unreadable_index(site):
    register_files(site, whole_genome=True)
    site.forbidden_paths = {"/1.vcf.gz.tbi"}
    for is_paused in (True, False):
        site.service.administer("PATCH", "/v1/sites/a", {"paused": is_paused})
        wait_until(lambda: (query_file(site, 3) == "partial") == is_paused)  # noqa: B023
    for restored_path in ("/1.vcf.gz", "/2.vcf.gz"):
        site.etags = {"/1.vcf.gz": '"2"', "/2.vcf.gz": '"2"'}
        site.paths.clear()
        wait_until(lambda: all(site.paths.count(path) >= 2 for path in site.etags), 30)
        del site.etags[restored_path]
        assert {query_file(site, 3) for _ in range(20)} == {"partial"}


@pytest.mark.parametrize("site", ["worker.recheck_period_s=3"], indirect=True)
def test_recheck_skips_no_file_that_queries_read(site):
    """A skipped file's next check is a whole period away, so its change would be noticed after up to two."""
    checked_paths = []

    class RecordingHandler(SiteHandler):
        def do_GET(self):
            if self.headers["Range"] == "bytes=0-0":
                checked_paths.append(self.path)
            super().do_GET()

    site.RequestHandlerClass = RecordingHandler
    # Of one person's five shards, a query of the first does not confirm the third.
    write_more_files(site)
    register_files(site, person="001", numbers=range(1, 6), whole_genome=True)
    assert query_file(site, 1) == "complete"
    checked_paths.clear()
    while checked_paths.count("/3.vcf.gz") < 3:
        assert query_file(site, 1) == "complete"
    assert "/1.vcf.gz" in checked_paths


def test_registration_keeps_a_change_that_was_noticed_during_its_validation(site):
    write_more_files(site)
    site.service.administer("PATCH", "/v1/sites/a", {"max_concurrent_reads": 20})
    is_waiting, may_continue = threading.Event(), threading.Event()

    class WaitingHandler(SiteHandler):
        def do_GET(self):
            if self.path == "/6.vcf.gz":
                is_waiting.set()
                may_continue.wait(60)
            super().do_GET()

    def get_version():
        return site.service.administer("GET", "/v1/datasets/d", None)["version"]

    site.RequestHandlerClass = WaitingHandler
    register_files(site, "001", range(1, 6), whole_genome=True)
    version = get_version()
    site.paths.clear()
    with ThreadPoolExecutor() as pool:
        registration = pool.submit(register_files, site, "001", range(1, 7), whole_genome=True)
        wait_until(lambda: is_waiting.is_set() and "/1.vcf.gz" in site.paths)
        site.etags = {"/1.vcf.gz": '"2"'}
        assert query_file(site, 1) == "partial"
        wait_until(lambda: get_version() != version)
        may_continue.set()
        registration.result()
    assert query_file(site, 3) == "partial"


def test_contig_without_records_needs_a_confirmed_version(site):
    (site.directory / "targets.bed").write_text("chr17\t0\t4000000\nchr2\t0\t4000000\n")
    register_files(site, targets_path="targets.bed")
    script = "bgzip -dc 1.vcf.gz | sed s/chr17/chr2/ | bgzip > other.vcf.gz; tabix other.vcf.gz"
    subprocess.run(["sh", "-ec", script], cwd=site.directory, check=True)
    body = {"site": "a", "assembly": "test", "whole_genome": True, "files": [{"path": "other.vcf.gz"}]}
    site.service.register_resource("datasets/other", body)
    assert query_state(site, variant="chr2:1000000:A:T") == "complete"
    site.etags = {f"/{number}.vcf.gz": '"2"' for number in (1, 2, 3)}
    assert query_state(site, variant="chr2:1000000:A:T") == "partial"


def test_sheet_whose_names_lost_their_leading_zeros_is_refused(site):
    (site.directory / "sheet").write_text("sample,status\n001,affected\n4,affected\n2,affected\n")
    with pytest.raises(AssertionError, match="line 4 lacks the leading zeros"):
        register_files(site, whole_genome=True, samples_path="sheet", min_cohort_size=1, queryable_columns=["status"])


def run_summarize(directory, *options):
    (directory / "manifest").write_text("1.vcf.gz\n")
    command = [BINARY, "summarize", "--manifest", "manifest", "--output", "summary", *options]
    return subprocess.run(command, cwd=directory, check=False).returncode


def test_check_fails_while_latest_names_an_older_version(tmp_path):
    for position in (101, 102):
        (tmp_path / "1.vcf.gz").unlink(missing_ok=True)
        (tmp_path / "1.vcf.gz.tbi").unlink(missing_ok=True)
        write_dataset(tmp_path / "1.vcf", [(position, "A", "G", ".", "0/1")])
        assert run_summarize(tmp_path) == 0
    (tmp_path / "summary/latest").write_text("00000001.fvs\n")
    assert [run_summarize(tmp_path, *options) for options in (["--check"], [], ["--check"])] == [1, 0, 0]


def test_summary_has_the_group_of_its_file(tmp_path):
    groups = set([1, 2] if os.geteuid() == 0 else os.getgroups()) - {os.getegid()}
    if not groups:
        pytest.skip("the user has only one group")
    write_dataset(tmp_path / "1.vcf", [(101, "A", "G", ".", "0/1")])
    os.chown(tmp_path / "1.vcf.gz", -1, min(groups))
    assert run_summarize(tmp_path) == 0
    assert (tmp_path / "summary/00000001.fvs").stat().st_gid == min(groups)
    (tmp_path / "summary").chmod(0o2755)
    assert run_summarize(tmp_path, "--rebuild") == 0
    assert (tmp_path / "summary/00000002.fvs").stat().st_gid == os.getegid()


def test_file_is_confirmed_beyond_its_last_record(site):
    register_files(site, whole_genome=True)
    assert query_state(site, variant="chr17:3000000:A:T") == "complete"
    site.etags = {"/1.vcf.gz": '"2"'}
    assert query_state(site, variant="chr17:3000000:A:T") == "partial"
