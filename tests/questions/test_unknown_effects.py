"""A gene or a protein change is absent only if nothing that somebody carries could be it."""

import random

import pytest
from support.genes import (
    CODING_PARTS,
    DISTANT_EXON,
    OPTIONAL_EXON,
    Gene,
    register_genes,
    register_records,
    write_sequences,
)
from support.sources import register_source

LOSS = {"consequences": ["lof"]}
OPTIONAL_PARTS = [*CODING_PARTS[:2], OPTIONAL_EXON, CODING_PARTS[2]]
CODONS = {19: "GAT", 20: "GTG", 21: "AAA", 49: "GTC", 50: "TTC", 51: "TGG", 60: "TGG", 90: "CAT", 100: "CAT"}
each_strand = pytest.mark.parametrize("strand", "+-")


def get_verdict(federation, **request):
    document = federation.run_query(**request)
    return document["error"]["code"] if "error" in document else document["result"]["verdict"]


def format_distant_snv(gene, calls="0/1"):
    return gene.format_record(5000, 1, "A" if gene.bases[4999] != "A" else "C", calls)


@pytest.mark.parametrize(("strand", "contig"), [("+", "chr1"), ("-", "chr1"), ("+", "chrM")])
def test_variant_of_unknown_effect_is_related_to_a_protein_target(federation, strand, contig):
    gene = Gene(strand, CODONS, contig)
    register_genes(federation, [gene], gene.format_annotation())
    for edit, expected in [
        ((gene.map_codon(49) + 1, 8, ""), {"Val49fs": "inconclusive", "Val49Leu": "inconclusive", "Asp19fs": "absent"}),
        ((500, 400, "<DEL>"), {"Trp51_His100del": "inconclusive", "Trp60Cys": "absent", "Asp19del": "absent"}),
        ((gene.map_codon(60), 93, "<DUP:TANDEM>"), {"Trp60_His90dup": "inconclusive", "Trp60Cys": "absent"}),
        ((gene.map_codon(19) + 2, 3, "AAA"), {"Val20Lys": "inconclusive", "Val20Arg": "absent"}),
    ]:
        register_records(federation, [gene.format_record(*edit), format_distant_snv(gene)])
        assert {change: get_verdict(federation, target=f"GENE1 p.{change}") for change in expected} == expected


@pytest.mark.parametrize(("strand", "position"), [("+", CODING_PARTS[1][0]), ("-", CODING_PARTS[1][1] + 1)])
def test_symbolic_insertion_before_an_exon_is_related_to_its_feature(federation, strand, position):
    gene = Gene(strand, CODONS)
    register_genes(federation, [gene], gene.format_annotation())
    targets = [{"region": gene.format_region(*CODING_PARTS[1])}, {"gene": "GENE1"}]
    targets += [{"gene": "GENE1", "feature": name} | each for name in ("exon", "cds") for each in ({}, {"padding": 0})]
    filters = [LOSS, {"consequences": ["frameshift_variant"]}]
    for insertion_position, expected in [(position, "inconclusive"), (3000, "absent")]:
        register_records(federation, [gene.format_record(insertion_position, 0, "<INS>"), format_distant_snv(gene)])
        assert {get_verdict(federation, filter=each, **target) for each in filters for target in targets} == {expected}
    # The same base is a splice site, which `padding: 0` leaves out.
    site = CODING_PARTS[1][0] - 1 if strand == "+" else position
    for edit in [(site, 1, "C"), (site, 1, "C", "./.")]:
        register_records(federation, [gene.format_record(*edit), format_distant_snv(gene)])
        document = federation.run_query(gene="GENE1", feature="cds", padding=0, filter=LOSS)
        assert document["result"]["verdict"] == "absent"
        assert set(document["query"]["regions"]) == {gene.format_region(*part) for part in CODING_PARTS}
    register_records(federation, [gene.format_record(site, 1, "C"), format_distant_snv(gene)])
    assert get_verdict(federation, gene="GENE1", feature="cds", filter=LOSS) == "present"


