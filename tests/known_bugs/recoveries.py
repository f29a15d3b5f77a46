"""Clusters that are restored from a backup."""

from contextlib import contextmanager

from conftest import start_cluster, wait_until

from .harness import Federation, format_snv


@contextmanager
def start_empty_cluster(source):
    """Saves the catalog of `source` as `backup`, and yields an empty cluster with the same site directory."""
    source.run_command("admin", "backup", "--catalog-only", "backup")
    with start_cluster(source.directory / "restored", "--coordinators", 1, "--workers", 1) as service:
        yield Federation(source.directory, service)


@contextmanager
def begin_recovery(source):
    with start_empty_cluster(source) as restored:
        restored.run_command("admin", "restore", "backup")
        yield restored


def list_recovered_audit_positions(source, is_confirmed_first):
    """Queries position 100 between two backups, and 200 after their restore. Returns their order in the audit log."""

    def query_ledger_time_ms():
        return int(source.run_query(variant="chr1:100:A:G")["id"][:12], 16)

    source.add_dataset(source.write_vcf("P1", "P1", [format_snv(100)]))
    with start_empty_cluster(source) as restored:
        end_time_ms = query_ledger_time_ms() + 30_000
        wait_until(lambda: query_ledger_time_ms() > end_time_ms)
        source.run_command("admin", "backup", "later")
        commands = ["restore --audit-only later", "confirm-recovery --keep-tokens"]
        for command in ["restore backup", *(reversed(commands) if is_confirmed_first else commands)]:
            restored.run_command("admin", *command.split())
        restored.run_query(variant="chr1:200:A:G")
        entries = restored.service.administer("GET", "/v1/audit?limit=10000", None)["entries"]
        return list(dict.fromkeys(int(entry["query"]["variant"].split(":")[1]) for entry in entries))
