//! The ages and the phenotypes of the demo's people, and the declarations of its columns.

use std::fs;
use std::path::{self, Path};

use anyhow::{Result, anyhow};
use fedvar_client::Client;
use fedvar_cluster::federation::Federation;
use itertools::Itertools;
use serde_json::{Value, json};

const ONTOLOGY_PATH: &str = "phenotypes.obo";
/// The label of each term, and the number of its parent. The first term has the number 1.
const TERMS: [(&str, Option<usize>); 7] = [
    ("Examined", None),
    ("Seizure", Some(1)),
    ("Heart disease", Some(1)),
    ("Focal seizure", Some(2)),
    ("Generalized seizure", Some(2)),
    ("Arrhythmia", Some(3)),
    ("Cardiomyopathy", Some(3)),
];
/// The numbers of the terms of affected people, in rotation.
const PHENOTYPES: [&[usize]; 7] = [&[4], &[5], &[6], &[7], &[2], &[4, 6], &[5, 7]];

fn format_term(number: usize) -> String {
    format!("DEMO:{number:07}")
}

/// Adds the columns `age` and `phenotypes` to each sample sheet in `directory`, and writes their ontology.
pub fn add_phenotypes(directory: &Path, federation: &mut Federation) -> Result<()> {
    let stanzas = (1..).zip(TERMS).map(|(number, (label, parent))| {
        let parent_clause = parent.map(|parent| format!("is_a: {}\n", format_term(parent))).unwrap_or_default();
        format!("\n[Term]\nid: {}\nname: {label}\n{parent_clause}", format_term(number))
    });
    fs::write(directory.join(ONTOLOGY_PATH), format!("format-version: 1.4\n{}", stanzas.format("")))?;
    for site in &mut federation.sites {
        for dataset in &mut site.datasets {
            let Some(path) = &dataset.samples_path else { continue };
            let path = directory.join(&site.directory).join(path);
            let text = fs::read_to_string(&path)?;
            let lines = text.lines().enumerate().map(|(index, line)| {
                let is_affected = line.split('\t').contains(&"affected");
                let terms = if is_affected { PHENOTYPES[index % PHENOTYPES.len()] } else { &[1] };
                match index {
                    0 => format!("{line}\tage\tphenotypes\n"),
                    _ => format!(
                        "{line}\t{}\t{}\n",
                        20 + index * 37 % 61,
                        terms.iter().copied().map(format_term).join(";")
                    ),
                }
            });
            fs::write(path, lines.collect::<String>())?;
            dataset.queryable_columns.extend(["age", "phenotypes"].map(String::from));
        }
    }
    Ok(())
}

pub async fn declare_columns(client: &Client, directory: &Path) -> Result<()> {
    let path = path::absolute(directory.join(ONTOLOGY_PATH))?;
    let url = url::Url::from_file_path(&path).map_err(|()| anyhow!("{} has no file: URL", path.display()))?;
    for (name, body) in [
        ("status", json!({"type": "category", "values": ["affected", "unaffected"]})),
        ("sex", json!({"type": "category", "values": ["female", "male"]})),
        ("ancestry", json!({"type": "category", "values": ["african", "east_asian", "european", "south_asian"]})),
        ("age", json!({"type": "number"})),
        ("phenotypes", json!({"type": "terms", "ontology_url": url.as_str()})),
    ] {
        client.put_resource::<Value>("columns", name, &body).await?;
    }
    Ok(())
}
