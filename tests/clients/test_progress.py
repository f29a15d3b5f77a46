"""The answer over the complete sites is shown while another site is slow."""

import os
import pty
import signal
import subprocess
import termios

import pytest
from support.paths import BINARY


@pytest.fixture
def stopped_site(service):
    process = service.site_processes["b"]
    process.send_signal(signal.SIGSTOP)
    yield process
    process.send_signal(signal.SIGCONT)


def test_python_reports_the_interim_answer(client, stopped_site):
    carrier_counts = set()

    def record_progress(progress):
        if progress.interim is not None:
            carrier_counts.add(progress.interim.carrier_count)
            stopped_site.send_signal(signal.SIGCONT)

    result = client.count("chr17:101:A:G", assembly="GRCh38", on_progress=record_progress)
    assert (carrier_counts, result.carrier_count) == ({2}, 3)


def test_command_line_shows_the_interim_answer_on_a_terminal(service, stopped_site):
    controller, terminal = pty.openpty()
    termios.tcsetwinsize(terminal, (24, 200))
    environment = os.environ | {"FEDVAR_URL": service.url, "FEDVAR_TOKEN": service.token, "TERM": "xterm"}
    command = [BINARY, "query", "count", "chr17:101:A:G", "--assembly", "GRCh38"]
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL, stderr=terminal) as process:
        os.close(terminal)
        output = b""
        # `os.read` raises `OSError` if the process exits without the message.
        while b"So far, at 1 of 2 sites: 2 of 4 people are carriers" not in output:
            output += os.read(controller, 4096)
        stopped_site.send_signal(signal.SIGCONT)
    os.close(controller)
    assert process.returncode == 0
