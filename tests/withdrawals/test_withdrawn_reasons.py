"""The reasons of a verdict show no record of a withdrawn person."""

from support.federation import format_snv


def list_requests(offset):
    return [
        {"variant": f"chr1:{2000 + offset}:A:G", "pass_only": True},
        {"variant": f"chr1:{3000 + offset}:A:G"},
        {"region": f"chr1:{2997 + offset}-{3003 + offset}", "filter": {"variant_types": ["SNV"]}},
        {"variant": f"chr1:{4000 + offset}:A:<DEL>", "filter": {"min_length": 1000}},
        {"region": f"chr1:{3947 + offset}-{3953 + offset}"},
    ]


def test_sites_only_file_in_an_older_summary_gives_no_reason(federation):
    records = ["2000 . A G . LowQual .", "3000 . AA GG . PASS .", "4000 . A <DEL> . PASS END=4200;CIPOS=-100,100"]
    owner = federation.write_vcf("owner", "", [f"chr1 {record}" for record in records])
    other = federation.write_vcf("other", "other", [format_snv(100), format_snv(90_000)])
    federation.write_table("files.tsv", "path person", f"{other} other", f"{owner} owner")
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    federation.add_dataset("--summary", "summary")
    assert federation.get_result(variant="chr1:2000:A:G")["verdict"] == "present"
    federation.write_table("sheet.tsv", "sample withdrawn", "owner yes")
    federation.add_dataset("--summary", "summary", "--samples", "sheet.tsv", check=False)
    for request, control_request in zip(list_requests(0), list_requests(5000), strict=True):
        assert federation.get_result(**request) == federation.get_result(**control_request), request
