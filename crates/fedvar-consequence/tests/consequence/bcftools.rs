//! Agreement with `bcftools csq --local-csq`. journal/consequences.md explains each kind of difference.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs;
use std::process::Command;

use fedvar_consequence::Consequence::{self, *};
use fedvar_consequence::{ConsequenceSet, Effect, TranscriptModel};
use fedvar_genome::ambiguity::compute_certain_interval;
use fedvar_genome::interval::Interval;
use fedvar_genome::strand::reverse_complement;
use fedvar_genome::target::{VariantSpelling, parse_spelling};
use fedvar_genome::variant::Variant;
use regex::Regex;

use crate::comparison::translate_naively;
use crate::random_genome::RandomGenome;

const VARIANT_COUNT: usize = 100_000;
const RESIDUE_NAMES: &str = "AlaArgAsnAspCysGlnGluGlyHisIleLeuLysMetPheProSerThrTrpTyrValTer";

fn format_annotation(models: &[TranscriptModel]) -> String {
    let mut text = String::new();
    for (index, transcript) in models.iter().map(TranscriptModel::get_transcript).enumerate() {
        let (strand, coding) = (if transcript.is_reverse { '-' } else { '+' }, transcript.coding_span.unwrap());
        let mut write_line = |kind: &str, start: u64, end: u64, phase: &str, attributes: &str| {
            writeln!(text, "chr1\t.\t{kind}\t{start}\t{end}\t.\t{strand}\t{phase}\t{attributes}").unwrap()
        };
        let (span, parent) = (transcript.get_span(), format!("Parent=transcript:T{index}"));
        write_line(
            "gene",
            span.start,
            span.end,
            ".",
            &format!("ID=gene:G{index};biotype=protein_coding;Name=G{index}"),
        );
        let attributes = format!("ID=transcript:T{index};Parent=gene:G{index};biotype=protein_coding");
        write_line("mRNA", span.start, span.end, ".", &attributes);
        let utr_kinds = if transcript.is_reverse { ["three", "five"] } else { ["five", "three"] };
        for exon in &transcript.exons {
            write_line("exon", exon.start, exon.end, ".", &parent);
            if exon.start < coding.start {
                write_line(
                    &format!("{}_prime_UTR", utr_kinds[0]),
                    exon.start,
                    exon.end.min(coding.start - 1),
                    ".",
                    &parent,
                );
            }
            if let Some(part) = exon.intersect(coding) {
                let first_index = transcript.find_index(if transcript.is_reverse { part.end } else { part.start });
                let offset = first_index.unwrap() - transcript.find_coding_indexes().unwrap().start;
                write_line("CDS", part.start, part.end, &((3 - offset % 3) % 3).to_string(), &parent);
            }
            if exon.end > coding.end {
                write_line(
                    &format!("{}_prime_UTR", utr_kinds[1]),
                    exon.start.max(coding.end + 1),
                    exon.end,
                    ".",
                    &parent,
                );
            }
        }
    }
    text
}

/// Returns INFO/BCSQ of each variant.
fn run_bcftools(genome: &RandomGenome, variants: &[(Variant, usize)]) -> Vec<String> {
    let directory = tempfile::tempdir().unwrap();
    let mut records =
        "##fileformat=VCFv4.2\n##contig=<ID=chr1>\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\n".to_owned();
    for (Variant { position, reference, alternate, .. }, _) in variants {
        writeln!(records, "chr1\t{position}\t.\t{reference}\t{alternate}\t.\t.\t.").unwrap();
    }
    fs::write(directory.path().join("input.vcf"), records).unwrap();
    fs::write(directory.path().join("genes.gff3"), format_annotation(&genome.models)).unwrap();
    fs::write(directory.path().join("reference.fa"), [b">chr1\n", &genome.sequence[..], b"\n"].concat()).unwrap();
    let arguments = ["csq", "--local-csq", "-f", "reference.fa", "-g", "genes.gff3", "input.vcf"];
    let output = Command::new("bcftools").args(arguments).current_dir(&directory).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let lines = std::str::from_utf8(&output.stdout).unwrap().lines().filter(|line| !line.starts_with('#'));
    lines.map(|line| line.split_once("BCSQ=").map_or("", |parts| parts.1).to_owned()).collect()
}

/// Returns the most severe of bcftools' terms.
fn find_most_severe(annotation: &str) -> Consequence {
    let names = annotation.split(',').flat_map(|item| item.split('|').next().unwrap().split('&'));
    let parse_name = |name: &str| match name {
        "" => Intergenic,
        "inframe_altering" => ProteinAltering,
        "splice_region" => SpliceRegion,
        _ => fedvar_consequence::parse_consequences(name).unwrap().iter().next().unwrap(),
    };
    names.map(parse_name).min().unwrap()
}

/// Replaces the terms that bcftools lacks.
fn convert_terms(terms: ConsequenceSet) -> ConsequenceSet {
    let convert_term = |term| match term {
        SpliceDonorFifthBase | SpliceDonorRegion => SpliceRegion,
        SplicePolypyrimidineTract => Intron,
        Upstream | Downstream => Intergenic,
        ProteinAltering => InframeInsertion,
        _ => term,
    };
    terms.iter().map(convert_term).collect()
}

