use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::column::is_ontology_id;
use crate::hierarchy::OntologyError;
use crate::*;

const COLUMNS: [&str; 6] = ["sex", "status", "age", "score", "phenotypes", "codes"];
/// Each term with its parents. `HP:7` has two.
const TERMS: [(&str, &[&str]); 9] = [
    ("HP:7", &["HP:4", "HP:3"]),
    ("HP:1", &[]),
    ("HP:2", &["HP:1"]),
    ("HP:3", &["HP:1"]),
    ("HP:4", &["HP:2"]),
    ("HP:5", &["HP:2"]),
    ("HP:6", &["HP:3"]),
    ("HP:8", &["HP:5"]),
    ("HP:9", &["HP:1", "OTHER:1"]),
];
const CODES: [&str; 8] = ["E", "E11", "E11.9", "e11.2", "E10.1", "I21", "I21.0", "I25.1"];

fn create_definition(id: &str, parent_ids: &[&str]) -> TermDefinition {
    TermDefinition { id: id.into(), parent_ids: parent_ids.iter().map(|&id| id.into()).collect(), ..Default::default() }
}

fn create_types() -> ColumnTypes {
    let mut definitions = TERMS.map(|(id, parent_ids)| create_definition(id, parent_ids)).to_vec();
    definitions[4].alternative_ids.push("HP:40".into());
    definitions.push(TermDefinition { replacement_ids: vec!["HP:5".into()], ..create_definition("HP:50", &[]) });
    for id in ["HP:60", "HP:70"] {
        definitions.insert(0, TermDefinition { is_obsolete: true, ..create_definition(id, &[]) });
    }
    definitions.iter_mut().find(|definition| definition.id == "HP:6").unwrap().alternative_ids.push("HP:60".into());
    let types = [
        ("status", ColumnType::Category { values: Some(vec!["Affected".into(), "Unaffected".into()]) }),
        ("age", ColumnType::Number),
        ("score", ColumnType::Number),
        ("phenotypes", ColumnType::Terms(Hierarchy::Ontology(Ontology::new(&definitions).unwrap().into()))),
        ("codes", ColumnType::Terms(Hierarchy::Prefix)),
    ];
    types.into_iter().map(|(name, column_type)| (name.into(), Arc::new(column_type))).collect()
}

/// Each of `rows` is a number of people, and their cells between commas.
fn create_table(names: &[&str], rows: &[(u32, &str)]) -> PeopleTable {
    let mut table = PeopleTable::new(names.iter().copied(), &create_types());
    let rows = rows.iter().flat_map(|&(count, row)| std::iter::repeat_n(row, count as usize));
    (0..).zip(rows).for_each(|(person, row)| assert_eq!(table.add_person(person, row.split(',')), None, "{row}"));
    table
}

fn list_groups(table: &PeopleTable, names: &[&str]) -> BTreeMap<GroupValues, BTreeSet<u32>> {
    let names = names.iter().map(|&name| name.to_owned()).collect_vec();
    let groups = table.group_classes(&(0..table.count_classes()).collect_vec(), &names).into_iter();
    groups
        .map(|(values, indexes)| (values, indexes.into_iter().flat_map(|index| table.iter_people(index)).collect()))
        .collect()
}

/// Returns the size and the values of each group after a generalization to 5 people.
fn generalize_rows(names: &[&str], rows: &[(u32, &str)]) -> Vec<String> {
    let groups = list_groups(&create_table(names, rows).generalize(5, |_| ()).0, names).into_iter();
    let format_values = |values: GroupValues| values.into_iter().map(|value| value.unwrap_or("?".into())).join(",");
    groups.map(|(values, people)| format!("{} {}", people.len(), format_values(values))).collect()
}

fn evaluate_people(table: &PeopleTable, conditions: &[(usize, Condition)]) -> BTreeMap<u32, Truth> {
    let truths = table.evaluate_conditions(conditions.iter().map(|(index, condition)| (*index, condition)));
    let classes = truths.into_iter().enumerate();
    classes.flat_map(|(index, truth)| table.iter_people(index).map(move |person| (person, truth))).collect()
}

