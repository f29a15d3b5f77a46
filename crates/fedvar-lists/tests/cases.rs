//! Runs `tests/lists/cases.toml`, which the tests of the three clients also read.

use fedvar_lists::{AssemblyNames, ListLimits, ListParser, ListText};

/// Returns the entries, or the message of the refusal.
fn parse_case(text: &str, columns: &str, is_bed: bool) -> Result<Vec<String>, String> {
    let names = AssemblyNames {
        genes: ["ABC1", "XYZ2", "DEF3", "C9ORF72", "OLD1"].map(String::from).into(),
        contigs: ["17".into()].into(),
    };
    let parser = ListParser { assembly: Some("GRCh38".into()), columns: columns.parse().unwrap(), names: Some(names) };
    let parse_list = if is_bed { ListParser::parse_regions } else { ListParser::parse_variants };
    let list = ListText::from_bytes(text.as_bytes(), ListLimits::UPLOAD).and_then(|text| parse_list(&parser, &text));
    list.map(|list| list.entries).map_err(|error| error.format_with_option("--columns ", &parser.columns))
}

#[test]
fn shared_cases_give_the_expected_entries() {
    let cases: toml::Table = include_str!("../../../tests/lists/cases.toml").parse().unwrap();
    let mut failures = Vec::new();
    for (name, case) in cases {
        let get_text = |key| case.get(key).and_then(toml::Value::as_str);
        for delimiter in get_text("delimiters").unwrap_or(",").chars() {
            let text = get_text("text").unwrap().replace(',', &delimiter.to_string());
            let is_bed = case.get("is_bed").is_some();
            if let Some(expected) = get_text("error") {
                let outcome = parse_case(&text, "", is_bed);
                if !outcome.as_ref().is_err_and(|message| message.contains(expected)) {
                    failures.push(format!("{name} {delimiter:?}: {outcome:?}, expected {expected:?}"));
                }
            }
            if let Some(expected) = case.get("entries") {
                let outcome = parse_case(&text, get_text("columns").unwrap_or_default(), is_bed);
                if outcome.clone().map(toml::Value::from).as_ref() != Ok(expected) {
                    failures.push(format!("{name} {delimiter:?}: {outcome:?}, expected {expected}"));
                }
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