@pytest.mark.parametrize(("strand", "contig"), [("+", "chr1"), ("-", "chr1"), ("+", "chrM")])
def test_long_insertion_that_repeats_the_next_residues_is_found_by_its_name(federation, strand, contig):
    """It is in the first exon, and the first residue that differs is in the second."""
    gene = Gene(strand, CODONS, contig)
    register_genes(federation, [gene], gene.format_annotation())
    codons = [gene.bases[gene.map_codon(number) - 1 :][:3] for number in range(22, 90)]
    # The third base of the random codons is silent.
    inserted = "".join(CODONS.get(number, codon[:2] + "AC"[codon[2] == "A"]) for number, codon in enumerate(codons, 22))
    for end, changes in [("GGGG", ["His90fs"]), ("TAA", ["His90Ter", "His90"])]:
        register_records(federation, [gene.format_record(gene.map_codon(22), 0, inserted + end)])
        for change in changes:
            assert federation.get_result(target=f"GENE1 p.{change}")["carrier_count"] == 1, change
    # An imprecise call there says nothing about the later codon.
    deletion = gene.format_record(gene.map_codon(10), 60, "<DEL>").replace("END=", "CIPOS=-9,9;CIEND=-9,9;END=")
    register_records(federation, [deletion, format_distant_snv(gene)])
    verdicts = [get_verdict(federation, target=f"GENE1 p.{change}") for change in ("His100fs", "His100", "Asp19fs")]
    assert verdicts == ["absent", "absent", "inconclusive"]


@each_strand
@pytest.mark.parametrize("deletion_count", [1, 2])
def test_frameshift_beyond_a_long_deletion_in_cis_is_related(federation, strand, deletion_count):
    gene = Gene(strand, CODONS)
    register_genes(federation, [gene], gene.format_annotation())
    starts = [gene.map_codon(60 + 16 * index) for index in range(deletion_count + 1)]
    for calls, expected in [("0|1", "inconclusive"), ("1|0", "absent")]:
        records = [gene.format_record(start, 39, "", "0|1") for start in starts[:-1]]
        register_records(federation, [*records, gene.format_record(starts[-1], 0, "AA", calls)])
        assert get_verdict(federation, target="GENE1 p.Trp60fs") == expected


@each_strand
def test_variable_repeat_in_earlier_bases_of_the_exon_leaves_a_target_absent(federation, strand):
    """A search of the repeat's composites would exhaust its budget."""
    gene = Gene(strand, dict.fromkeys(range(53, 68), "CAG") | {52: "TTT", 68: "TTT", 73: "CTG", 99: "CGA"})
    register_genes(federation, [gene], gene.format_annotation())
    generator, start = random.Random(1), gene.map_codon(53)
    indels = [(start, max(0, -3 * count), "CAG" * count) for count in range(-8, 12) if count]
    snvs = [(position, 1, "T") for position in generator.sample(range(start + 2, start + 45), 10)]
    people = [[{generator.choice(indels), *generator.sample(snvs, 2)} for _ in range(2)] for _ in range(300)]

    def format_calls(edit):
        return " ".join("/".join(sorted(str(int(edit in edits)) for edits in pair)) for pair in people)

    records = [gene.format_record(*edit, format_calls(edit)) for edit in indels + snvs]
    register_records(federation, records, " ".join(f"P{index}" for index in range(len(people))))
    for change in ("Arg99Ter", "Arg99fs", "Arg99", "Leu73Trp"):
        assert get_verdict(federation, target=f"GENE1 p.{change}") == "absent", change


@each_strand
def test_long_protein_deletion_needs_files_that_can_show_it(federation, strand):
    gene = Gene(strand, CODONS | {75: "TAC"})
    register_genes(federation, [gene], gene.format_annotation())
    register_records(federation, [format_distant_snv(gene)])
    for change in ("Trp60_His90del", "Trp60_His90dup"):
        assert federation.get_result(target=f"GENE1 p.{change}")["verdict_reasons"] == ["no_genotypes"]
    assert get_verdict(federation, target="GENE1 p.Trp60_Tyr75del") == "absent"
    register_records(federation, [gene.format_record(3000, 2000, "<DEL>")], dataset_id="structural")
    assert get_verdict(federation, target="GENE1 p.Trp60_His90del") == "absent"


