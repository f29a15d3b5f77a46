"""While datasets change, summaries and every cache give the documents of a second cluster that reads the files."""

import random
import re

import pytest
from support.federation import start_federation
from support.hot_blocks import repeat_until_hot
from support.random_cohorts import ASSEMBLY, BASE_COUNT, CONTIGS, EDGES, HIDING_OPTIONS, RandomCohorts
from support.simple_gene import create_snv, format_record, list_people

OPTION_SETS = [
    *[{}, {"site_detail": "hits"}] * 3,
    {"people": {"status": ["affected"]}},
    {"group_by": ["status"], "kind": "count"},
    *HIDING_OPTIONS,
]
HOT_REGIONS = [f"chr1:{edge + 1000}-{min(edge + 32_700, BASE_COUNT)}" for edge in [0, *EDGES]]


def fetch_document(federation, request):
    document = federation.run_query(**request)
    # Both clusters refuse a query of a removed dataset.
    sites = [site | {"data_age_s": None} for site in document.get("sites", [])]
    return document.get("state"), document.get("result"), document.get("error"), sites


def draw_request(cohorts):
    request, generator = cohorts.draw_request() | cohorts.generator.choice(OPTION_SETS), cohorts.generator
    if "region" in request and request["kind"] != "records" and generator.random() < 0.7:
        start = generator.randrange(1, BASE_COUNT - 40_000)
        request["region"] = f"{generator.choice(CONTIGS)}:{start}-{start + generator.randrange(40_000)}"
    if generator.random() < 0.7:
        del request["datasets"]
    return request


def sum_metric(federation, name):
    service = federation.service
    responses = [
        service.send_request("GET", path, token=service.admin_token) for path in ("/metrics", "/metrics/workers")
    ]
    return sum(
        int(count)
        for response in responses
        for count in re.findall(rf"\nfedvar_{name}\S* (\d+)", response.data.decode())
    )


def add_dense_dataset(cohorts, form, seed):
    """Its pages and its hot blocks exceed the smallest caches."""
    federation, generator, people = cohorts.federation, random.Random(seed), list_people(400, "D")
    call_lists = [" ".join(generator.choices(["0/0", "0/1", "1/1", "./."], [6, 2, 1, 1], k=400)) for _ in range(50)]
    records = [
        format_record(create_snv(cohorts.sequence, position), generator.choice(call_lists))
        for position in range(5, BASE_COUNT, 16)
    ]
    source = [federation.write_vcf("dense", people, records, compression_level=1)]
    if form != "files":
        federation.write_table("files.tsv", *source)
        federation.run_command("summarize", "--manifest=files.tsv", "--output=dense", "--reference=reference.fa")
        source = ["--summary", "dense"]
    federation.write_table(
        "dense.tsv",
        "sample status",
        *(f"{name} {generator.choice(['affected', 'control'])}" for name in people.split()),
    )
    # Only a contig with targets has probes for regions.
    federation.write_table(
        "dense.bed", *(f"chr1 {start} {start + 9000}" for start in range(0, BASE_COUNT - 9000, 10_000))
    )
    options = ("--targets=dense.bed", "--samples=dense.tsv", "--queryable-columns=status", f"--assembly={ASSEMBLY}")
    federation.add_dataset(*source, *options, dataset_id="dense", whole_genome=False)


@pytest.mark.parametrize(("seed", "resident", "cache_mib"), [(3, "keys", 1024), (4, "counts", 1024), (5, "keys", 1)])
def test_caches_follow_withdrawals_and_registrations(tmp_path, seed, resident, cache_mib):
    (tmp_path / "cached").mkdir()
    (tmp_path / "uncached").mkdir()
    options = [f"--cache-mib={cache_mib}", f"--coordinator-argument=--hot-cache-mib={cache_mib}"]
    with (
        start_federation(tmp_path / "cached", *options) as cached,
        start_federation(tmp_path / "uncached") as uncached,
    ):
        cached.service.administer("PATCH", "/v1/sites/a", {"cache_ttl_s": 600, "resident": resident})
        forms = {RandomCohorts(cached, seed): "dataset summary", RandomCohorts(uncached, seed): "files"}
        cohorts = next(iter(forms))

        def compare_documents():
            requests = [draw_request(cohorts) for _ in range(120)]
            expected_documents = [fetch_document(uncached, request) for request in requests]
            assert sum(document[0] == "complete" for document in expected_documents) > len(requests) / 2

            def check_documents():
                for request, expected in zip(requests, expected_documents, strict=True):
                    assert fetch_document(cached, request) == expected, request

            repeat_until_hot(cached, check_documents, HOT_REGIONS, assembly=ASSEMBLY, datasets=["genomes"])

        for each, form in forms.items():
            each.register_datasets(form)
            add_dense_dataset(each, form, seed)
        compare_documents()
        # Each registration replaces one part of the hot blocks. The summaries still hold the withdrawn people.
        for dataset_id in cohorts.files:
            for each in forms:
                each.withdraw_people(dataset_id, ["P1", "P2"])
            compare_documents()
        for federation in (cached, uncached):
            token = federation.service.admin_token
            assert federation.service.send_request("DELETE", "/v1/datasets/joint", token=token).status < 300
        compare_documents()
        for name in ("masked_pages_total", "region_count_hits_total", r"probed_datasets_total\S*answered"):
            assert sum_metric(cached, f"worker_{name}") > 0, name
