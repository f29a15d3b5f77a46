"""An end, a REF, a transcript or a value that a query states is used or refused, on every interface."""

import json

import fedvar
import pytest
from playwright.sync_api import expect
from support.browser import search_target
from support.federation import format_snv, start_federation
from support.sample_data import ANNOTATION, SEQUENCE, write_dataset, write_reference

# The carried deletion is 1201-1500.
RELATED_DELETION = "17-1050-N-<DEL> END=1500"


@pytest.mark.parametrize("kind", ["exists", "count", "records"])
def test_symbolic_allele_matches_only_its_stated_end(service, kind):
    expected = {"": "present", " END=1500": "present", " END=1510": "inconclusive", " END=2900": "inconclusive"}
    variants = [f"17-1201-N-<DEL>{suffix}" for suffix in expected]
    entries = service.run_query(kind=kind, variants=variants)["result"]["variants"]
    assert [entry["verdict"] for entry in entries] == list(expected.values())
    assert [entry["variant"] for entry in entries] == [f"chr17:1201:A:<DEL>{suffix}" for suffix in expected]
    assert [related["variant"] for related in entries[2]["related_variants"]] == ["chr17:1201:A:<DEL> END=1500"]
    verdicts = [service.run_query(kind=kind, variant=variant)["result"]["verdict"] for variant in variants]
    assert verdicts == list(expected.values())


@pytest.mark.parametrize("kind", ["exists", "count", "records"])
def test_stated_end_makes_a_nearby_call_unrelated(service, kind):
    expected = {"": "inconclusive", " END=1500": "inconclusive", " END=1300": "absent", " END=2900": "absent"}
    variants = [f"17-1251-N-<DEL>{suffix}" for suffix in expected]
    entries = service.run_query(kind=kind, variants=variants)["result"]["variants"]
    assert [entry["verdict"] for entry in entries] == list(expected.values())


def test_combination_keeps_each_end(service):
    variants = ["17-1201-N-<DEL> END=1500", "17-1201-N-<DEL> END=2900"]
    results = [service.run_query(kind="count", variants=variants, combine=mode)["result"] for mode in ("any", "all")]
    assert [result["carrier_count"] for result in results] == [1, 0]


@pytest.mark.parametrize("mode", ["any", "all"])
def test_combination_refuses_one_allele_with_and_without_an_end(client, mode):
    with pytest.raises(fedvar.FedvarError, match="also without END"):
        client.count(["17-1201-N-<DEL> END=1500", "chr17:1201:A:<DEL>"], assembly="GRCh38", combine=mode)


@pytest.mark.parametrize("export_format", ["vcf", "tsv"])
def test_export_keeps_the_end(service, client, tmp_path, export_format):
    (tmp_path / "list.txt").write_text(service.run_command("count", RELATED_DELETION, "--format", export_format).stdout)
    [entry] = client.count(client.read_variants(tmp_path / "list.txt"), assembly="GRCh38")["variants"]
    assert (entry["variant"], entry["verdict"]) == ("chr17:1050:C:<DEL> END=1500", "inconclusive")


def test_page_keeps_the_end(page):
    expect(search_target(page, RELATED_DELETION)).to_contain_text("inconclusive", ignore_case=True)
    page.reload()
    expect(page.get_by_label("Variant, region or gene")).to_have_value(RELATED_DELETION)
    expect(page.locator("#verdict h2")).to_contain_text("chr17:1050:C:<DEL> END=1500")
    search_target(page, "chr17:1300-1310")
    page.locator("#records a", has_text="<DEL>").click()
    expect(page.get_by_label("Variant, region or gene")).to_have_value("chr17-1201-A-<DEL> END=1500")


@pytest.mark.parametrize("end", ["", "&end=101"])
def test_beacon_checks_the_reference_bases_of_a_wildcard(service, end):
    path = f"/beacon/v2/g_variants?assemblyId=GRCh38&referenceName=17&start=100{end}&alternateBases=N&referenceBases="
    assert service.send_request("GET", path + "A").json()["responseSummary"]["exists"]
    response = service.send_request("GET", path + "C")
    assert response.status == 422 and "contradicts the reference" in response.json()["error"]["errorMessage"]