#[test]
fn rare_combinations_lose_their_last_columns_first() {
    let rows = [(9, "f,affected"), (3, "m,affected"), (2, "m,unaffected"), (2, "x,affected"), (3, "y,")];
    assert_eq!(generalize_rows(&["sex", "status"], &rows), ["5 ?,?", "9 f,Affected", "5 m,?"]);
    assert_eq!(create_table(&["sex", "status"], &rows).generalize(5, |_| ()).1, [5, 7]);
    assert_eq!(create_table(&["sex", "status"], &rows).generalize(1, |_| ()).1, [0, 0]);
}

#[test]
fn last_rare_person_takes_the_fewest_values_from_other_people() {
    let rows = [(50, "m,affected"), (20, "f,affected"), (1, "f,unaffected")];
    assert_eq!(generalize_rows(&["sex", "status"], &rows), ["5 f,?", "16 f,Affected", "50 m,Affected"]);
    assert_eq!(generalize_rows(&["sex"], &[(6, "f"), (5, "m"), (1, "")]), ["6 ?", "6 f"]);
}

#[test]
fn small_dataset_shows_only_what_everybody_shares() {
    assert_eq!(generalize_rows(&["sex", "status"], &[(2, "f,affected"), (1, "m,affected")]), ["3 ?,Affected"]);
}

#[test]
fn rare_numbers_become_round_intervals() {
    let rows = [(5, "40"), (3, "51"), (2, "54"), (2, "62"), (3, "77")];
    assert_eq!(generalize_rows(&["age"], &rows), ["5 40", "5 50 to 54", "5 60 to 79"]);
    assert_eq!(generalize_rows(&["score"], &[(3, "0.3"), (2, "0.39")]), ["5 0.3 to under 0.4"]);
}

#[test]
fn rare_terms_become_their_common_ancestors() {
    let rows = [(5, "HP:4"), (3, "HP:7"), (2, "HP:6"), (3, "HP:8;HP:9"), (2, "HP:5")];
    assert_eq!(generalize_rows(&["phenotypes"], &rows), ["5 HP:3", "5 HP:4", "5 HP:5;..."]);
    assert_eq!(generalize_rows(&["codes"], &[(3, "E11.9;I21"), (2, "I25.1|e112")]), ["5 E11;I2"]);
}

#[test]
fn class_excludes_the_terms_that_none_of_its_people_can_have_and_shows_no_rare_one() {
    let rows = [(3, "E11.9;I21.0"), (2, "E11.2"), (5, "I21.4"), (5, "I25.1")];
    let table = create_table(&["codes"], &rows).generalize(5, |_| ()).0;
    for (code, expected) in [
        ("E11", Truth::True),
        ("I21", Truth::Unknown),
        ("I25", Truth::False),
        ("I210", Truth::Unknown),
        ("I219", Truth::Unknown),
    ] {
        let condition = Condition::Values { required: vec![vec![code.into()]], excluded: Vec::new() };
        assert_eq!(evaluate_people(&table, &[(0, condition)])[&0], expected, "{code}");
    }
    assert!(table.iter_values(0).sorted().eq(["E11", "I21", "I214", "I251"]));
}

#[test]
fn term_matches_its_descendants_its_alternative_ids_and_the_terms_that_it_replaces() {
    let table = create_table(&["phenotypes"], &[(1, "HP:7"), (1, "hp_40"), (1, "HP:50;HP:6"), (1, "HP:1"), (1, "NA")]);
    let list_truths = |required: &[&str], excluded: &[&str]| format_truths(&table, required, excluded);
    assert_eq!(list_truths(&["HP:4"], &[]), "TTFFU");
    assert_eq!(list_truths(&["HP:5"], &[]), "FFTFU");
    assert_eq!(list_truths(&["HP:2", "HP:3"], &[]), "TFTFU");
    assert_eq!(list_truths(&[], &["HP:3"]), "FTFTU");
}