fn cut_after_stop(protein: String) -> String {
    protein.split_inclusive('*').next().unwrap_or_default().to_owned()
}

/// Returns the protein that a change of bcftools, such as `4KK>4R`, gives. It ends with the old coding sequence.
fn apply_bcftools_change(protein: &str, annotation: &str) -> Option<String> {
    let change = annotation.split(',').find_map(|item| item.split('|').nth(5))?;
    // It does not translate a codon that continues beyond an exon.
    let change = Some(change).filter(|change| !change.contains('?'))?;
    let (old, new) = change.split_once('>').unwrap_or((change, change));
    let [old_residues, new_residues] =
        [old, new].map(|side| side.trim_start_matches(|digit: char| digit.is_ascii_digit()));
    let start = old[..old.len() - old_residues.len()].parse::<usize>().unwrap() - 1;
    let suffix = protein.get(start + old_residues.len()..).unwrap_or_default();
    Some(cut_after_stop([&protein[..start], new_residues, suffix].concat()))
}

/// Returns the protein that an HGVS `change` gives, with `?` for each residue that it does not state.
fn apply_hgvs_change(protein: &str, change: &str, pattern: &Regex) -> String {
    let groups = pattern.captures(change).unwrap_or_else(|| panic!("{change}"));
    let get_text = |index| groups.get(index).map_or("", |group| group.as_str());
    let parse_residues = |index| -> String {
        let find_letter = |name: &[u8]| RESIDUE_NAMES.as_bytes().chunks(3).position(|other| other == name).unwrap();
        get_text(index)
            .as_bytes()
            .chunks(3)
            .map(|name| char::from(b"ARNDCQEGHILKMFPSTWYV*"[find_letter(name)]))
            .collect()
    };
    let start = groups[2].parse::<usize>().unwrap() - 1;
    let end = get_text(4).parse().unwrap_or(start + 1);
    assert!(
        protein[start..].starts_with(&parse_residues(1)) && protein[..end].ends_with(&parse_residues(3)),
        "{change}"
    );
    let (prefix, old, suffix, new) = (&protein[..start], &protein[start..end], &protein[end..], parse_residues(6));
    let tail = match (get_text(7), get_text(8).parse::<usize>()) {
        ("", _) => suffix.to_owned(),
        (kind, Ok(number)) => "?".repeat(number - if kind == "fs" { 2 } else { 1 }) + "*",
        _ => "?".repeat(2000),
    };
    cut_after_stop(match get_text(5) {
        "=" => protein.to_owned(),
        "dup" => [prefix, old, old, suffix].concat(),
        "ins" => [prefix, &old[..1], &new, &old[1..], suffix].concat(),
        _ => [prefix, &new, &tail].concat(),
    })
}

/// Returns the protein of the edited transcript, if `variant` is inside an exon and after the start codon.
fn translate_variant(genome: &RandomGenome, model: &TranscriptModel, variant: &Variant) -> Option<String> {
    let (transcript, mut bases) = (model.get_transcript(), String::new());
    let read_bases = |start: u64, end: u64| std::str::from_utf8(&genome.sequence[start as usize - 1..end as usize]);
    let first_index = transcript.find_coding_indexes()?.start;
    let indexes = [variant.position, variant.end].map(|position| transcript.find_index(position));
    indexes.iter().all(|index| *index >= Some(first_index + 3)).then_some(())?;
    for exon in &transcript.exons {
        bases += &match exon.contains(variant.span()) {
            true => {
                let parts = [read_bases(exon.start, variant.position - 1), read_bases(variant.end + 1, exon.end)];
                parts.map(Result::unwrap).join(&variant.alternate)
            }
            false => read_bases(exon.start, exon.end).unwrap().into(),
        };
    }
    let bases = if transcript.is_reverse { reverse_complement(&bases) } else { bases };
    String::from_utf8(translate_naively(&bases[first_index as usize..])).ok()
}

/// Returns whether `described` is `protein`, which lacks its end if it has no stop.
fn describes_protein(described: &str, protein: &str) -> bool {
    let is_equal = |(left, right): (u8, u8)| left == right || left == b'?' && right != b'*';
    (described.len() == protein.len() || !protein.ends_with('*') && described.len() > protein.len())
        && described.bytes().zip(protein.bytes()).all(is_equal)
}

