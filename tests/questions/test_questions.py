"""Groups, filters, combinations and lifting, against a naive count over random genotypes."""

import random
from collections import Counter
from dataclasses import dataclass

import pandas
import pytest
from playwright.sync_api import expect
from support.browser import search_target
from support.naive_genome import COMPLEMENTS
from support.sample_data import write_dataset, write_reference

RANDOM = random.Random(1)
SEQUENCE = "".join(RANDOM.choices("ACGT", k=3000))
TRANSITIONS = str.maketrans("ACGT", "GTAC")
POSITIONS = sorted({*RANDOM.sample(range(1, 3001), 60), 500, 1050})
FREQUENCIES = {position: RANDOM.choice([0.01, 0.05, 0.1, 0.5]) for position in POSITIONS}

# The other assembly differs at position 500, lacks 1001-1100, and has 2001-3000 inverted.
OTHER_SEQUENCE = "".join(
    [SEQUENCE[:499], SEQUENCE[499].translate(COMPLEMENTS), SEQUENCE[500:1000], SEQUENCE[1100:2000]]
) + SEQUENCE[:1999:-1].translate(COMPLEMENTS)
CHAIN = """chain 9 17 3000 + 0 2000 17 2900 + 0 1900 1
1000 100 0
900

chain 9 17 3000 + 2000 3000 17 2900 - 0 1000 2
1000
"""

DATASETS = {
    "clinic": {
        "site": "a",
        "min_cohort_size": 1,
        "queryable_columns": ["sex", "status"],
        "contact": "Lab <lab@example.org>",
    },
    "biobank": {"site": "b", "min_cohort_size": 1, "queryable_columns": ["sex"], "max_detail": "count"},
    "closed": {"site": "b", "max_detail": "exists"},
    "archive": {"site": "a", "min_cohort_size": 1, "queryable_columns": ["sex", "status"], "assembly": "old"},
}


@dataclass
class Person:
    dataset: str
    values: dict
    dosages: dict


PEOPLE = [
    Person(
        dataset,
        {"sex": RANDOM.choice(["female", "male", None]), "status": RANDOM.choice(["affected", "control"])},
        {position: RANDOM.choice([1, 1, 2]) for position in POSITIONS if RANDOM.random() < FREQUENCIES[position]},
    )
    for dataset in DATASETS
    for _ in range(20)
]


def format_variant(position):
    return f"chr17:{position}:{SEQUENCE[position - 1]}:{SEQUENCE[position - 1].translate(TRANSITIONS)}"


def lift_position(position):
    if position == 500 or 1000 < position <= 1100:
        return None
    return position if position <= 1000 else position - 100 if position <= 2000 else 4901 - position


def select_people(*datasets):
    return [person for person in PEOPLE if person.dataset in datasets]


def list_counted_people(position):
    return select_people("clinic", "biobank", lift_position(position) and "archive")


def compute_frequency(position, people):
    return sum(position in person.dosages for person in people) / len(people)


def identify_group(person):
    columns = DATASETS[person.dataset]["queryable_columns"]
    return tuple(person.values[column] if column in columns else None for column in ("sex", "status"))


def count_groups(answer, field):
    return +Counter({(group["values"]["sex"], group["values"]["status"]): group[field] for group in answer.groups})


def write_files(directory, name, is_lifted):
    people, records = select_people(name), []
    for position in POSITIONS:
        if own_position := lift_position(position) if is_lifted else position:
            base = (OTHER_SEQUENCE if is_lifted else SEQUENCE)[own_position - 1]
            calls = " ".join(["0/0", "0/1", "1/1"][person.dosages.get(position, 0)] for person in people)
            records.append((own_position, base, base.translate(TRANSITIONS), ".", calls))
    write_dataset(directory / f"{name}.vcf", sorted(records))
    rows = [
        f"person{index},{person.values['sex'] or ''},{person.values['status']}" for index, person in enumerate(people)
    ]
    (directory / f"{name}.csv").write_text("\n".join(["sample,sex,status", *rows]))


