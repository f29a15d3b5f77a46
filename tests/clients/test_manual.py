"""The links of the manual, and the commands of the tutorial and of the README with the output that those show."""

import os
import re
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

from support.paths import BINARY, REPOSITORY
from support.ports import reserve_port


def check_commands(markdown, directory, preamble=""):
    """Runs the `sh` blocks. The output must have the lines of the `text` blocks in order, whatever their spacing."""
    script, expected = ("".join(re.findall(f"```{name}\n(.*?)```", markdown, re.S)) for name in ("sh", "text"))
    environment = {"PATH": f"{Path(BINARY).parent}:{os.environ['PATH']}"}
    with open(directory / "output", "w") as output:
        command = ["bash", "-eo", "pipefail", "-c", preamble + script]
        shell = subprocess.Popen(command, cwd=directory, env=environment, stdout=output, start_new_session=True)
    try:
        assert shell.wait(timeout=600) == 0
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGTERM)
    output = (directory / "output").read_text()
    remaining_lines = map(str.split, output.splitlines())
    assert expected
    for line in expected.splitlines():
        assert line == "..." or line.split() in remaining_lines, output


def test_tutorial_leads_to_an_answer(tmp_path):
    _, steps = (REPOSITORY / "docs/tutorial.md").read_text().split("## The hospital's files")
    check_commands(steps.replace(":9001", f":{reserve_port()}"), tmp_path)


def test_readme_commands_work_on_the_demo(tmp_path):
    section = (REPOSITORY / "README.md").read_text().split("The demo prints")[1].split("## Speed and limits")[0]
    preamble = """
        fedvar demo --directory demo > demo.log &
        until grep -qs FEDVAR_TOKEN demo.log; do kill -0 $!; sleep 0.2; done
        eval "$(grep export demo.log)"
    """
    check_commands(section, tmp_path, preamble)


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.S)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.M)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_links_of_the_manual_have_targets():
    patterns = ["*.md", "docs/**/*.md", "crates/*/README.md", "tools/*/README.md", "tests/**/README.md", "web/*.md"]
    links = [
        (page, *link.partition("#")[::2])
        for pattern in patterns
        for page in REPOSITORY.glob(pattern)
        for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(page))
    ]
    assert len(links) > 100
    broken_links = []
    for page, path, anchor in links:
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(f"{page.relative_to(REPOSITORY)}: {path}#{anchor}")
    assert broken_links == []
