//! A change to any cell that looks like a variant changes the row's entry, or refuses the list.

use fedvar_lists::{AssemblyNames, ListLimits, ListParser, ListText};
use fedvar_syntax::row_error::RowError;
use rand::prelude::*;

const TABLE_COUNT: u64 = 1500;

/// The titles of a column, its cell, and cells that state something else.
type Column = (&'static [&'static str], &'static str, &'static [&'static str]);

const OTHER_VARIANTS: &[&str] = &[
    "rs12",
    "17-102-C-T",
    "chr17:g.102C>T",
    "g.102C>T",
    "NC_000017.11:101:C:T",
    "NM_000001.2:c.8C>T",
    "ABC1 c.8C>T",
    "c.8C>T",
    "c.[7A>G];[8C>T]",
    "p.Thr3Ile",
    "T3I",
    "F508del",
    "185delAG",
    "IVS8-1G>C",
    "2-123A>G",
    "17:102",
    "T",
    "C/T",
];
const UNKNOWN_TITLES: &[&str] =
    &["Result", "Finding", "Var", "Notes", "Maternal", "Specimen", "ID", "Lead SNP", "A1", ""];
const ALLELE_TITLES: &[&str] = &["Effect allele", "Allele"];
const REFERENCE: Column = (&["Ref", "Reference allele"], "A", &["C", "AT", "rs12"]);
const ALTERNATE: Column = (&["Alt"], "G", &["T", "G,T", "GT", "rs12"]);
const SEPARATE_LOCATION: &[Column] = &[(&["Chr"], "17", &["13", "rs12"]), (&["Pos", "BP"], "101", &["102", "rs12"])];

/// A table has all columns of a group or none. All cells state 17-101-A-G, or are free text.
const GROUPS: &[&[Column]] = &[
    &[(&["Chr", "#CHROM"], "17", &["13"]), (&["Pos", "Position (hg38)", "BP"], "101", &["102"]), REFERENCE, ALTERNATE],
    &[REFERENCE, ALTERNATE],
    SEPARATE_LOCATION,
    &[(&["Chr:Pos"], "chr17:101", &["chr17:102", "13:101", "rs12"])],
    &[(&["Chr:Pos"], "chr17:101", &["chr17:102"]), (&["Ref/Alt"], "A/G", &["A/T", "C/G"])],
    &[(&["locus"], "17:101", &["13:101"]), (&["alleles"], "[\"A\",\"G\"]", &["[\"A\",\"T\"]"])],
    &[(ALLELE_TITLES, "G", &["C", "T", "GT", "rs12", "c.8C>T"])],
    &[(&["rsID", "dbSNP", "SNP"], "rs11", OTHER_VARIANTS)],
    &[(&["Variant", "MarkerName"], "17:101:A:G", OTHER_VARIANTS)],
    &[(&["HGVSg", "HGVS (g.)"], "chr17:g.101A>G", OTHER_VARIANTS)],
    &[(
        &["HGVSc"],
        "NM_000001.2:c.7A>G (p.Thr3Ala)",
        &["NM_000001.2:c.7A>G (p.Thr3Ile)", "NM_000009.1:c.7A>G (p.Thr3Ala)"],
    )],
    &[(&["Gene"], "ABC1", &["rs12", "c.8C>T", "p.Thr3Ile"]), (&["cDNA", "Mutation"], "c.7A>G", OTHER_VARIANTS)],
    &[(&["Protein", "HGVSp", "AA change"], "p.Thr3Ala", OTHER_VARIANTS)],
    &[(&["Build"], "GRCh38", OTHER_VARIANTS)],
    &[(UNKNOWN_TITLES, "17-101-A-G", OTHER_VARIANTS)],
    &[(UNKNOWN_TITLES, "Smith", OTHER_VARIANTS)],
    &[(UNKNOWN_TITLES, "", OTHER_VARIANTS)],
];

#[test]
fn changed_cell_changes_the_entry_or_refuses_the_list() {
    let names = AssemblyNames { genes: ["ABC1".into()].into(), ..AssemblyNames::default() };
    let parser = ListParser { assembly: Some("GRCh38".into()), names: Some(names), ..ListParser::default() };
    let mut accepted_count = 0;
    for seed in 0..TABLE_COUNT {
        let mut random = StdRng::seed_from_u64(seed);
        let group_count = random.random_range(1..=5);
        let mut columns: Vec<Column> =
            GROUPS.sample(&mut random, group_count).flat_map(|group| group.to_vec()).collect();
        columns.shuffle(&mut random);
        let titles: Vec<_> = columns.iter().map(|column| *column.0.choose(&mut random).unwrap()).collect();
        // A few tables are longer than the sample from which the roles are inferred.
        let row_count = if random.random_ratio(1, 100) { 250 } else { random.random_range(1..4) };
        let mut rows = vec![columns.iter().map(|column| column.1).collect::<Vec<_>>(); row_count];
        rows.splice(..0, random.random_ratio(9, 10).then_some(titles));
        let delimiter = *["\t", ";", "|"].choose(&mut random).unwrap();
        let format_table = |rows: &[Vec<&str>]| rows.iter().map(|row| row.join(delimiter) + "\n").collect::<String>();
        let parse_table = |rows: &[Vec<&str>]| {
            let text = ListText::from_bytes(format_table(rows).as_bytes(), ListLimits::UPLOAD).unwrap();
            parser.parse_variants(&text).ok().map(|list| list.entries)
        };
        let Some(entries) = parse_table(&rows).filter(|entries| !RowError::is_formatted_entry(entries.last().unwrap()))
        else {
            continue;
        };
        accepted_count += 1;
        assert!(entries.iter().all(|entry| !entry.contains("Smith")), "seed {seed}: {entries:?}");
        for (index, column) in columns.iter().enumerate() {
            let mut changed_rows = rows.clone();
            let cell = column.2.choose(&mut random).unwrap();
            changed_rows.last_mut().unwrap()[index] = cell;
            // Beside a queried change on a transcript, one base can be that of the other strand.
            let is_change = entries[0].split(" ALSO=").next().unwrap().contains("c.7");
            if is_change && column.0 == ALLELE_TITLES && cell.len() == 1 {
                continue;
            }
            // Without a title, a number is no contig or position.
            if rows.len() == row_count && SEPARATE_LOCATION.contains(column) && cell.parse::<u64>().is_ok() {
                continue;
            }
            let is_unchanged = parse_table(&changed_rows).as_ref() == Some(&entries);
            assert!(!is_unchanged, "seed {seed}, column {index}: {entries:?}\n{}", format_table(&changed_rows));
        }
    }
    assert!(accepted_count > TABLE_COUNT / 3, "only {accepted_count} tables were accepted");
}

#[test]
fn damaged_lists_cause_no_panic() {
    let cases: toml::Table = include_str!("../../../tests/lists/cases.toml").parse().unwrap();
    let texts: Vec<_> = cases.values().map(|case| case["text"].as_str().unwrap()).collect();
    let pieces = ["\n", "\t", ",", " ", "\"", "#", "\u{e9}", "\u{2192}", "(", ":", "99999999999999", "<DEL>", ""];
    let mut random = StdRng::seed_from_u64(0);
    for text in texts.iter().cycle().take(10 * texts.len()) {
        let mut bytes = text.as_bytes().to_vec();
        for _ in 0..random.random_range(1..4) {
            let start = random.random_range(0..=bytes.len());
            let end = bytes.len().min(start + random.random_range(0..12));
            bytes.splice(start..end, pieces.choose(&mut random).unwrap().bytes());
        }
        let role = fedvar_lists::Role::NAMES.choose(&mut random).unwrap().1;
        let columns = if random.random() { format!("{}={role}", random.random_range(1..6)) } else { String::new() };
        let parser = ListParser { assembly: None, columns: columns.parse().unwrap(), names: Some(Default::default()) };
        if let Ok(text) = ListText::from_bytes(&bytes, ListLimits::UPLOAD) {
            parser.preview_columns(&text);
            for list in [parser.parse_variants(&text), parser.parse_regions(&text)].into_iter().flatten() {
                assert_eq!(list.entries.len(), list.row_numbers.len());
            }
        }
    }
}
