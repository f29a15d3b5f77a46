"""Every question on a random `hospitals` federation, against a naive count over its source files.

`fedvar bench --scenario questions` checks the denominators, and the burdens that depend on them.
"""

import csv
import json
import os
import random
import re
import subprocess
from collections import Counter, defaultdict

import fedvar
import pytest
from playwright.sync_api import expect
from support.browser import search_target
from support.cluster import start_cluster
from support.naive_genome import COMPLEMENTS, Edit, Rearrangement, Transcript
from support.paths import BINARY
from support.sample_data import write_reference

SEED = int(os.environ.get("FEDVAR_TEST_SEED", 1))
COLUMNS = ["ancestry", "status"]


def read_table(path):
    return list(csv.DictReader(path.read_text().splitlines(), delimiter="\t"))


class Hospitals:
    """The people of a generated federation who have not withdrawn, their calls on chr1, and their long deletions."""

    def __init__(self, directory):
        self.sequence = "".join((directory / "reference.fa").read_text().split(">")[1].split()[1:])
        self.people, self.dosages, self.deletions = {}, defaultdict(Counter), defaultdict(set)
        for site in sorted((directory / "sites").iterdir()):
            self.people |= {
                row["sample"]: row for row in read_table(site / "samples.tsv") if row["withdrawn"] != "true"
            }
            for row in read_table(site / "files.tsv"):
                self.read_calls(site / row["path"])
        generator = random.Random(SEED)
        self.rearranged = Rearrangement(generator, self.sequence)
        self.transcripts = [Transcript(generator, number, self.sequence) for number in range(1, 31)]
        absent_indexes = generator.sample(range(1, len(self.sequence)), 200)
        absent_edits = [Edit(i, self.sequence[i], self.sequence[i].translate(COMPLEMENTS)) for i in absent_indexes]
        self.edits = sorted({*self.dosages, *absent_edits})

    def read_calls(self, path):
        condition = 'CHROM="1" || CHROM="chr1" || ALT="<DEL>" || strlen(REF) > 200'
        command = ["bcftools", "query", "-i", condition, "-f", "%CHROM %POS %END %REF %ALT[ %SAMPLE=%GT]\n", path]
        for line in subprocess.check_output(command, text=True).splitlines():
            contig, position, end, reference, alternates, *calls = line.removeprefix("chr").split()
            for person, genotype in (call.split("=") for call in calls):
                for code in re.findall("[1-9]", genotype) if person in self.people else []:
                    alternate = alternates.split(",")[int(code) - 1]
                    if int(end) - int(position) >= 200:
                        self.deletions[contig, int(position), int(end)].add(person)
                    if contig == "1" and alternate != "<DEL>":
                        edit = Edit(int(position) - 1, reference, alternate).trim_bases().shift_left(self.sequence)
                        self.dosages[edit][person] += 1

    def get_carriers(self, edit):
        return set(self.dosages.get(edit, ()))

    def check_counts(self, entry, edit):
        assert entry.error is None
        expected, actual = Counter(), Counter()
        for person, dosage in self.dosages.get(edit, {}).items():
            values = [self.people[person][column] for column in COLUMNS]
            expected += {(*values, "carrier_count"): 1, (*values, "allele_count"): dosage}
        for group in entry.groups:
            values = [group["values"][column] for column in COLUMNS]
            actual += {(*values, field): group[field] for field in ("carrier_count", "allele_count")}
        assert (actual, entry.carrier_count) == (expected, len(self.get_carriers(edit))), entry.input
        assert (entry.verdict == "present") == bool(expected), entry.input


def write_assemblies(directory, hospitals):
    """Returns the registrations of the datasets' assembly, and of a rearranged one without datasets."""
    with open(directory / "genes.gff3", "a") as annotation:
        annotation.writelines(transcript.format_gff() for transcript in hospitals.transcripts)
    lines = ["#CHROM POS ID REF ALT QUAL FILTER INFO"]
    for number, edit in enumerate(hospitals.edits, 100):
        lines.append("{1} {2} rs{0} {3} {4} . . .".format(number, *edit.format_vcf(hospitals.sequence).split(":")))
    (directory / "identifiers.vcf").write_text("\n".join(lines).replace(" ", "\t"))
    (directory / "rearranged.chain").write_text(hospitals.rearranged.format_chains())
    files = {"reference_url": "reference.fa", "annotation_url": "genes.gff3", "identifiers_url": "identifiers.vcf"}
    return {
        "synthetic": {field: (directory / name).as_uri() for field, name in files.items()},
        "rearranged": {
            "reference_url": write_reference(directory / "rearranged.fa", "chr1", hospitals.rearranged.sequence),
            "chain_urls": {"synthetic": (directory / "rearranged.chain").as_uri()},
        },
    }


@pytest.fixture(scope="module")
def hospitals(tmp_path_factory):
    directory = tmp_path_factory.mktemp("hospitals")
    options = f"--profile hospitals --seed {SEED} --sites 13 --scale 0.05 --people-scale 0.005"
    subprocess.run([BINARY, "synth", *options.split(), "--directory", directory], check=True)
    manifest = json.loads((directory / "federation.json").read_text())
    for site in manifest["sites"]:
        site |= {"latency_median_ms": 0, "latency_p99_ms": 0, "stall_probability": 0}
    (directory / "federation.json").write_text(json.dumps(manifest))
    hospitals = Hospitals(directory)
    assemblies = write_assemblies(directory, hospitals)
    with start_cluster(directory / "cluster", "--coordinators", 1, "--federation", directory) as service:
        for name, body in assemblies.items():
            service.administer("PUT", f"/v1/assemblies/{name}", body)
        hospitals.page_url = f"{service.url}/#token={service.token}"
        with fedvar.Client(service.urls, service.token) as hospitals.client:
            yield hospitals


