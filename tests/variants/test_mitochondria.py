"""A reference with UCSC hg19's chrM, whose positions are not those of the rCRS."""

import pytest
from support.beacon import query_variants
from support.federation import format_snv, start_federation
from support.genes import Gene, register_genes, register_records
from support.sample_data import write_dataset, write_reference


@pytest.mark.parametrize(("base_count", "expected"), [(16_569, "present"), (16_571, "unknown_contig")])
def test_rsid_and_gene_need_the_cambridge_sequence(service, tmp_path, base_count, expected):
    (tmp_path / "identifiers.vcf").write_text("MT 3243 rs11 A G . . .\n".replace(" ", "\t"))
    (tmp_path / "genes.gff3").write_text("MT . gene 3230 3304 . + . ID=g1;Name=TRNL1\n".replace(" ", "\t"))
    name = f"mitochondria-{base_count}"
    write_dataset(service.directory / f"{name}.vcf", [(3243, "A", "G", ".", "1 0")], "chrM", base_count)
    assembly = {
        "reference_url": write_reference(tmp_path / "reference.fa", "chrM", "A" * base_count),
        "identifiers_url": (tmp_path / "identifiers.vcf").as_uri(),
        "annotation_url": (tmp_path / "genes.gff3").as_uri(),
    }
    dataset = {"site": "a", "assembly": name, "files": [{"path": f"{name}.vcf.gz"}], "whole_genome": True}
    with service.register_temporarily({f"assemblies/{name}": assembly, f"datasets/{name}": dataset}):
        for target in ("rs11", "TRNL1"):
            document = service.run_query(kind="exists", assembly=name, target=target)
            outcome = document["error"]["code"] if "error" in document else document["result"]["verdict"]
            assert outcome == expected, document


@pytest.mark.parametrize(("base_count", "expected"), [(16_569, "unknown_contig"), (16_571, "present")])
def test_position_on_hg19_needs_its_sequence(tmp_path, base_count, expected):
    with start_federation(tmp_path) as federation:
        lines = ["##contig=<ID=chrM,length=16571>", "chrM 3244 rs11 A G . . ."]
        assembly = {
            "reference_url": write_reference(tmp_path / "reference.fa", "chrM", "A" * base_count),
            "identifiers_url": federation.write_table("identifiers.vcf", *lines).as_uri(),
        }
        federation.service.register_resource("assemblies/GRCh37", assembly)
        path = federation.write_vcf("P1", "P1", [format_snv(3244, "1", "chrM")])
        federation.add_dataset(path, "--assembly", "GRCh37")

        def get_outcome(target):
            document = federation.run_query(assembly="GRCh37", target=target)
            return document["error"]["code"] if "error" in document else document["result"]["verdict"]

        for target in ("chrM:3244:A:G (hg19)", "hg19 chrM:3244-3244", "rs11"):
            assert get_outcome(target) == expected, target
        for target in ("chrM:3244:A:G", "chrM:3244:A:G (GRCh37/hg19)", "chrM (hg19)"):
            assert get_outcome(target) == "present", target


@pytest.mark.parametrize("has_reference", [False, True])
def test_target_and_bed_file_on_hg19_are_not_read_as_the_cambridge_sequence(tmp_path, has_reference):
    with start_federation(tmp_path) as federation:
        reference = {"reference_url": write_reference(tmp_path / "reference.fa", "MT", "A" * 16_569)}
        assembly = reference if has_reference else {"allow_missing_reference": True}
        federation.service.register_resource("assemblies/GRCh37", assembly)
        path = federation.write_vcf("P1", "P1", [format_snv(3243, "1", "MT")], ["##contig=<ID=MT,length=16569>"])
        federation.add_dataset(path, "--assembly", "GRCh37")
        document = federation.run_query(assembly="GRCh37", target="chrM:3244:A:G (hg19)")
        assert document["error"]["code"] == "unknown_contig", document
        for line, expected in [
            ("chrM 3243 3244", "hg19's chrM"),
            ("MT 3242 3243", '"present"'),
            ("chrM 0 16571", '"present"'),
        ]:
            path = federation.write_table("regions.bed", "track db=hg19", line)
            options = ["--assembly", "GRCh37", "--regions-file", path, "--format", "json"]
            process = federation.run_command("query", "count", *options, check=False)
            assert expected in process.stdout + process.stderr, line


def test_genomic_change_can_name_its_gene(federation):
    gene = Gene(codons={20: "GTG"}, contig="chrM")
    register_genes(
        federation, [gene], [*gene.format_annotation(), gene.format_line("gene", (20, 90), "ID=g2;Name=TRNF")]
    )
    register_records(federation, [gene.format_record(gene.map_codon(20), 1, "A", "1")])
    change = f"{gene.map_codon(20)}G>A"
    expected = {
        f"NC_012920.1(MT-GENE1):m.{change}": "present",
        f"GENE1 m.{change}": "present",
        f"chrM(GENE1):g.{change}": "present",
        f"MT-TRNF m.{change}": "ambiguous_variant",
        f"GENE2 m.{change}": "unknown_gene",
        f"m.{change} ALSO=GENE1 m.201A>C": "ambiguous_variant",
    }
    entries = federation.get_result(variants=list(expected))["variants"]
    assert [entry.get("verdict") or entry["error"]["code"] for entry in entries] == list(expected.values())


@pytest.mark.parametrize(
    ("base_count", "expected"),
    [
        (16_569, {"hg19 chrM": False, "hg19 M": False, "hg19 MT": True, "GRCh37 chrM": True, "b37 MT": True}),
        (16_571, {"hg19 chrM": True, "hg19 M": True, "GRCh37 chrM": True, "b37 MT": False}),
    ],
)
def test_alias_of_the_assembly_states_its_mitochondrial_sequence(federation, base_count, expected):
    reference_url = write_reference(federation.directory / "reference.fa", "chrM", "A" * base_count)
    federation.service.register_resource("assemblies/GRCh37", {"reference_url": reference_url})
    federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(3244, "1", "chrM")]), "--assembly", "GRCh37")
    for text, is_answered in expected.items():
        assembly, contig = text.split()
        for target in (f"{contig}:3244:A:G", f"{contig}:3200-3300"):
            document = federation.run_query(assembly=assembly, target=target)
            outcome = document["error"]["code"] if "error" in document else document["result"]["verdict"]
            assert outcome == ("present" if is_answered else "unknown_contig"), (text, document)
        parameters = {"assemblyId": assembly, "referenceName": contig, "start": 3243}
        document = query_variants(federation.service, **parameters, referenceBases="A", alternateBases="G")
        assert ("error" not in document) == is_answered, (text, document)