@each_strand
def test_coding_bases_of_an_unmappable_transcript_are_searched(federation, strand):
    gene = Gene(strand, CODONS)
    lines = gene.format_transcript("NM_2.1", ";partial=true", OPTIONAL_PARTS)
    register_genes(federation, [gene], gene.format_annotation() + lines)
    missense = gene.format_record(gene.map_codon(20), 1, "A")
    for records, expected in [
        ([gene.format_record(OPTIONAL_EXON[0] + 12, 1, "T")], "inconclusive"),
        ([gene.format_record(OPTIONAL_EXON[1] + 1, 1, "A")], "inconclusive"),
        ([format_distant_snv(gene)], "absent"),
    ]:
        register_records(federation, [*records, missense])
        for target in ({"gene": "GENE1"}, {"region": "chr1"}):
            assert get_verdict(federation, **target, filter=LOSS) == expected, records


@each_strand
def test_silent_variant_is_related_only_if_its_frame_is_unknown(federation, strand):
    gene = Gene(strand, CODONS)
    for attributes, expected in [
        (";partial=true", ["inconclusive", "absent"]),
        (";tag=cds_start_NF", ["absent", "absent"]),
        (";partial=true;pseudo=true", ["absent", "absent"]),
    ]:
        lines = gene.format_transcript("NM_2.1", attributes, OPTIONAL_PARTS)
        register_genes(federation, [gene], gene.format_annotation() + lines)
        register_records(federation, [gene.format_record(OPTIONAL_EXON[0] + 14, 1, "A")])
        filters = [LOSS, {"consequences": ["splice_donor"]}]
        assert [get_verdict(federation, gene="GENE1", filter=each) for each in filters] == expected, attributes


@each_strand
def test_making_a_transcript_unmappable_makes_no_miss_absent(federation, strand):
    """The other transcript has an exon of its own, another donor, and so another frame in the last exon."""
    gene, generator = (
        Gene(strand, CODONS | dict.fromkeys(range(101, 150), "CAC") | {148: "CTA", 149: "ACC"}),
        random.Random(4),
    )
    parts = [CODING_PARTS[0], (601, 720), (851, 879), (1001, 1145)]
    positions = [generator.randint(start - 3, end + 3) for start, end in parts for _ in range(6)] + [721, 1143]
    edits = [(position, 1, generator.choice("ACGT".replace(gene.bases[position - 1], ""))) for position in positions]
    records = [
        gene.format_record(*edit, calls=" ".join("0/1" if edit is other else "0/0" for other in edits))
        for edit in edits
    ]
    sheet = federation.write_table("people.tsv", "sample name", *(f"P{index} P{index}" for index in range(len(edits))))
    filters = [{"consequences": [term]} for term in ("lof", "missense", "synonymous", "stop_lost", "splice_region")]
    verdicts = []
    for attributes in ("", ";partial=true"):
        register_genes(
            federation, [gene], gene.format_annotation() + gene.format_transcript("NM_2.1", attributes, parts)
        )
        if not verdicts:
            assert get_verdict(federation, target="NM_2.1:c.1A>G") == "no_coverage"
            records.sort(key=lambda line: int(line.split()[1]))
            path = federation.write_vcf("lab", " ".join(f"P{index}" for index in range(len(edits))), records)
            options = ["--samples", sheet.name, "--queryable-columns", "name", "--min-cohort-size", 1]
            federation.add_dataset(path, *options)
        requests = [
            {"filter": each, "people": {"name": [f"P{index}"]}} for each in filters for index in range(len(edits))
        ]
        verdicts.append([get_verdict(federation, gene="GENE1", **request) for request in requests])
    pairs = set(zip(*verdicts, strict=True))
    assert {("absent", "absent"), ("present", "present"), ("inconclusive", "inconclusive")} <= pairs
    assert pairs <= {(verdict, verdict) for verdict in verdicts[0]} | {("absent", "inconclusive")}


@pytest.mark.parametrize(("strand", "contig"), [("+", "chrM"), ("-", "chr1")])
def test_gene_without_exon_lines_has_consequences(federation, strand, contig):
    gene = Gene(strand, {20: "CAA"}, contig)
    lines = [gene.format_gene(), *(gene.format_line("CDS", part, "Parent=g1", 0) for part in CODING_PARTS)]
    lines += [
        gene.format_line(kind, (20, 90), text) for kind, text in [("gene", "ID=g2;Name=TRNA"), ("exon", "Parent=g2")]
    ]
    register_genes(federation, [gene], lines)
    register_records(federation, [gene.format_record(gene.map_codon(20), 1, "T")])
    for target in ({"region": contig}, {"gene": "GENE1"}):
        assert get_verdict(federation, **target, filter=LOSS) == "present"


