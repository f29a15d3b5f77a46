"""An assembly whose ID names no build. With a human reference, only a release up to 0.4 has registered one."""

import pytest
from support.federation import format_snv
from support.sources import write_sources


def test_id_that_contains_a_build_and_is_no_alias_is_refused(federation):
    for name in ("GRCh38p14", "GRCh38_no_alt"):
        process = federation.run_command("admin", "assembly", "add", name, "--allow-missing-reference", check=False)
        assert process.returncode != 0 and "must be GRCh38" in process.stderr, process.stderr


@pytest.mark.parametrize("is_summary", [False, True])
def test_build_that_the_datasets_declare_is_compared_with_a_stated_one(federation, is_summary):
    federation.service.register_resource("assemblies/ref38", {"allow_missing_reference": True})
    records = [format_snv(100), format_snv(5_000_000, "0/1", "chrX")]
    path = federation.write_vcf("lab", "P1", records, ["##contig=<ID=chr1,length=248956422>"])
    federation.add_dataset(*(write_sources(federation, [path])[2] if is_summary else [path]), "--assembly", "ref38")
    for build in ("GRCh38", "GRCh37"):
        list_path = federation.write_vcf("list", "", ["chr1 200 . A G . . ."], [f"##reference={build}"])
        (federation.directory / "list.bed").write_text(f"track db={build}\nchr1\t199\t200\n")
        for option in (f"--variants-file={list_path}", "--regions-file=list.bed"):
            process = federation.run_command("query", "count", "--assembly", "ref38", option, check=False)
            output = (process.stdout + process.stderr).lower()
            assert ("absent" in output, "states assembly grch37" in output) == (build == "GRCh38", build == "GRCh37"), (
                output
            )
        process = federation.run_command(
            "annotate", list_path, "--assembly", "ref38", "-o", f"{build}.vcf", check=False
        )
        assert (process.returncode == 0, "states assembly GRCh37" in process.stderr) == (
            build == "GRCh38",
            build == "GRCh37",
        )


def register_sex_chromosomes(federation, y_records, is_summary):
    """M1 is homozygous in PAR1 of X. M2 has a variant on each chromosome outside the pseudoautosomal regions."""
    federation.service.register_resource("assemblies/ref38", {"allow_missing_reference": True})
    records = [format_snv(20_000, "1/1 0/0 0/0", "chrX"), format_snv(5_000_000, "0/0 1/1 0/0", "chrX")]
    records += sorted([format_snv(7_000_000, "0/0 1/1 0/0", "chrY"), *y_records], key=lambda line: int(line.split()[1]))
    path = federation.write_vcf("lab", "M1 M2 F1", records, ["##contig=<ID=chrX,length=156040895>"])
    federation.write_table("sheet.tsv", "sample sex", "M1 male", "M2 male", "F1 female")
    options = ["--assembly", "ref38", "--samples=sheet.tsv", "--sex-column=sex", "--min-cohort-size=1"]
    federation.add_dataset(*(write_sources(federation, [path])[2] if is_summary else [path]), *options)


def get_answer(federation, **request):
    document = federation.run_query(assembly="ref38", **request)
    if "error" in document:
        return document["error"]["code"]
    return tuple(document["result"][name] for name in ("verdict", "carrier_count", "allele_count"))


@pytest.mark.parametrize("is_summary", [False, True])
def test_pseudoautosomal_target_is_answered_from_x_if_y_has_no_record_there(federation, is_summary):
    register_sex_chromosomes(federation, [], is_summary)
    for contig in ("chrX", "chrY"):
        assert get_answer(federation, region=contig) == ("present", 2, 3)
        assert get_answer(federation, variant=f"{contig}:20000:A:G") == ("present", 1, 2)
        assert get_answer(federation, variant=f"{contig}:30000:A:G") == ("absent", 0, 0)
        assert get_answer(federation, region=f"{contig}:10001-99999", filter={"min_position": 20_001})[0] == "absent"
    assert federation.get_result(assembly="ref38", variant="chrX:20000:A:G")["allele_number"] == 6


@pytest.mark.parametrize("is_summary", [False, True])
def test_pseudoautosomal_region_is_searched_on_both_chromosomes(federation, is_summary):
    """Y:56900000 is X:155713480, in PAR2."""
    y_records = [format_snv(position, "0/0 0/0 1/1", "chrY") for position in (30_000, 56_900_000)]
    register_sex_chromosomes(federation, y_records, is_summary)
    for contig in ("chrX", "chrY"):
        assert get_answer(federation, region=contig) == ("present", 3, 7)
        assert get_answer(federation, region=f"{contig}:10001-99999") == ("present", 2, 4)
        assert get_answer(federation, region=f"{contig}:40000-99999") == ("absent", 0, 0)
        assert get_answer(federation, variant=f"{contig}:30000:A:G") == "unsupported_target"
    request = {"region": "chrX:155713000-155714000"}
    assert get_answer(federation, **request) == ("present", 1, 2)
    assert get_answer(federation, **request, filter={"min_position": 155_713_100}) == "unsupported_target"
    assert get_answer(federation, variant="chrX:5000000:A:G") == ("present", 1, 1)
