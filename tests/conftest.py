"""The shared fixtures, the order of the tests, and the `known_bug` marker."""

import shutil
from contextlib import ExitStack

import fedvar
import pytest
from playwright.sync_api import expect, sync_playwright
from support.browser import sign_in
from support.cluster import start_cluster, start_process
from support.federation import start_federation
from support.known_bugs import KnownBugError
from support.polling import wait_until
from support.ports import is_listening, reserve_port
from support.sample_data import ANNOTATION, DATASETS, IDENTIFIERS, SEQUENCE, write_dataset, write_reference
from support.scheduling import schedule_tests
from support.watches import Members


def pytest_itemcollected(item):
    """Makes each `known_bug` marker a strict expected failure, and lets `-k` select it by the bug's ID."""
    for marker in list(item.iter_markers("known_bug")):
        bug_id, description = marker.args
        item.add_marker(pytest.mark.xfail(strict=True, raises=KnownBugError, reason=f"{bug_id}: {description}"))
        item.extra_keyword_matches.add(bug_id)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    schedule_tests(items)


@pytest.fixture
def federation(tmp_path):
    with start_federation(tmp_path) as federation:
        yield federation


@pytest.fixture(scope="module")
def caching_federation(tmp_path_factory):
    with start_federation(tmp_path_factory.mktemp("federation")) as federation:
        federation.service.administer("PATCH", "/v1/sites/a", {"cache_ttl_s": 600})
        yield federation


@pytest.fixture
def reused_federation(caching_federation):
    """The tests of one module share its cluster and its caches, and each registers the dataset `lab`."""
    yield caching_federation
    caching_federation.forget_withdrawals()
    caching_federation.run_command("dataset", "remove", "lab", check=False)


@pytest.fixture
def members(federation):
    with federation.start_site("b"):
        members = Members(federation)
        members.register_carriers(1)
        members.register_carriers(1, 1, "b")
        yield members


@pytest.fixture(scope="session")
def service(tmp_path_factory):
    directory = tmp_path_factory.mktemp("federation")
    (directory / "genes.gff3").write_text(ANNOTATION)
    (directory / "identifiers.vcf").write_text(IDENTIFIERS)
    (directory / "exons.bed").write_text("chr17\t89\t110\nchr17\t899\t1000\n")
    for name, (_, records) in DATASETS.items():
        write_dataset(directory / f"{name}.vcf", records)

    with ExitStack() as stack:
        service = stack.enter_context(start_cluster(directory / "cluster"))
        service.directory = directory
        sites = service.site_processes
        for name in ("a", "b", "down"):
            port = reserve_port()
            sites[name] = stack.enter_context(
                start_process("site", "--directory", directory, "--listen", f"127.0.0.1:{port}")
            )
            wait_until(lambda port=port: is_listening(port))
            site = {"url": f"http://127.0.0.1:{port}/", "max_concurrent_reads": 50, "cache_ttl_s": 0}
            service.administer("PUT", f"/v1/sites/{name}", site)
        assembly = {
            "reference_url": write_reference(directory / "reference.fa", "chr17", SEQUENCE),
            "annotation_url": (directory / "genes.gff3").as_uri(),
            "identifiers_url": (directory / "identifiers.vcf").as_uri(),
        }
        for name in ("GRCh38", "degraded"):
            service.administer("PUT", f"/v1/assemblies/{name}", assembly)

        def register_dataset(name, source, assembly, **fields):
            body = {
                "site": DATASETS[source][0],
                "assembly": assembly,
                "files": [{"path": f"{source}.vcf.gz"}],
                "whole_genome": True,
                **fields,
            }
            service.register_resource(f"datasets/{name}", body)

        register_dataset("genome-a", "genome-a", "GRCh38")
        register_dataset("genome-b", "genome-b", "GRCh38")
        register_dataset("exome", "exome", "GRCh38", targets_path="exons.bed")
        register_dataset("online", "genome-a", "degraded")
        register_dataset("offline", "offline", "degraded")
        sites["down"].terminate()
        sites["down"].wait()
        yield service


@pytest.fixture
def client(service):
    with fedvar.Client(service.urls, service.token) as client:
        yield client


@pytest.fixture
def spreadsheet(tmp_path):
    """500 rows as a European spreadsheet saves them: 250 present, 249 absent and, at index 7, one invalid."""
    rows = [f"17;{position // 1000}.{position % 1000:03};A;{alt};" for position in range(2001, 2999, 4) for alt in "CG"]
    rows[7] = "17;2.013;A;see notes;"
    path = tmp_path / "panel.csv"
    path.write_text("\r\n".join(["Panel;;;;", "Chromosome;Position;Ref;Alt;Note", *rows, ";;;;"]), "utf-8-sig")
    return path


@pytest.fixture(scope="session")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def page(browser, service):
    """A signed-in page. The test fails on a script error or a request to another origin."""
    page = browser.new_page()
    urls, errors = [], []
    page.on("request", lambda request: urls.append(request.url))
    page.on("pageerror", lambda error: errors.append(error))
    page.goto(service.url)
    sign_in(page, service.token)
    expect(page.get_by_label("Assembly")).to_have_value("GRCh38")
    yield page
    page.close()
    assert errors == []
    assert all(url.startswith(service.url) for url in urls)


@pytest.fixture
def own_page(page, service, request):
    """The page of a user without earlier queries and watches."""
    token = service.administer("POST", "/v1/tokens", {"user": request.node.originalname[5:45]})
    page.token, page.token_id = token["token"], token["id"]
    page.get_by_role("button", name="Sign out").click()
    sign_in(page, page.token)
    return page