def test_contig_with_only_another_transcript_is_searched(federation):
    first, second = Gene(), Gene(contig="chr2")
    lines = first.format_annotation() + first.format_transcript("NM_2.1", parts=OPTIONAL_PARTS)
    lines += [second.format_gene("GENE2", "g2"), *second.format_transcript("NM_3.1", gene_id="g2")]
    register_genes(federation, [first, second], lines)
    regions = [first.format_region(*OPTIONAL_EXON), second.format_region(*CODING_PARTS[0])]
    for calls, expected in [("0/1", "inconclusive"), ("0/0", "absent")]:
        stop = first.format_record(OPTIONAL_EXON[0] + 12, 1, "T", calls)
        register_records(federation, [stop, format_distant_snv(second)])
        assert get_verdict(federation, regions=regions, filter=LOSS) == expected
    assert get_verdict(federation, regions=regions[:1], filter=LOSS) == "unsupported_target"


@each_strand
def test_selenocysteine_has_consequences(federation, strand):
    gene = Gene(strand, {50: "TGA"})
    register_genes(federation, [gene], [gene.format_gene(), *gene.format_transcript(attributes=";tag=seleno")])
    edits = [(gene.map_codon(50), 1, "G", "0/1 0/0"), (gene.map_codon(50) + 1, 1, "A", "0/0 0/1")]
    register_records(federation, [gene.format_record(*edit) for edit in edits], "P1 P2")
    assert federation.get_result(gene="GENE1", filter=LOSS)["carrier_count"] == 1
    assert [get_verdict(federation, target=f"GENE1 {text}") for text in ("U50G", "W50*")] == [
        "present",
        "protein_mismatch",
    ]


@each_strand
def test_transcript_without_a_known_start_has_no_start_codon(federation, strand):
    gene = Gene(strand, {1: "TAC"})
    register_genes(federation, [gene], [gene.format_gene(), *gene.format_transcript(utr_length=0)])
    register_records(federation, [gene.format_record(gene.map_codon(1) + 2, 1, "A")])
    [row] = federation.get_result(kind="records", region="chr1", include_consequences=True)["records"]
    assert (row["gene"], row["consequence"]) == ("GENE1", None)
    assert get_verdict(federation, region="chr1", filter=LOSS) == "inconclusive"


@pytest.mark.parametrize("second_fields", [{"offset": 9000}, {"contig": "chr2"}])
def test_second_gene_with_the_symbol_counts_only_for_the_symbol(federation, second_fields):
    first, second = Gene(codons=CODONS), Gene(codons=CODONS, seed=2, **second_fields)
    lines = [second.format_gene(gene_id="g2"), *second.format_transcript("NM_2.1", gene_id="g2")]
    register_genes(federation, [first, second], first.format_annotation() + lines)
    register_records(federation, [format_distant_snv(first), second.format_record(second.map_codon(60) + 2, 1, "A")])
    assert get_verdict(federation, target="NM_1.1:p.Trp60Ter") == "inconclusive"
    assert get_verdict(federation, gene="GENE1", transcript="NM_1.1", filter=LOSS) == "inconclusive"
    document = federation.run_query(kind="records", gene="GENE1", filter=LOSS)
    assert [row["transcript"] for row in document["result"]["records"]] == ["NM_2.1"]
    assert "transcript" not in document["query"]


@each_strand
def test_variant_in_a_gene_is_not_intergenic(federation, strand):
    gene = Gene(strand)
    lines = gene.format_transcript("NM_2.1", ";tag=cds_end_NF", [CODING_PARTS[0], DISTANT_EXON])
    register_genes(federation, [gene], gene.format_annotation() + lines)
    edits = [(DISTANT_EXON[0] + 12, 1, "T"), (8090, 1, "TT"), (8500, 1, "TT")]
    register_records(federation, [gene.format_record(*edit) for edit in edits])

    def list_rows(**request):
        rows = federation.get_result(kind="records", include_consequences=True, **request)["records"]
        return [(row["gene"], row["transcript"], row["consequence"]) for row in rows][:: 1 if strand == "+" else -1]

    expected = [("GENE1", "NM_2.1", "stop_gained"), ("GENE1", None, None), (None, None, "intergenic_variant")]
    assert list_rows(region="chr1") == expected
    assert list_rows(gene="GENE1") == expected[:2]
    assert list_rows(region="chr1", filter={"consequences": ["intergenic"]}) == expected[2:]