/// Returns why the most severe term of `effect` is not bcftools' `expected`. `site` holds each placement of `variant`.
fn explain_difference(
    model: &TranscriptModel,
    (variant, site): (&Variant, Interval),
    effect: &Effect<'_>,
    expected: Consequence,
) -> Option<&'static str> {
    let (transcript, terms) = (model.get_transcript(), convert_terms(effect.terms));
    let coding = transcript.find_coding_indexes().unwrap();
    let is_near_index = |indexes: Interval| {
        (site.start..=site.end)
            .filter_map(|position| transcript.find_index(position))
            .any(|index| indexes.contains(Interval::new(index, index)))
    };
    let measure_edge_distance = |position: u64| {
        transcript.exons.iter().flat_map(|exon| [exon.start, exon.end]).map(|edge| edge.abs_diff(position)).min()
    };
    let edge_distance = (site.start..=site.end).filter_map(measure_edge_distance).min().unwrap();
    let (is_insertion, is_deletion) = (variant.alternate.len() > 1, variant.reference.len() > 1);
    let is_at_start = is_near_index(Interval::new(coding.start, coding.start + 2));
    let kinds = [
        (
            "a frameshift whose changed codon is a stop",
            terms.is_superset(StopGained | Frameshift) && expected == Frameshift,
        ),
        ("an SNV of a start codon with an intron", !is_insertion && !is_deletion && is_at_start && edge_distance < 2),
        ("an indel at the start codon", (is_insertion || is_deletion) && is_at_start),
        (
            "an indel at the stop codon",
            (is_insertion || is_deletion) && is_near_index(Interval::new(coding.end - 2, coding.end)),
        ),
        (
            "a milder placement",
            (is_insertion || is_deletion) && convert_terms(effect.possible_terms).contains(expected),
        ),
        (
            "an insertion beside an exon",
            is_insertion && edge_distance == 0 && matches!(expected, SpliceAcceptor | SpliceDonor),
        ),
        ("an insertion beside a splice region", is_insertion && edge_distance == 2 && expected == SpliceRegion),
        (
            "a deletion at the edge of a UTR exon",
            is_deletion
                && edge_distance <= 2
                && terms.contains(expected)
                && matches!(expected, FivePrimeUtr | ThreePrimeUtr),
        ),
    ];
    kinds.into_iter().find(|kind| kind.1).map(|kind| kind.0)
}

#[test]
fn consequences_and_protein_changes_agree_with_bcftools() {
    let mut genome = RandomGenome::new(1, 100);
    let variants = genome.draw_variants(VARIANT_COUNT);
    let annotations = run_bcftools(&genome, &variants);
    assert_eq!(annotations.len(), VARIANT_COUNT);
    let pattern = r"^p\.([A-Z][a-z]{2})([0-9]+)(?:_([A-Z][a-z]{2})([0-9]+))?(=|dup|ins|delins|del|)((?:[A-Z][a-z]{2})*)(?:(fs|ext)Ter([0-9]+|\?))?$";
    let (pattern, mut counts) = (Regex::new(pattern).unwrap(), BTreeMap::<_, usize>::new());
    for ((variant, gene_index), annotation) in variants.iter().zip(&annotations) {
        let model = &genome.models[*gene_index];
        let effect = model.predict_effect(variant, Default::default(), &genome.sequence);
        let change = effect.format_protein_change().filter(|change| change != "p.Met1?");
        let describe = || format!("{:?} {change:?} {:?} {annotation}", effect.format_transcript_change(), effect.terms);
        let expected = find_most_severe(annotation);
        let kind = match convert_terms(effect.terms).iter().next() == Some(expected) {
            true => Some("the same term"),
            false => {
                let site = compute_certain_interval(variant, Some(&genome.sequence));
                explain_difference(model, (variant, site), &effect, expected)
            }
        };
        *counts.entry(kind.unwrap_or_else(|| panic!("{}", describe()))).or_default() += 1;

        let protein = std::str::from_utf8(model.get_protein().unwrap()).unwrap();
        let Some(described) = change.as_ref().map(|change| apply_hgvs_change(protein, change, &pattern)) else {
            continue;
        };
        let translated = translate_variant(&genome, model, variant);
        assert!(translated.is_none_or(|protein| describes_protein(&described, &protein)), "{}", describe());
        if let Some(expected_protein) = apply_bcftools_change(protein, annotation) {
            let is_equal = describes_protein(&described, &expected_protein);
            assert!(is_equal || effect.terms.contains(StopRetained), "{}", describe());
            *counts.entry(if is_equal { "the same protein" } else { "a stop that the UTR restores" }).or_default() += 1;
        }
    }
    println!("{counts:#?}");
    assert!(counts["the same term"] > VARIANT_COUNT * 97 / 100 && counts["the same protein"] > VARIANT_COUNT * 4 / 10);
}

#[test]
fn transcript_change_gives_its_variant_again() {
    let mut genome = RandomGenome::new(2, 20);
    let mut described_count = 0;
    for (variant, gene_index) in genome.draw_variants(20_000) {
        let model = &genome.models[gene_index];
        let effect = model.predict_effect(&variant, Default::default(), &genome.sequence);
        let Some(text) = effect.format_transcript_change().map(|change| format!("GENE:{change}")) else { continue };
        let Ok(VariantSpelling::Transcript(change)) = parse_spelling(&text) else { panic!("{text}") };
        assert_eq!(change.normalize(model.get_transcript(), Some(&genome.sequence)), Ok(variant), "{text}");
        described_count += 1;
    }
    assert!(described_count > 19_800, "{described_count}");
}