/// Returns the first letter of each person's truth.
fn format_truths(table: &PeopleTable, required: &[&str], excluded: &[&str]) -> String {
    let required = required.iter().map(|&value| vec![value.to_owned()]).collect();
    let condition = Condition::Values { required, excluded: excluded.iter().map(|&value| value.into()).collect() };
    evaluate_people(table, &[(0, condition)]).into_values().map(|truth| format!("{truth:?}").remove(0)).collect()
}

#[test]
fn obsolete_term_is_its_merged_term_or_can_be_any() {
    let table = create_table(&["phenotypes"], &[(1, "HP:60"), (1, "HP:70"), (1, "HP:70;HP:6"), (1, "HP:5")]);
    assert_eq!(format_truths(&table, &["HP:3"], &[]), "TUTF");
    assert_eq!(format_truths(&table, &["HP:2"], &[]), "FUUT");
    assert_eq!(format_truths(&table, &[], &["HP:3"]), "FUFT");
    for count in [1, 5] {
        let rows = [(count, "HP:70;HP:7"), (4, "HP:70;HP:6"), (1, "HP:70;HP:3"), (5, "HP:5")];
        let table = create_table(&["phenotypes"], &rows).generalize(5, |_| ()).0;
        assert_eq!(format_truths(&table, &["HP:9"], &[]), "U".repeat(5 + count as usize) + "FFFFF");
    }
}

#[test]
fn text_for_a_missing_value_excludes_nobody() {
    let rows = [(1, "NA"), (1, "None"), (1, "nan"), (1, "NULL"), (1, "unknown"), (1, "-")];
    for (column, value) in [("undeclared", "a"), ("status", "Affected"), ("codes", "N"), ("phenotypes", "HP:2")] {
        let table = create_table(&[column], &rows);
        assert_eq!([format_truths(&table, &[value], &[]), format_truths(&table, &[], &[value])], ["UUUUUU"; 2]);
    }
    let table = create_table(&["codes"], &[(1, "G40;NA")]);
    assert_eq!([format_truths(&table, &["G40"], &[]), format_truths(&table, &["N"], &[])], ["T", "F"]);
    let table = create_table(&["undeclared"], &[(1, "none"), (1, "+"), (1, "-"), (1, "+;NA")]);
    assert_eq!(format_truths(&table, &["none"], &[]), "TFUU");
    assert_eq!(format_truths(&table, &["+"], &[]), "UTFT");
    let types = [("drug".into(), Arc::new(ColumnType::Category { values: Some(vec!["none".into(), "a".into()]) }))];
    let mut table = PeopleTable::new(["drug"], &types.into());
    (0..).zip(["None", "NA"]).for_each(|(person, text)| assert_eq!(table.add_person(person, [text]), None));
    assert_eq!(format_truths(&table, &["a"], &[]), "FU");
}

#[test]
fn cell_that_its_type_does_not_allow_is_reported_and_unknown() {
    for (column, text) in
        [("status", "maybe"), ("age", "3;4"), ("age", "inf"), ("phenotypes", "HP:99"), ("codes", "E 1")]
    {
        let mut table = PeopleTable::new(["sex", column], &create_types());
        assert_eq!(table.add_person(0, ["f", text]), Some(1), "{text}");
        assert_eq!(list_groups(&table, &[column]).into_keys().collect_vec(), [[None]]);
    }
}

#[test]
fn ontology_with_a_cycle_is_refused() {
    let definitions = [create_definition("A:1", &["A:2"]), create_definition("A:2", &["A:1"])];
    assert_eq!(Ontology::new(&definitions).err(), Some(OntologyError::Cycle("A:1".into())));
}

#[test]
fn ontology_id_differs_from_an_ordinary_label() {
    assert!(["HP:0001250", "NCIT:C4872", "ORPHA:558", "MONDO_0005027", "ICD10:E11.9"].into_iter().all(is_ontology_id));
    assert!(!["batch_001", "10:300", "batch:1", "affected", "ratio:high"].into_iter().any(is_ontology_id));
}

