"""Seeded weeks of additions, renamings, erasures, refused releases and withdrawals."""

import random

import pytest
from support.federation import format_snv

WEEK_COUNT = 20
SHEET = ["--samples", "samples.tsv"]


class Lab:
    """Person `index` alone carries the variant at position `index + 1`. A renaming also changes the path."""

    def __init__(self, federation, seed):
        self.federation, self.random = federation, random.Random(seed)
        self.names, self.withdrawn_people, self.person_count, self.file_count = {}, set(), 0, 0

    def write_file(self, index):
        self.file_count += 1
        self.names[index] = f"S{self.file_count}"
        self.federation.write_vcf(self.names[index], self.names[index], [format_snv(index + 1)])

    def add_person(self):
        self.write_file(self.person_count)
        self.person_count += 1

    def change_randomly(self, active_names):
        """Returns the sheet's new rows. The steward forgets the row of a renamed person who has withdrawn."""
        index = self.random.choice(sorted(self.names))
        action = self.random.choice(["add", "add", "rename", "rename", "erase", "withdraw"])
        if action == "add":
            index = self.person_count
            self.add_person()
        elif action == "rename":
            self.write_file(index)
        elif index in active_names and len(self.names) > 1:
            self.withdrawn_people.add(index)
            # A new name of this week loses its row.
            rows = {self.names[index]: None, active_names[index]: "yes"}
            if action == "erase":
                del self.names[index]
            return rows
        return {} if index in self.withdrawn_people else {self.names[index]: "no"}

    def list_counted_people(self):
        variants = [f"chr1:{index + 1}:A:G" for index in range(self.person_count)]
        entries = self.federation.get_result(variants=variants)["variants"]
        return {index for index, entry in enumerate(entries) if entry["carrier_count"]}


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("summarize_options", [None, [], SHEET], ids=["files", "summary", "summary_with_sheet"])
def test_every_withdrawal_holds(federation, summarize_options, seed):
    lab, active_names = Lab(federation, seed), {}
    for _ in range(6):
        lab.add_person()
    for week in range(WEEK_COUNT):
        # No row of an earlier withdrawal stays in the sheet.
        rows = {name: "no" for index, name in lab.names.items() if index not in lab.withdrawn_people}
        for _ in range(2 if week > 0 else 0):
            rows |= lab.change_randomly(active_names)
        renamed_people = [
            index for index in lab.withdrawn_people if index in lab.names and lab.names[index] != active_names[index]
        ]
        has_invalid_targets = week > 0 and lab.random.random() < 0.25
        federation.write_table(
            "samples.tsv", "sample withdrawn", *(f"{name} {rows[name]}" for name in rows if rows[name])
        )
        federation.write_table("files.tsv", *(f"{name}.vcf.gz" for name in lab.names.values()))
        source, error = ["--manifest", "files.tsv"], ""
        if summarize_options is not None:
            arguments = ["summarize", *source, "--output", "summary", *summarize_options]
            source, error = ["--summary", "summary"], federation.run_command(*arguments, check=False).stderr
        targets = "missing.bed" if has_invalid_targets else "none"
        error += federation.add_dataset(*source, *SHEET, "--replace", "--targets", targets, check=False).stderr
        counted_people = lab.list_counted_people()
        assert not counted_people & lab.withdrawn_people, (week, error)
        if "error:" not in error:
            assert not renamed_people and not has_invalid_targets, week
            active_names = dict(lab.names)
            assert counted_people == active_names.keys() - lab.withdrawn_people, week
        elif summarize_options != SHEET:
            assert renamed_people or has_invalid_targets, (week, error)
            assert counted_people == active_names.keys() - lab.withdrawn_people, week
        lab.names = dict(active_names)
        if "error:" in error and summarize_options == SHEET:
            restore_summary(federation, lab)


def restore_summary(federation, lab):
    """Makes the newest version of the summary that of the active names, after a refused release."""
    rows = [f"{name} {index in lab.withdrawn_people}" for index, name in lab.names.items()]
    federation.write_table("samples.tsv", "sample withdrawn", *rows)
    federation.write_table("files.tsv", *(f"{name}.vcf.gz" for name in lab.names.values()))
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary", *SHEET)