@pytest.fixture(scope="module", autouse=True)
def federation(service):
    directory, resources = service.directory, {}
    (directory / "new.chain").write_text(CHAIN)
    for name, sequence in [("new", SEQUENCE), ("old", OTHER_SEQUENCE)]:
        resources[f"assemblies/{name}"] = {
            "reference_url": write_reference(directory / f"{name}.fa", "chr17", sequence)
        }
    resources["assemblies/new"]["chain_urls"] = {"old": (directory / "new.chain").as_uri()}
    for name, fields in DATASETS.items():
        write_files(directory, name, "assembly" in fields)
        files = {"files": [{"path": f"{name}.vcf.gz"}], "samples_path": f"{name}.csv"}
        resources[f"datasets/{name}"] = {"assembly": "new", "allow_shared_names": True} | files | fields
    with service.register_temporarily(resources):
        yield


def test_list_is_lifted_and_grouped(client):
    result = client.count(map(format_variant, POSITIONS), assembly="new", group_by=["sex", "status"])
    assert "closed" in [
        dataset["id"] for dataset in result.unconsulted_datasets if "group_by" in dataset.get("detail", "")
    ]
    for position, entry in zip(POSITIONS, result.variants, strict=True):
        people = list_counted_people(position)
        single = client.count(format_variant(position), assembly="new", group_by=["sex", "status"])
        for answer in (entry, single):
            assert count_groups(answer, "sample_count") == Counter(map(identify_group, people))
            carriers = [person for person in people if position in person.dosages]
            assert count_groups(answer, "carrier_count") == Counter(map(identify_group, carriers))
            details = [dataset["detail"] for dataset in answer.unconsulted_datasets if dataset["id"] == "archive"]
            assert (answer.lifted_datasets, len(details)) == ((["archive"], 0) if lift_position(position) else ([], 1))
            assert answer.uncovered_datasets == []


@pytest.mark.parametrize("max_frequency", [0, 0.025, 0.1, 1])
def test_burden_counts_distinct_carriers_of_the_rare_variants(client, max_frequency):
    people = select_people("clinic", "biobank")
    in_region = [position for position in POSITIONS if 200 <= position <= 2500]
    rare = {position for position in in_region if compute_frequency(position, people) <= max_frequency}
    options = {"assembly": "new", "filter": {"max_carrier_frequency": max_frequency}, "people": {"sex": ["female"]}}
    carriers = [person for person in people if person.values["sex"] == "female" and rare & set(person.dosages)]
    result = client.count("chr17:200-2500", group_by=["sex", "status"], **options)
    assert count_groups(result, "carrier_count") == Counter(map(identify_group, carriers))
    assert result.allele_count == sum(person.dosages.get(position, 0) for person in carriers for position in rare)
    assert bool(client.exists("chr17:200-2500", **options)) == bool(carriers)
    listed = {position for person in carriers if person.dataset == "clinic" for position in rare & set(person.dosages)}
    assert [row["position"] for row in client.records("chr17:200-2500", **options)] == sorted(listed)


def test_filter_of_a_list_uses_the_frequencies_and_positions_of_the_query(client):
    conditions = {"max_carrier_frequency": 0.1, "min_position": 2400}
    result = client.count(map(format_variant, POSITIONS), assembly="new", filter=conditions)
    for position, entry in zip(POSITIONS, result.variants, strict=True):
        frequency = compute_frequency(position, list_counted_people(position))
        is_kept = frequency <= 0.1 and position >= 2400
        assert (entry.carrier_frequency, entry.verdict_reasons) == (
            (frequency, []) if is_kept else (None, ["filtered"])
        )


@pytest.mark.parametrize("combine", [any, all])
def test_combination_counts_each_person_once(client, combine):
    generator = random.Random(2)
    for _ in range(30):
        positions = generator.choices(POSITIONS, [FREQUENCIES[position] for position in POSITIONS], k=3)

        def is_carrier(person, position):
            return position in person.dosages and person in list_counted_people(position)

        expected = sum(combine(is_carrier(person, position) for position in positions) for person in PEOPLE)
        result = client.count(map(format_variant, positions), assembly="new", combine=combine.__name__)
        assert (result.carrier_count, bool(result)) == (expected, expected > 0)


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"variants": [format_variant(500), "17-1-A-NA"], "combine": "any"}, "variants[1]"),
        ({"region": "17", "combine": "any"}, "combine requires"),
        ({"region": "17", "group_by": ["sample"]}, "[sex, status]"),
        ({"region": "17", "people": {"sex": []}}, "people must have"),
        ({"region": "17", "filter": {"max_carrier_frequency": 5}}, "from 0 to 1"),
        ({"regions": ["17:1-5", "17:9"], "filter": {"min_reciprocal_overlap": 0.5}}, "one region"),
    ],
)
def test_invalid_question_is_refused(service, fields, expected):
    assert expected in service.run_query(kind="count", assembly="new", **fields)["error"]["message"]