fn draw_values(random: &mut ChaCha8Rng, column: &str, max_count: usize) -> Vec<String> {
    let draw_value = |random: &mut ChaCha8Rng| match column {
        "sex" => (*["f", "f", "f", "m", "m", "m", "x"].choose(random).unwrap()).to_owned(),
        "status" => (*["affected", "UNAFFECTED"].choose(random).unwrap()).to_owned(),
        "age" => random.random_range(0..100).to_string(),
        "score" => format!("{:.1}", random.random_range(-2.0..2.0)),
        "phenotypes" => TERMS.choose(random).unwrap().0.to_owned(),
        _ => (*CODES.choose(random).unwrap()).to_owned(),
    };
    (0..random.random_range(1..=max_count)).map(|_| draw_value(random)).collect()
}

fn draw_condition(random: &mut ChaCha8Rng, column: &str, types: &ColumnTypes) -> Condition {
    let column_type = types.get(column).cloned().unwrap_or_default();
    if let ColumnType::Number = *column_type {
        let bounds = draw_values(random, column, 2).iter().map(|text| text.parse::<f64>().unwrap()).collect_vec();
        return Condition::from_numbers([Some(bounds[0]), bounds.get(1).map(|max| max.max(bounds[0]))], &[], &[]);
    }
    let (required_count, has_exclusion) = (random.random_range(0..3), random.random_bool(0.3));
    let mut draw_list =
        || draw_values(random, column, 2).iter().flat_map(|text| column_type.resolve_value(text)).collect();
    let required: Vec<Vec<_>> = (0..required_count).map(|_| draw_list()).collect();
    Condition::Values {
        excluded: if has_exclusion || required.is_empty() { draw_list() } else { Vec::new() },
        required,
    }
}

#[test]
fn no_selection_group_or_difference_isolates_people_and_no_condition_changes_its_truth() {
    let types = create_types();
    for seed in 0..400 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (column_count, min_size) = (random.random_range(1..=4), random.random_range(1..=8));
        let names = COLUMNS.sample(random, column_count).copied().collect_vec();
        let max_person_count = *[4, 12, 60, 400].choose(random).unwrap();
        let person_count = random.random_range(0..=max_person_count);
        let mut true_table = PeopleTable::new(names.iter().copied(), &types);
        for person in 0..person_count {
            let draw_cell = |&column: &&str| match column {
                _ if random.random_bool(0.05) => String::new(),
                "phenotypes" | "codes" => draw_values(random, column, 3).join(";"),
                _ => draw_values(random, column, 1).concat(),
            };
            let cells = names.iter().map(draw_cell).collect_vec();
            assert_eq!(true_table.add_person(3 * person, cells.iter().map(String::as_str)), None);
        }
        let (table, _) = true_table.clone().generalize(min_size, |_| ());
        assert_eq!(
            list_groups(&table, &names),
            list_groups(&true_table.clone().generalize(min_size, |_| ()).0, &names)
        );

        let mut sets = vec![(0..person_count).map(|person| 3 * person).collect::<BTreeSet<_>>()];
        for _ in 0..10 {
            let indexes = (0..names.len()).filter(|_| random.random_bool(0.6)).collect_vec();
            sets.extend(
                list_groups(&table, &indexes.iter().map(|&index| names[index]).collect_vec()).into_values().take(4),
            );
            let conditions =
                indexes.iter().map(|&index| (index, draw_condition(random, names[index], &types))).collect_vec();
            let (true_truths, truths) =
                (evaluate_people(&true_table, &conditions), evaluate_people(&table, &conditions));
            assert!(truths.keys().eq(&sets[0]), "seed {seed}");
            for (person, &truth) in &truths {
                assert!([Truth::Unknown, true_truths[person]].contains(&truth), "seed {seed}: {conditions:?}");
            }
            let select_people =
                |expected| truths.iter().filter(move |entry| *entry.1 == expected).map(|entry| *entry.0);
            sets.extend([Truth::True, Truth::Unknown].map(|truth| select_people(truth).collect()));
        }
        for (left, right) in sets.iter().cartesian_product(&sets) {
            for size in [left.len(), left.difference(right).count()].map(|size| size as u32) {
                assert!(size == 0 || size >= min_size || size == person_count, "seed {seed}: {size} of {person_count}");
            }
        }
    }
}

