use fedvar_genome::interval::Interval;
use fedvar_genome::strand::reverse_complement;
use fedvar_genome::target::{TargetError, VariantSpelling, parse_spelling};
use fedvar_genome::transcript::Transcript;
use fedvar_genome::variant::Variant;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const BASE_COUNT: usize = 300;

fn resolve_variant(change: &str, transcript: &Transcript, genome: &str) -> Result<Variant, TargetError> {
    let text = format!("NM_1.1(ABC):{change}");
    let VariantSpelling::Transcript(parsed) = parse_spelling(&text)? else { panic!("{text} is not transcript HGVS") };
    assert_eq!(parsed.names, ["NM_1.1", "ABC"]);
    parsed.normalize(transcript, Some(&genome.as_bytes().to_vec()))
}

/// Names each base from the first exon to the last, given the 0-based indexes of the exons' bases.
fn name_positions(exonic_indexes: &[usize], first_coding: usize, last_coding: usize) -> Vec<(usize, String)> {
    let name_exonic = |rank: usize| match rank {
        _ if rank < first_coding => format!("-{}", first_coding - rank),
        _ if rank > last_coding => format!("*{}", rank - last_coding),
        _ => (rank - first_coding + 1).to_string(),
    };
    let name_base = |index: usize| {
        let rank = (0..exonic_indexes.len()).min_by_key(|&rank| exonic_indexes[rank].abs_diff(index)).unwrap();
        match index as i64 - exonic_indexes[rank] as i64 {
            0 => (index, name_exonic(rank)),
            offset => (index, format!("{}{offset:+}", name_exonic(rank))),
        }
    };
    (exonic_indexes[0]..=*exonic_indexes.last().unwrap()).map(name_base).collect()
}

/// The variant must turn the genome into the sequence that the change gives on the transcript's own strand.
#[test]
fn variant_has_the_effect_of_the_change_on_either_strand() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..2000 {
        let sense: String = (0..BASE_COUNT).map(|_| char::from(b"AAACCGT"[random.random_range(0..7)])).collect();
        let exons = [20, 110, 200].map(|start| start + random.random_range(0..30)..start + random.random_range(40..70));
        let exonic_indexes: Vec<usize> = exons.iter().cloned().flatten().collect();
        let first_coding = random.random_range(0..exonic_indexes.len() / 2);
        let last_coding = random.random_range(exonic_indexes.len() / 2..exonic_indexes.len());
        let is_reverse = random.random_bool(0.5);
        let orient_bases = |bases: &str| if is_reverse { reverse_complement(bases) } else { bases.to_owned() };
        let create_interval = |first: usize, last: usize| match is_reverse {
            true => Interval::new((BASE_COUNT - last) as u64, (BASE_COUNT - first) as u64),
            false => Interval::new(first as u64 + 1, last as u64 + 1),
        };
        let mut intervals = exons.map(|exon| create_interval(exon.start, exon.end - 1)).to_vec();
        intervals.sort();
        let coding_span = Some(create_interval(exonic_indexes[first_coding], exonic_indexes[last_coding]));
        let transcript =
            Transcript { exons: intervals, is_reverse, coding_span, has_stop_codon: true, ..Transcript::default() };

        let positions = name_positions(&exonic_indexes, first_coding, last_coding);
        let rank = random.random_range(0..positions.len() - 5);
        let ((first, start), (last, end)) = (&positions[rank], &positions[rank + random.random_range(1..5)]);
        let (base, bases, next) = (&sense[*first..=*first], &sense[*first..=*last], &positions[rank + 1].1);
        let other_base = if base == "G" { "T" } else { "G" };
        for (change, range, replacement) in [
            (format!("c.{start}{base}>{other_base} (p.?)"), *first..first + 1, other_base.to_owned()),
            (format!("c.{start}del"), *first..first + 1, String::new()),
            (format!("c.{start}_{end}del{bases}"), *first..last + 1, String::new()),
            (format!("c.{start}_{end}dup"), *first..last + 1, bases.repeat(2)),
            (format!("c.{start}_{end}delinsGTGTTG"), *first..last + 1, "GTGTTG".to_owned()),
            (format!("c.{start}_{next}insAAC"), first + 1..first + 1, "AAC".to_owned()),
        ] {
            let (mut expected, mut genome) = (sense.clone(), orient_bases(&sense));
            expected.replace_range(range, &replacement);
            let variant = resolve_variant(&change, &transcript, &genome).unwrap();
            assert_ne!(
                variant.reference.chars().last(),
                variant.alternate.chars().last(),
                "{change} is not left-aligned"
            );
            genome.replace_range(variant.position as usize - 1..variant.end as usize, &variant.alternate);
            assert_eq!(genome, orient_bases(&expected), "{change}");
        }
    }
}

#[test]
fn uncertain_change_is_refused() {
    let exons = vec![Interval::new(11, 20), Interval::new(41, 50)];
    let transcript = Transcript {
        exons,
        is_reverse: false,
        coding_span: Some(Interval::new(15, 46)),
        has_stop_codon: false,
        ..Transcript::default()
    };
    for (change, expected) in [
        ("c.1C>T", "contradicts the reference"),
        ("c.0del", "outside the coding sequence"),
        ("c.13del", "outside the coding sequence"),
        ("c.-5del", "outside the transcript"),
        ("n.21del", "outside the transcript"),
        ("c.*1del", "stop codon"),
        ("c.5+1del", "exon's edge"),
        ("c.6-1del", "exon's edge"),
        ("c.6+21del", "exon's edge"),
        ("c.6_7insC", "adjacent"),
        ("c.3_2del", "ends before its start"),
        ("c.(6+1_7-1)_(12_?)del", "uncertain ends"),
        ("c.[1del];[3del]", "use combine"),
        ("c.A1G", "position first"),
        ("p.Glu23fs", "not supported"),
    ] {
        let message = resolve_variant(change, &transcript, &"A".repeat(60)).unwrap_err().to_string();
        assert!(message.contains(expected), "{change}: {message}");
    }
}
