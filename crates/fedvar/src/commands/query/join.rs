//! Joins the documents of the parts of a split list. `fedvar-lists` has the rules, and the entries are moved here.

use std::mem::take;

use anyhow::Result;
use fedvar_api::query::{QueryDocument, Row};
use fedvar_lists::order_records;

/// `parts` has at least one complete or partial document. A joined record list has all of its rows.
pub fn join_documents(mut parts: Vec<QueryDocument>) -> Result<QueryDocument> {
    if parts.len() == 1 {
        return Ok(parts.remove(0));
    }
    let (mut texts, mut entries, mut summaries) = (Vec::new(), Vec::new(), Vec::new());
    for mut part in parts {
        texts.extend(part.query.variants.iter_mut().flat_map(take));
        if let Some(result) = &mut part.result {
            result.records.iter_mut().for_each(Vec::clear);
            for (index, mut entry) in result.variants.iter_mut().flat_map(take).enumerate() {
                if let Some(error) = &mut entry.error {
                    error.message = error.message.replacen(&format!("[{index}]"), &format!("[{}]", entries.len()), 1);
                }
                entries.push(entry);
            }
        }
        summaries.push(serde_json::to_value(part)?);
    }
    let mut whole: QueryDocument = serde_json::from_value(fedvar_lists::join_documents(&summaries)?)?;
    whole.query.variants = Some(texts);
    if let Some(result) = &mut whole.result {
        if result.records.is_some() {
            let results = entries.iter().filter_map(|entry| entry.result.as_ref());
            let rows = sort_rows(results.flat_map(|result| result.records.iter().flatten()).collect());
            (result.variant_count, result.next_cursor) = (Some(rows.len() as u64), Some(None));
            result.records = Some(rows);
        }
        result.variants = Some(entries);
    }
    Ok(whole)
}

/// Also removes the rows that several entries share.
fn sort_rows(rows: Vec<&Row>) -> Vec<Row> {
    let build_key = |row: &&Row| {
        (row.contig.to_string(), row.position, row.reference.to_string(), row.alternate.to_string(), row.end)
    };
    order_records(rows.iter().map(build_key)).into_iter().map(|index| rows[index].clone()).collect()
}
