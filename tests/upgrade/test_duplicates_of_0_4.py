"""The datasets of the cluster that `create_duplicate_fixture.py` archived."""

import shutil

from create_duplicate_fixture import ARGUMENTS
from deployment import call_api, wait_until
from test_upgrade import open_archive

ARCHIVE_NAME = "duplicates-0.4.tar.xz"
# Each pair of datasets, with the number of its shared people.
PAIRS = [("old", "new", 10), ("exomes", "genomes", 1), ("summary", "reindexed", 1)]


def get_dataset(name):
    return call_api("GET", f"/v1/datasets/{name}")


def add_dataset(deployment, name, *options, expected_status=0):
    arguments = ["dataset", "add", name, "--whole-genome", *ARGUMENTS[name].split(), *options]
    return deployment.run_command(*arguments, expected_status=expected_status).stderr


def wait_for_warning(name, other, count):
    warning = f"dataset {other} has the names of {count} of"
    wait_until(lambda: warning in str(get_dataset(name).get("warnings")))


def test_restored_backup_names_the_people_in_two_datasets(tmp_path):
    with open_archive(tmp_path, ARCHIVE_NAME) as deployment:
        for index in range(3):
            shutil.rmtree(tmp_path / f"c{index}")
        deployment.start_all_nodes()
        deployment.run_command("admin", "restore", tmp_path / "backup")
        deployment.run_command("admin", "confirm-recovery")
        for pair in PAIRS:
            wait_for_warning(*pair)


def test_people_in_two_datasets_are_named_and_refused_at_the_next_registration(tmp_path):
    with open_archive(tmp_path, ARCHIVE_NAME) as deployment:
        deployment.start_all_nodes()
        for *names, count in PAIRS:
            for name, other in (names, reversed(names)):
                wait_for_warning(name, other, count)
        wait_for_warning("later", "withdrawn", 1)
        for name, other, _ in PAIRS:
            assert f'dataset "{other}"' in add_dataset(deployment, name, expected_status=1)
        assert "has the names" not in add_dataset(deployment, "trios")
        assert "genomes has the names of 1" in add_dataset(deployment, "exomes", "--allow-shared-names")
        add_dataset(deployment, "exomes")
        deployment.run_command("dataset", "remove", "old")
        add_dataset(deployment, "new")


def test_summarize_ends_an_outdated_summary_whose_files_need_no_read(tmp_path):
    with open_archive(tmp_path, ARCHIVE_NAME) as deployment:
        deployment.start_all_nodes()
        assert get_dataset("trios")["is_outdated"]
        output = deployment.run_command("summarize", "--manifest", "trios.tsv", "--output", "trios").stdout
        assert "20 files, of which 0 were read" in output, output
        add_dataset(deployment, "trios")
        assert not get_dataset("trios")["is_outdated"]