def test_beacon_checks_several_reference_bases_of_a_wildcard_with_an_end(service):
    path = "/beacon/v2/g_variants?assemblyId=GRCh38&referenceName=17&start=499&end=502&alternateBases=N&referenceBases="
    assert service.send_request("GET", path + "GCA").json()["responseSummary"]["exists"]
    response = service.send_request("GET", path + "TCA")
    assert response.status == 422 and "contradicts the reference" in response.json()["error"]["errorMessage"]


def test_other_notations_are_compared_without_a_reference(tmp_path):
    expected = {
        "1 200 AC A NC_000001.11:g.100A>G": "ambiguous_variant",
        "1 300 GCA G NC_000001.11:308:CA:C": "ambiguous_variant",
        "1 300 GCA G NC_000001.11:307:ACA:A": "present",
        "1 300 GCA G chr1:g.309_310del": "present",
    }
    with start_federation(tmp_path) as federation:
        records = [format_snv(100), "chr1 300 . GCA G . PASS . GT 0/1"]
        federation.add_dataset(federation.write_vcf("P1", "P1", records))
        with fedvar.Client(federation.service.urls, federation.service.token) as client:
            path = federation.write_table("list.tsv", "CHROM POS REF ALT HGVSg", *expected)
            variants = client.read_variants(path, assembly="GRCh38")
        entries = federation.get_result(variants=variants)["variants"]
        assert [entry.get("verdict") or entry["error"]["code"] for entry in entries] == list(expected.values())


def test_gene_of_a_list_is_refused_beside_a_transcript_on_which_it_differs(service, tmp_path):
    lines = [ANNOTATION.replace("NM_000001.2", "NM_000001.2;tag=MANE Select")]
    for index, start in [(2, 95), (3, 99)]:
        features = [f"mRNA 90 110 . + . ID=t{index};Parent=g1;transcript_id=NM_00000{index}.1"]
        features += [f"exon 90 110 . + . Parent=t{index}", f"CDS {start} {start + 11} . + 0 Parent=t{index}"]
        lines += [f"chr17 . {feature}\n".replace(" ", "\t") for feature in features]
    (tmp_path / "genes.gff3").write_text("".join(lines))
    assembly = {
        "reference_url": (service.directory / "reference.fa").as_uri(),
        "annotation_url": (tmp_path / "genes.gff3").as_uri(),
    }
    dataset = {"site": "a", "assembly": "isoforms", "files": [{"path": "genome-a.vcf.gz"}], "whole_genome": True}
    with service.register_temporarily({"assemblies/isoforms": assembly, "datasets/isoforms": dataset}):
        for name, expected in {
            "NM_000001.1(ABC1)": "present",
            "NM_000002.1": "present",
            "NM_000009.1(XYZ2)": "present",
            "NM_000003.1": "ambiguous_variant",
            "NM_000009.1(ABC1)": "ambiguous_variant",
        }.items():
            document = service.run_query(kind="count", assembly="isoforms", variants=["ABC1 c.7A>G", f"{name}:c.8C>T"])
            entry = document["result"]["variants"][0]
            assert (entry["error"]["code"] if "error" in entry else entry["verdict"]) == expected, name


@pytest.mark.parametrize("private_detail", ["exists", "count"])
def test_page_names_the_dataset_of_an_unlisted_hit(service, client, page, private_detail):
    resources = {"assemblies/unlisted": {"allow_missing_reference": True}}
    for name, position, detail in [("listing", 500, "records"), ("private", 100, private_detail)]:
        path = f"unlisted-{private_detail}-{name}.vcf"
        write_dataset(service.directory / path, [(position, "A", "G", ".", "0/1")])
        dataset = {"site": "a", "assembly": "unlisted", "files": [{"path": f"{path}.gz"}]}
        resources[f"datasets/unlisted-{name}"] = dataset | {"whole_genome": True, "max_detail": detail}
    with service.register_temporarily(resources):
        page.reload()
        search_target(page, "chr17:1-200", "unlisted")
        expect(page.locator("#records")).to_contain_text("unlisted-private")
        search_target(page, "chr17:1-600", "unlisted")
        expect(page.locator("#records table")).to_contain_text("chr17:500")
        expect(page.locator("#records")).to_contain_text("cannot be listed, in: unlisted-private")
        frame = client.records("chr17:1-600", assembly="unlisted").to_pandas()
        assert (len(frame), frame.attrs["uncounted_datasets"]) == (1, ["unlisted-private"])