def test_mitochondrial_transcript_can_have_the_name_of_its_gene(federation):
    gene = Gene(codons=CODONS, contig="chrM")
    lines = [gene.format_gene("COX1", attributes=";gene_synonym=COI,MTCO1"), *gene.format_transcript("COX1")]
    register_genes(federation, [gene], lines)
    register_records(federation, [gene.format_record(gene.map_codon(19), 1, "A", "1")])
    for name in ("COX1", "MT-CO1", "MT-COX1"):
        assert get_verdict(federation, target=f"{name} D19N") == "present", name
        assert get_verdict(federation, gene=name, transcript="COX1", filter=LOSS) == "absent", name


def test_record_with_exchanged_alleles_has_no_consequence(federation):
    gene = Gene(codons=CODONS)
    register_genes(federation, [gene], gene.format_annotation())
    records = [gene.format_record(position, 1, gene.bases[position - 1] + "T") for position in range(2000, 7000, 20)]
    register_records(federation, [*records, f"chr1 {gene.map_codon(60) + 2} . A G . PASS . GT 0/1"])
    request = {"kind": "records", "gene": "GENE1", "feature": "cds", "include_consequences": True}
    [row] = federation.get_result(**request)["records"]
    assert (row["gene"], row["consequence"], row["hgvs_p"]) == ("GENE1", None, None)


@each_strand
def test_pseudoautosomal_gene_that_is_annotated_only_on_y_counts_in_a_region(federation, strand):
    """PAR1 starts at 10,001 on Y and at 60,001 on X of GRCh37."""
    codons = {30: "CAA"}
    x_gene, y_gene = Gene(strand, codons, "chrX", offset=70_000), Gene(strand, codons, "chrY", offset=20_000)
    other_gene = Gene(contig="chrX", seed=2, offset=100_000)
    sequence = f"{'N' * 70_000}{x_gene.orient_bases(x_gene.bases)}".ljust(100_000, "N") + other_gene.bases
    lines = [other_gene.format_gene("GENE2", "g2"), *other_gene.format_transcript("NM_2.1", gene_id="g2")]
    body = {
        "reference_url": write_sequences(federation, "GRCh37.fa", {"chrX": sequence, "chrY": "N" * 60_000}),
        "annotation_url": federation.write_table("genes.gff3", *lines, *y_gene.format_annotation()).as_uri(),
    }
    federation.service.register_resource("assemblies/GRCh37", body)
    path = federation.write_vcf("lab", "P1", [x_gene.format_record(x_gene.map_codon(30), 1, "T")])
    federation.add_dataset(path, "--assembly", "GRCh37")
    for region in ("chrX", y_gene.format_region()):
        rows = federation.get_result(kind="records", assembly="GRCh37", region=region, filter=LOSS)["records"]
        assert [(row["gene"], row["hgvs_p"]) for row in rows] == [("GENE1", "p.Gln30Ter")]


def register_each_source(federation, records):
    records = sorted(records, key=lambda line: (line.split()[0], int(line.split()[1])))
    name = federation.write_vcf("lab", "P1", records)
    federation.write_table("files.tsv", name)
    for arguments in ([name], ["--manifest", "files.tsv", "--output", "summary"]):
        federation.run_command("summarize", *arguments, "--reference", "GRCh38.fa")
    for source in ([name], [name, "--summaries"], ["--summary", "summary"]):
        assert register_source(federation, source).returncode == 0
        yield source