#[test]
fn no_selection_isolates_people_among_those_who_are_covered() {
    let types = create_types();
    for seed in 0..300 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (names, min_size) = (COLUMNS.sample(random, 2).copied().collect_vec(), random.random_range(2..=6));
        let stratum_sizes = [(); 4].map(|()| *[0, 1, 3, 6, 40].choose(random).unwrap());
        let strata = (0..4).flat_map(|stratum| std::iter::repeat_n(stratum, stratum_sizes[stratum])).collect_vec();
        let mut true_table = PeopleTable::new(names.iter().copied(), &types);
        for person in 0..strata.len() as u32 {
            let cells = names.iter().map(|column| draw_values(random, column, 1).concat()).collect_vec();
            true_table.add_person(person, cells.iter().map(String::as_str));
        }
        let (table, _) = true_table.clone().generalize(min_size, |person| strata[person as usize]);
        for covered_strata in (0..4).powerset() {
            let is_covered = |person: &u32| covered_strata.contains(&strata[*person as usize]);
            let covered_count = (0..strata.len() as u32).filter(is_covered).count();
            for class_index in 0..table.count_classes() {
                let count = table.iter_people(class_index).filter(is_covered).count();
                assert!(count == 0 || count >= min_size as usize || count == covered_count, "seed {seed}: {count}");
            }
        }
        let conditions = [(0, draw_condition(random, names[0], &types))];
        let (true_truths, truths) = (evaluate_people(&true_table, &conditions), evaluate_people(&table, &conditions));
        assert!(truths.keys().eq(true_truths.keys()), "seed {seed}");
        assert!(
            truths.iter().all(|(person, truth)| [Truth::Unknown, true_truths[person]].contains(truth)),
            "seed {seed}"
        );
    }
}

#[test]
fn no_subset_isolates_people_and_a_harmless_one_hides_no_value() {
    let (types, mut harmless_count) = (create_types(), 0);
    let list_classes = |table: &PeopleTable| {
        (0..table.count_classes()).map(|index| table.iter_people(index).sorted().collect_vec()).collect_vec()
    };
    for seed in 0..300 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (min_size, person_count) = (random.random_range(2..=5), random.random_range(5..120));
        let mut true_table = PeopleTable::new(["status"], &types);
        for person in 0..person_count {
            true_table.add_person(person, [draw_values(random, "status", 1).concat().as_str()]);
        }
        let draw_subset = |_| {
            let probability = *[0.03, 0.3, 0.7, 0.98].choose(random).unwrap();
            BTreeSet::from_iter((0..person_count).filter(|_| random.random_bool(probability)))
        };
        let subsets = (0..seed % 7).map(draw_subset).collect_vec();
        let isolates_people = |classes: &[Vec<u32>], accepts_whole_subset: bool| {
            classes.iter().cartesian_product(&subsets).any(|(people, subset)| {
                let count = people.iter().filter(|person| subset.contains(person)).count();
                (1..min_size as usize).contains(&count) && !(accepts_whole_subset && count == subset.len())
            })
        };
        let is_in_subset = |index: usize, person| subsets[index].contains(&person);
        let (table, _) = true_table.clone().generalize_for_subsets(min_size, |_| (), subsets.len(), is_in_subset);
        assert!(!isolates_people(&list_classes(&table), true), "seed {seed}");
        let plain_classes = list_classes(&true_table.generalize(min_size, |_| ()).0);
        if !subsets.is_empty() && !isolates_people(&plain_classes, false) {
            assert_eq!(list_classes(&table), plain_classes, "seed {seed}");
            harmless_count += 1;
        }
    }
    assert!(harmless_count > 10, "{harmless_count}");
}