def add_people(federation, status, contig, *options, site_id="a"):
    path = federation.write_vcf(status, "P1", [format_snv(101, contig=contig)])
    sheet = federation.write_table(f"{status}.tsv", "sample status", f"P1 {status}").name
    arguments = [path, "--samples", sheet, "--min-cohort-size=1", "--queryable-columns", "status", *options]
    federation.add_dataset(*arguments, dataset_id=status, site_id=site_id)


def test_unknown_value_of_people_is_an_error_on_every_interface(service, client, page):
    write_dataset(service.directory / "statuses.vcf", [(100, "A", "G", ".", "0/0 0/1")])
    (service.directory / "statuses.tsv").write_text("sample\tstatus\nperson0\taffected\nperson1\tunaffected\n")
    dataset = {"site": "a", "assembly": "statuses", "files": [{"path": "statuses.vcf.gz"}], "whole_genome": True}
    dataset |= {"samples_path": "statuses.tsv", "min_cohort_size": 1, "queryable_columns": ["status"]}
    resources = {"assemblies/statuses": {"allow_missing_reference": True}, "datasets/statuses": dataset}
    options, variant = {"assembly": "statuses", "people": {"status": ["affected", "unafected"]}}, "17-100-A-G"
    with service.register_temporarily(resources):
        for kind in ("exists", "count", "records"):
            for target in (variant, "17:1-200"):
                process = service.run_command(
                    kind, target, "--assembly", "statuses", "--people", "status=affected,unafected"
                )
                assert process.returncode == 1 and "unafected" in process.stderr, process
                assert "absent" not in process.stdout
        for target in (variant, [variant, "17-101-A-G"]):
            with pytest.raises(fedvar.FedvarError, match="unafected"):
                client.count(target, **options)
        path = "/beacon/v2/g_variants?assemblyId=statuses&referenceName=17&start=99&referenceBases=A&alternateBases=G"
        response = service.send_request("GET", f"{path}&filters=status=affected,status=unafected")
        assert response.status == 422 and "unafected" in response.json()["error"]["errorMessage"]
        page.goto(f"{service.url}/#search={variant}&options={json.dumps(options)}")
        expect(page.locator("#verdict")).to_contain_text('"unafected": nobody in the consulted datasets has the value')
        expect(page.locator("#verdict .state")).to_have_text("Failed")


def test_value_of_people_can_have_a_comma(service, page):
    write_dataset(service.directory / "races.vcf", [(100, "A", "G", ".", "0/1 0/0 0/0")])
    (service.directory / "races.tsv").write_text(
        "sample\trace\nperson0\tAsian, White\nperson1\tAsian\nperson2\tWhite\n"
    )
    dataset = {"site": "a", "assembly": "races", "files": [{"path": "races.vcf.gz"}], "whole_genome": True}
    dataset |= {"samples_path": "races.tsv", "min_cohort_size": 1, "queryable_columns": ["race"]}
    arguments = ["count", "17-100-A-G", "--assembly", "races", "--format", "json", "--people"]
    with service.register_temporarily(
        {"assemblies/races": {"allow_missing_reference": True}, "datasets/races": dataset}
    ):
        process = service.run_command(*arguments, "race=Asian, White")
        assert process.returncode == 2 and "quotation marks" in process.stderr, process
        path = "/beacon/v2/g_variants?assemblyId=races&referenceName=17&start=99&referenceBases=A&alternateBases=G"
        response = service.send_request("GET", f"{path}&filters=race=Asian,%20White,race=White")
        assert response.json()["responseSummary"]["exists"]
        page.goto(f"{service.url}/#search=17-100-A-G&options={json.dumps({'assembly': 'races'})}")
        page.reload()
        expect(page.locator("#verdict .finding")).to_contain_text("1 carrier among 3")
        field = page.get_by_label("Only people whose race is")
        field.evaluate("input => input.closest('details').open = true")
        for text, carrier_count, sample_count in [('"Asian, White"', 1, 1), ("Asian,White", 0, 2)]:
            result = json.loads(service.run_command(*arguments, f"race={text}").stdout)["result"]
            assert (result["carrier_count"], result["sample_count"]) == (carrier_count, sample_count)
            field.fill(text)
            field.press("Enter")
            expect(page.locator("#verdict .finding")).to_contain_text(
                f"{carrier_count or 'No'} carrier among {sample_count}"
            )
        field.fill("Asian, White")
        field.evaluate("input => input.closest('details').open = false")
        page.get_by_label("Or a VCF").set_input_files(
            {"name": "a.txt", "mimeType": "text/plain", "buffer": b"17-100-A-G"}
        )
        expect(field).to_be_focused()
        assert field.evaluate("input => input.validity.patternMismatch")