@each_strand
def test_translocation_in_an_intron_is_related_to_a_loss_of_function(federation, strand):
    gene = Gene(strand, CODONS)
    parts = [*CODING_PARTS[:2], (4001, 4150)]
    gene.bases = gene.bases[:3998] + gene.bases[998:1150] + gene.bases[4150:]
    lines = [gene.format_gene(), *gene.format_transcript(attributes=";tag=MANE_Select", parts=parts)]
    register_genes(federation, [gene, Gene(contig="chr2")], lines)
    utr, first, near, far, flank = (gene.orient_span(base, base)[0] for base in (170, 1500, 1700, 3500, 6000))

    def format_breakend(position, alternate, info=".", contig="chr1", calls="0/1"):
        return f"{contig} {position} . N {alternate} . PASS {info} GT {calls}"

    def format_deletion(*positions):
        start, end = sorted(positions)
        return [format_breakend(start, f"N[chr1:{end}["), format_breakend(end, f"]chr1:{start}]N")]

    mate = format_breakend(near, f"]chr1:{first}]N", contig="chr2")
    for records, expected in [
        ([format_breakend(first, f"N[chr2:{near}["), mate], "inconclusive"),
        ([mate], "inconclusive"),
        ([format_breakend(near, "<BND>", f"CHR2=chr1;POS2={first}", "chr2")], "inconclusive"),
        ([format_breakend(first, "N.")], "inconclusive"),
        ([format_breakend(first, "<CTX>", f"SVTYPE=CTX;END={first + 1};CHR2=chr2;END2=500")], "inconclusive"),
        ([format_breakend(first, "N[chr2:500[", calls="./.")], "inconclusive"),
        ([format_breakend(first, "<CPX>", f"SVTYPE=CPX;END={first + 100}")], "absent"),
        ([format_breakend(utr, "N[chr2:500[")], "inconclusive"),
        ([format_breakend(flank, "N[chr2:500[")], "absent"),
        ([format_breakend(first, "N[chr2:500[", calls="0/0")], "absent"),
        (format_deletion(first, near), "absent"),
        (format_deletion(first, far), "absent"),
        (format_deletion(first, far)[:1], "absent"),
    ]:
        for source in register_each_source(federation, [*records, format_distant_snv(gene)]):
            for kind in ("exists", "count", "records"):
                assert get_verdict(federation, kind=kind, gene="GENE1", filter=LOSS) == expected, (records, source)
        assert get_verdict(federation, gene="GENE1", filter={"consequences": ["stop_gained"]}) == "absent"


@each_strand
def test_translocation_meets_the_other_conditions_of_a_loss_of_function(federation, strand):
    gene = Gene(strand, CODONS)
    register_genes(federation, [gene, Gene(contig="chr2")], gene.format_annotation())
    names = " ".join(f"P{index}" for index in range(10))
    federation.write_table("people.tsv", "sample name", *(f"{name} {name}" for name in names.split()))
    options = ["--samples", "people.tsv", "--queryable-columns", "name", "--min-cohort-size", 1, "--replace"]
    for base in (170, 500):
        position = gene.orient_span(base, base)[0]
        breakend = f"chr1 {position} . N N[chr2:500[ . PASS . GT {'0/1 ' * 3}{' '.join(['0/0'] * 7)}"
        records = sorted(
            [breakend, format_distant_snv(gene, "0/1" + " 0/0" * 9)], key=lambda line: int(line.split()[1])
        )
        federation.add_dataset(federation.write_vcf("lab", names, records), *options)
        for request, expected in [
            ({"filter": LOSS | {"max_carrier_frequency": 0.3}}, "inconclusive"),
            ({"filter": LOSS | {"max_carrier_frequency": 0.2}}, "absent"),
            ({"filter": LOSS | {"variant_types": ["SNV"]}}, "absent"),
            ({"filter": LOSS, "people": {"name": ["P2"]}}, "inconclusive"),
            ({"filter": LOSS, "people": {"name": ["P3"]}}, "absent"),
            ({"filter": LOSS, "min_dosage": 2}, "inconclusive"),
            ({"filter": LOSS, "feature": "cds"}, "inconclusive"),
            ({"filter": LOSS | {"max_carrier_frequency": 0.2}, "feature": "exon"}, "absent"),
            ({"filter": LOSS, "region": gene.format_region(150, 550), "gene": None}, "inconclusive"),
            ({"filter": LOSS, "region": gene.format_region(550, 2000), "gene": None}, "absent"),
        ]:
            assert get_verdict(federation, **{"gene": "GENE1"} | request) == expected, (base, request)


def test_caller_of_insertions_is_no_witness_for_a_deleted_transcript(federation):
    gene = Gene()
    register_genes(federation, [gene], gene.format_annotation())
    filters = [{"consequences": [term]} for term in ("transcript_ablation", "feature_truncation")]
    path = federation.write_vcf("lab", "P1", [gene.format_record(3000, 0, "<INS>")])
    for variant_types, expected in [("INS", "inconclusive"), ("INS,DEL", "absent")]:
        federation.add_dataset(path, "--variant-types", variant_types)
        assert {get_verdict(federation, gene="GENE1", filter=each) for each in filters} == {expected}


