"""Registers datasets with given carriers, and reads the events of watches."""

import fedvar

from support.federation import format_snv
from support.polling import wait_until

FIRST, SECOND = "chr1:100:A:G", "chr1:200:A:G"


class Members:
    """Registers datasets with given carriers, and reads the events of the user `researcher`."""

    def __init__(self, federation):
        self.federation, self.service, self.file_count = federation, federation.service, 0
        self.client = fedvar.Client(self.service.urls, self.service.token, retry_timeout_s=120)

    def register_carriers(self, first_count, second_count=0, site="a", dataset=None, **fields):
        self.file_count += 1
        dataset = dataset or site
        records = [
            format_snv(position, " ".join(["0/1"] * count + ["0/0"] * (9 - count)))
            for position, count in ((100, first_count), (200, second_count))
        ]
        samples = " ".join(f"{dataset}{index}" for index in range(9))
        files = [{"path": self.federation.write_vcf(f"file{self.file_count}", samples, records)}]
        body = {"site": site, "assembly": "GRCh38", "files": files, "whole_genome": True, **fields}
        self.service.register_resource(f"datasets/{dataset}", body)

    def register_values(self, site, values, carrier_count, **fields):
        rows = (f"{site}{index} {value}" for index, value in enumerate(values))
        path = self.federation.write_table(f"sheet{self.file_count}.tsv", "sample clinic", *rows).name
        self.register_carriers(carrier_count, site=site, samples_path=path, queryable_columns=["clinic"], **fields)

    def wait_for_evaluation(self):
        """An evaluation that activates a new watch has the current catalog, and has given the others their turn."""
        self.client.delete_watch(self.create_watch("chr1:1-10"))

    def create_watch(self, target, client=None, **options):
        client = client or self.client
        watch_id = client.create_watch(target, assembly="GRCh38", **options)["id"]
        wait_until(lambda: all(watch["state"] == "active" for watch in client.list_watches()))
        return watch_id

    def wait_for_events(self, event_count, watch_id=None, client=None):
        client = client or self.client
        wait_until(lambda: len(client.list_watch_events(watch_id)) >= event_count, timeout_s=120)
        return [
            (event["site"], event.get("variant"), event["previous_carrier_count"], event["carrier_count"])
            for event in client.list_watch_events(watch_id)
        ]

    def list_error_codes(self):
        return [watch.get("error", {}).get("code") for watch in self.client.list_watches()]

    def create_client(self, user, **fields):
        token = self.service.administer("POST", "/v1/tokens", {"user": user, **fields})
        return fedvar.Client(self.service.urls, token["token"]), token["id"]

    def delete_resource(self, path):
        assert self.service.send_request("DELETE", f"/v1/{path}", None, self.service.admin_token).status == 204