def test_end_after_another_notation_is_refused(service):
    entries = service.run_query(kind="count", variants=["17-1050-N-<DEL> ALSO=rs99 END=1500"])["result"]["variants"]
    assert "END must precede ALSO" in entries[0]["error"]["message"]


def test_unknown_value_of_people_beside_a_site_that_does_not_answer(tmp_path):
    with start_federation(tmp_path) as federation:
        add_people(federation, "affected", "chr1")
        add_people(federation, "carrier", "chr3")
        with federation.start_site("b"):
            add_people(federation, "unaffected", "chr2", site_id="b")
        query = {"variant": "1-101-A-C", "timeout_s": 10}
        document = federation.run_query(**query, people={"status": ["affected", "unafected"]})
        assert document["error"]["code"] == "unknown_value" and "site b" in document["error"]["message"]
        assert federation.get_result(**query, people={"status": ["affected", "carrier"]})["verdict"] == "absent"


def test_value_of_people_is_looked_for_in_lifted_datasets(tmp_path):
    with start_federation(tmp_path) as federation:
        reference_url = write_reference(tmp_path / "own.fa", "chr1", SEQUENCE)
        (tmp_path / "other.fa").write_text(f">chr1\n{SEQUENCE}\n>chr2\n{SEQUENCE}\n")
        length = len(SEQUENCE)
        (tmp_path / "lift.chain").write_text(
            f"chain 1 chr1 {length} + 0 {length} chr1 {length} + 0 {length} 1\n{length}\n\n"
        )
        offsets = {"chr1": 6, "chr2": length + 13}
        federation.write_table(
            "other.fa.fai", *(f"{name} {length} {offsets[name]} {length} {length + 1}" for name in offsets)
        )
        federation.service.register_resource("assemblies/other", {"reference_url": (tmp_path / "other.fa").as_uri()})
        assembly = {"reference_url": reference_url, "chain_urls": {"other": (tmp_path / "lift.chain").as_uri()}}
        federation.service.register_resource("assemblies/own", assembly)
        add_people(federation, "affected", "chr1", "--assembly", "own")
        add_people(federation, "unaffected", "chr2", "--assembly", "other")
        query = {"assembly": "own", "variant": "1-101-A-G"}
        assert federation.get_result(**query, people={"status": ["affected", "unaffected"]})["carrier_count"] == 1
        document = federation.run_query(**query, people={"status": ["affected", "unafected"]})
        assert document["error"]["code"] == "unknown_value"


def test_examples_show_no_position_of_a_dataset_that_only_confirms_variants(service):
    resources = {"assemblies/examples": {"allow_missing_reference": True}}
    for name, position, calls, detail in [("counted", 2500, "0/1", "count"), ("private", 100, "0/1 0/1", "exists")]:
        write_dataset(service.directory / f"examples-{name}.vcf", [(position, "A", "G", ".", calls)])
        dataset = {"site": "a", "assembly": "examples", "files": [{"path": f"examples-{name}.vcf.gz"}]}
        resources[f"datasets/examples-{name}"] = dataset | {"whole_genome": True, "max_detail": detail}
    with service.register_temporarily(resources):
        [region] = service.administer("GET", "/v1/assemblies/examples/examples", None)["examples"]
        # The catalog rounds positions to 1,024 bases.
        assert 2500 - 1024 < int(region.removeprefix("chr17:").split("-")[0]) <= 2500