@each_strand
def test_splice_terms_pad_a_feature_by_their_own_bases(federation, strand):
    gene = Gene(strand, CODONS)
    register_genes(federation, [gene], gene.format_annotation())
    donor, acceptor = CODING_PARTS[0][1], CODING_PARTS[1][0]
    for term, position, padding in [
        ("splice_donor_variant", donor + 2, 2),
        ("splice_donor_5th_base_variant", donor + 5, 5),
        ("splice_donor_region_variant", donor + 6, 6),
        ("splice_region_variant", donor + 8, 8),
        ("splice_region_variant", acceptor - 8, 8),
        ("splice_polypyrimidine_tract_variant", acceptor - 17, 17),
    ]:
        register_records(federation, [gene.format_record(position, 1, "AC"[gene.bases[position - 1] == "A"])])
        for feature, terms in [("exon", [term]), ("cds", ["lof", term])]:
            document = federation.run_query(gene="GENE1", feature=feature, filter={"consequences": terms})
            assert (document["result"]["verdict"], document["query"]["padding"]) == ("present", padding), terms


@each_strand
def test_incomplete_last_codon_is_related_to_a_stop_only_if_it_can_become_one(federation, strand):
    """The second transcript ends after the first two bases of codon 60."""
    gene = Gene(strand, CODONS | {60: "CAC"})
    parts = [CODING_PARTS[0], (CODING_PARTS[1][0], gene.map_codon(60) + 1)]
    lines = gene.format_transcript("NM_2.1", ";tag=cds_end_NF", parts, utr_length=0)
    register_genes(federation, [gene], gene.format_annotation() + lines)
    for offset, base, expected in [(0, "T", "inconclusive"), (0, "G", "absent"), (1, "G", "absent")]:
        register_records(federation, [gene.format_record(gene.map_codon(60) + offset, 1, base)])
        assert get_verdict(federation, gene="GENE1", filter=LOSS) == expected, (offset, base)


@each_strand
def test_run_of_over_eight_records_is_related_to_its_protein_change(federation, strand):
    """No single short change turns a codon near the run into a stop."""
    gene = Gene(strand, dict.fromkeys(range(52, 75), "CCC") | {100: "CAT"})
    register_genes(federation, [gene], gene.format_annotation())
    targets = [{"target": "GENE1 p.Pro60_Pro62delinsLysPheLys"}, {"target": "GENE1 p.Pro60Lys"}]
    stop_target = {"gene": "GENE1", "filter": {"consequences": ["stop_gained"]}}
    for bases, related_targets in [("AAATTTAAA", targets), ("AAATTTTAA", [stop_target])]:
        edits = [(gene.map_codon(60) + offset, 1, base) for offset, base in enumerate(bases)]
        register_records(federation, [gene.format_record(*edit) for edit in edits])
        assert {get_verdict(federation, **target) for target in related_targets} == {"inconclusive"}, bases
        assert get_verdict(federation, target="GENE1 p.His100Lys") == "absent"


@each_strand
@pytest.mark.parametrize(("operation", "other_operation"), [("del", "dup"), ("dup", "del")])
def test_call_with_intronic_breakpoints_is_related_to_its_exon(federation, strand, operation, other_operation):
    gene = Gene(strand, CODONS)
    register_genes(federation, [gene], gene.format_annotation())
    expected_verdicts = {
        f"c.151_300{operation}": "inconclusive",
        f"c.151_300{other_operation}": "absent",
        f"c.152_300{operation}": "absent",
        f"c.151-1_300+1{operation}": "absent",
        f"c.301_450{operation}": "absent",
    }
    records = [gene.format_record(400, 550, f"<{operation.upper()}>"), gene.format_record(6000, 900, "<INV>")]
    for source in register_each_source(federation, [*records, format_distant_snv(gene)]):
        verdicts = {change: get_verdict(federation, variant=f"GENE1 {change}") for change in expected_verdicts}
        assert verdicts == expected_verdicts, source
        entries = federation.get_result(kind="exists", variants=[f"GENE1 {change}" for change in expected_verdicts])
        assert [entry["verdict"] for entry in entries["variants"]] == list(expected_verdicts.values()), source
    register_records(federation, [gene.format_record(601, 150, "")], "P2", "exact")
    assert get_verdict(federation, variant="GENE1 c.151_300del") == "present"