def test_transcript_variant_resolves_to_the_variant_that_it_was_made_from(hospitals):
    cases = [(transcript, edit) for transcript in hospitals.transcripts for edit in hospitals.edits]
    cases = [(text, transcript, edit) for transcript, edit in cases if (text := transcript.format_hgvs(edit))]
    result = hospitals.client.count([case[0] for case in cases], assembly="synthetic", group_by=COLUMNS)
    kinds = set()
    for (text, transcript, edit), entry in zip(cases, result.variants, strict=True):
        assert (text, entry.error, entry.variant) == (text, None, edit.format_vcf(hospitals.sequence))
        hospitals.check_counts(entry, edit)
        names = re.findall(r"c\.-|\*|(?<=\d)[+-]|>|del|dup|ins", text)
        names += ["shifted"] * (edit.shift_right(hospitals.sequence) != edit)
        kinds |= {(name, transcript.is_reverse) for name in names}
    assert len(kinds) == 2 * 9, kinds


def test_rsid_resolves_to_its_variant(hospitals):
    identifiers = [f"rs{index + 100}" for index in range(len(hospitals.edits))]
    result = hospitals.client.count(identifiers, assembly="synthetic", group_by=COLUMNS)
    for edit, entry in zip(hospitals.edits, result.variants, strict=True):
        hospitals.check_counts(entry, edit)


def test_variant_is_lifted_only_where_the_assemblies_agree(hospitals):
    rearranged, outcomes = hospitals.rearranged, set()
    edits = list(rearranged.copy_edits(hospitals.edits))
    texts = [edit.format_vcf(rearranged.sequence) for edit in edits]
    result = hospitals.client.count(texts, assembly="rearranged", group_by=COLUMNS)
    for edit, entry in zip(edits, result.variants, strict=True):
        start, end = edit.start - edit.is_indel(), edit.shift_right(rearranged.sequence).end
        if entry.error:
            margin = len(edit.deleted) + 1 if edit.is_indel() else 0
            assert not rearranged.is_aligned(start, end + margin), (entry.input, entry.error)
            outcomes.add("refused")
        else:
            assert rearranged.is_aligned(start, end), entry.input
            hospitals.check_counts(entry, rearranged.lift_edit(edit))
            outcomes.add((edit.is_indel(), rearranged.origins[start][2]))
    assert len(outcomes) == 5, outcomes


def test_substitution_in_a_gap_or_of_a_changed_base_is_not_absent(hospitals):
    sequence = hospitals.rearranged.sequence
    indexes = [index for index, origin in enumerate(hospitals.rearranged.origins) if origin is None]
    texts = [f"1-{index + 1}-{sequence[index]}-{sequence[index].translate(COMPLEMENTS)}" for index in indexes]
    for entry in hospitals.client.count(texts, assembly="rearranged").variants:
        assert "cannot be lifted to synthetic" in entry.error["message"]


@pytest.mark.parametrize(("combine", "operation"), [("any", set.union), ("all", set.intersection)])
def test_combination_counts_the_selected_people_once(hospitals, combine, operation):
    generator = random.Random(SEED)
    weights = [len(hospitals.get_carriers(edit)) for edit in hospitals.edits]
    people = {"sex": ["female"], "ancestry": ["african", "european"]}
    selected = {name for name, row in hospitals.people.items() if all(row[key] in people[key] for key in people)}
    for _ in range(20):
        edits = generator.choices(hospitals.edits, weights, k=generator.randrange(2, 5))
        texts = [edit.format_vcf(hospitals.sequence) for edit in edits]
        result = hospitals.client.count(texts, assembly="synthetic", combine=combine, people=people)
        assert result.carrier_count == len(operation(*map(hospitals.get_carriers, edits)) & selected), texts


def test_reciprocal_overlap_counts_the_carriers_of_similar_deletions(hospitals):
    generator, outcomes = random.Random(SEED), set()
    spans = sorted(span for span in hospitals.deletions if span[2] - span[1] > 900)
    for contig, first, last in generator.choices(spans, k=30):
        start = generator.randrange(first, (first + last) // 2)
        end = last + generator.randrange(last - first)
        carriers = set()
        for (other_contig, other_start, other_end), people in hospitals.deletions.items():
            shared_length = min(end, other_end) - max(start, other_start) + 1
            if other_contig == contig and 2 * shared_length >= max(end - start, other_end - other_start) + 1:
                carriers |= people
        conditions = {"min_reciprocal_overlap": 0.5}
        result = hospitals.client.count(f"{contig}:{start}-{end}", assembly="synthetic", filter=conditions)
        assert result.carrier_count == len(carriers), (start, end)
        outcomes.add(bool(carriers))
    assert outcomes == {False, True}


def test_page_lists_the_sites_with_the_most_carriers_first(hospitals, browser):
    with browser.new_page() as page:
        page.goto(hospitals.page_url)
        expect(search_target(page, "chr1:1-2000", "synthetic")).to_contain_text("Present")
        expect(page.locator(".site")).to_have_count(12)
        page.get_by_role("button", name="Show all 13 sites").press("Enter")
        expect(page.locator(".site")).to_have_count(13)
        counts = [int(count) for count in re.findall(r"(\d+) /", page.locator(".sites").inner_text())]
        assert counts == sorted(counts, reverse=True) and counts[0] > counts[-1]
