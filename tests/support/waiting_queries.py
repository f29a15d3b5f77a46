"""Two sites, and queries that wait for them."""

import fedvar

from support.federation import format_snv
from support.polling import wait_until

VARIANT = "chr1:100:A:G"
BLOCK_HEADER = ['##ALT=<ID=NON_REF,Description="any">']


class Network:
    """Site `a` has a joint file with a sample sheet, and site `b` a gVCF whose block holds a's deletion."""

    def __init__(self, federation):
        self.federation, self.service = federation, federation.service
        records = [format_snv(100, "0/1 1/1 0/0"), "chr1 190 . ACCCCCCCCCCCCCCC A . PASS . GT 0/0 0/0 0/1"]
        federation.write_vcf("a", "a1 a2 a3", [*records, format_snv(300, "0/1 0/0 0/0")])
        lines = ["chr1 1 . A <NON_REF> . . END=99 GT 0/0", "chr1 100 . A G,<NON_REF> . PASS . GT 0/1"]
        lines += ["chr1 101 . A <NON_REF> . . END=195 GT 0/0", "chr1 199 . A <NON_REF> . . END=1000 GT 0/0"]
        federation.write_vcf("b", "b1", lines, BLOCK_HEADER)
        self.register_dataset("a", "a1 case no", "a2 control no", "a3 case no")
        self.register_dataset("b", "b1 case no")

    def register_dataset(self, site, *rows, **fields):
        sheet = self.federation.write_table(f"{site}{len(''.join(rows))}.tsv", "sample status withdrawn", *rows)
        body = {"site": site, "assembly": "GRCh38", "files": [{"path": f"{site}.vcf.gz"}], "whole_genome": True}
        body |= {"samples_path": sheet.name, "queryable_columns": ["status"], "min_cohort_size": 1, **fields}
        self.service.register_resource(f"datasets/{site}", body)

    def keep_up(self, *sites):
        for site in "ab":
            self.federation.inject_fault(None if site in sites else "unavailable", site)

    def submit_query(self, token=None, **request):
        body = {"kind": "count", "assembly": "GRCh38", "wait_for_sites": True} | (request or {"variant": VARIANT})
        response = self.service.send_request("POST", "/v1/queries?wait=0", body, token)
        assert response.status in (200, 202), response.data
        return response.json()["id"]

    def get_document(self, query_id, wait_s=0):
        client = fedvar.Client(self.service.urls, self.service.admin_token, retry_timeout_s=120)
        return client._transport.request_json("GET", f"/v1/queries/{query_id}?wait={wait_s}")

    def wait_for_part(self, query_id, site):
        def list_complete_sites():
            return [entry["id"] for entry in self.get_document(query_id)["sites"] if entry["state"] == "complete"]

        wait_until(lambda: list_complete_sites() == [site], timeout_s=120)

    def wait_for_end(self, query_id):
        wait_until(lambda: self.get_document(query_id, 1)["state"] != "running", timeout_s=180)
        return self.get_document(query_id)
