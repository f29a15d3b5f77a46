"""Clusters that are restored from a backup."""

from contextlib import contextmanager

from support.cluster import start_cluster
from support.federation import Federation, format_snv
from support.polling import wait_until


@contextmanager
def start_restored_cluster(source):
    """Yields a new cluster with the site directory of `source`, into which the file `backup` is restored."""
    with start_cluster(source.directory / "restored", "--coordinators", 1, "--workers", 1) as service:
        restored = Federation(source.directory, service)
        restored.run_command("admin", "restore", "backup")
        yield restored


def begin_recovery(source):
    source.run_command("admin", "backup", "--catalog-only", "backup")
    return start_restored_cluster(source)


def query_ledger_time_ms(federation):
    """Uses the admin's token, which also works while a recovery is pending."""
    body = {"kind": "count", "assembly": "GRCh38", "variant": "chr1:100:A:G", "timeout_s": 2}
    return int(federation.service.administer("POST", "/v1/queries?wait=50", body)["id"][:12], 16)


def begin_lagging_recovery(source):
    """Queries position 100 for 30 s between the backups `backup` and `later`, and restores the first."""
    source.add_dataset(source.write_vcf("P1", "P1", [format_snv(100)]))
    source.run_command("admin", "backup", "--catalog-only", "backup")
    end_time_ms = query_ledger_time_ms(source) + 30_000
    wait_until(lambda: query_ledger_time_ms(source) > end_time_ms)
    source.run_command("admin", "backup", "later")
    return start_restored_cluster(source)


def list_recovered_audit_positions(source, is_confirmed_first):
    """Queries position 100 between two backups, and 200 after their restore. Returns their order in the audit log."""
    with begin_lagging_recovery(source) as restored:
        commands = ["restore --audit-only later", "confirm-recovery --keep-tokens"]
        for command in reversed(commands) if is_confirmed_first else commands:
            restored.run_command("admin", *command.split())
        restored.run_query(variant="chr1:200:A:G")
        entries = restored.service.administer("GET", "/v1/audit?limit=10000", None)["entries"]
        return list(dict.fromkeys(int(entry["query"]["variant"].split(":")[1]) for entry in entries))