def test_reciprocal_overlap_selects_similar_deletions(client):
    regions = ["chr17:1201-1800", "chr17:1201-1801", "chr17:1351-1500", "chr17:1352-1500"]
    results = [client.count(region, assembly="GRCh38", filter={"min_reciprocal_overlap": 0.5}) for region in regions]
    assert [result.carrier_count for result in results] == [1, 0, 1, 0]


def test_every_interface_selects_and_groups_people(service, page, tmp_path):
    position = max(filter(lift_position, POSITIONS), key=FREQUENCIES.get)
    variant = format_variant(position)
    affected = [person for person in select_people("clinic", "archive") if person.values["status"] == "affected"]
    carrier_count = sum(position in person.dosages for person in affected)

    query = {
        "requestParameters": {"assemblyId": "new", "genomicAlleleShortForm": variant},
        "filters": [{"id": "status", "operator": "=", "value": "affected"}],
        "requestedGranularity": "count",
    }
    info = service.send_request("POST", "/beacon/v2/g_variants", {"query": query}).json()["info"]
    assert (info["carrierCount"], info["sampleCount"]) == (carrier_count, len(affected))

    options = ["--assembly", "new", "--people", "status=affected", "--group-by", "sex", "-o", tmp_path / "a.tsv"]
    assert service.run_command("count", variant, *options).returncode == 0
    total, *groups = pandas.read_csv(tmp_path / "a.tsv", sep="\t", comment="#").carrier_count
    assert total == sum(groups) == carrier_count
    assert "lab@example.org" in service.run_command("count", variant, "--assembly", "new", "--by-site").stdout

    page.get_by_text("Filters and groups").click()
    page.get_by_label("Group by sex").check()
    page.get_by_label("Only people whose status is").fill("affected")
    verdict = search_target(page, variant, "new")
    expect(verdict).to_contain_text(f"{carrier_count} carriers among {len(affected)}")
    expect(verdict).to_contain_text("no queryable column status): biobank")
    expect(page.locator("#groups tbody tr")).to_have_count(len(groups))
    expect(page.locator("#contacts a")).to_have_attribute("href", "mailto:lab@example.org")


def test_cambridge_position_is_refused_on_the_mitochondrial_sequence_of_hg19(service, tmp_path):
    reference_url = write_reference(tmp_path / "hg19.fa", "chrM", "A" * 16_571)
    with service.register_temporarily({"assemblies/GRCh37": {"reference_url": reference_url}}):
        for target in ("m.3243A>G", "NC_012920.1:m.3243A>G"):
            error = service.run_query(kind="count", assembly="hg19", target=target)["error"]
            assert "UCSC hg19" in error["message"], error


def test_export_has_the_combined_groups(client, tmp_path):
    result = client.count(map(format_variant, POSITIONS), assembly="new", group_by=["status"], combine="any")
    result.save(tmp_path / "a.tsv")
    [line] = [line for line in (tmp_path / "a.tsv").read_text().splitlines() if line.startswith("# combined_groups: ")]
    assert len(result.groups) > 1
    for text, group in zip(line.split("; "), result.groups, strict=True):
        assert f"status={group['values']['status'] or ''}" in text
        assert f"(carrier_count {group['carrier_count']}," in text


def test_misspelled_value_beside_a_valid_one_fails_the_query(service):
    query = {"kind": "count", "assembly": "new", "region": "chr17:200-2500"}
    error = service.run_query(**query, people={"sex": ["female", "mael"]})["error"]
    assert error["code"] == "unknown_value" and "mael" in error["message"]
    assert service.run_query(**query, people={"sex": ["female", "male"]})["state"] == "complete"
