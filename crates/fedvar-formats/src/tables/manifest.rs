//! A manifest: one line for each file of a dataset.

use fedvar_protocol::inspection::FileDefinition;

use super::{
    TableError, decode_table, find_delimiter, has_title, is_comment, is_missing_value, is_title, read_rows,
    require_single_line,
};

/// Bounds the memory of the parser. A dataset that is registered by its files has a lower limit.
const MAX_FILE_COUNT: usize = 1_000_000;
/// A manifest without a row of titles has the first three.
const COLUMNS: [&str; 9] = [
    "path",
    "index_path",
    "summary_path",
    "person",
    "sample_prefix",
    "targets_path",
    "targets_format",
    "call_set",
    "assay",
];

/// Recognizes `#REF!`, `#NAME?` and their translations.
fn is_spreadsheet_error(cell: &str) -> bool {
    cell.starts_with('#')
        && cell.ends_with(['!', '?'])
        && !cell.contains(|character: char| character == ' ' || character.is_lowercase())
}

/// Parses a TSV file, or a CSV file whose first row names its columns. `#` starts a comment line.
pub fn parse_manifest(bytes: &[u8]) -> Result<Vec<FileDefinition>, TableError> {
    let text = decode_table(bytes)?;
    let delimiter = find_delimiter(&text, "path");
    let mut rows = read_rows(&text, delimiter.unwrap_or(b'\t'));
    let mut column_indexes = vec![0, 1, 2];
    if let Some(titles) = delimiter.and_then(|_| rows.find(|row| has_title(row, "path"))) {
        column_indexes.clear();
        for title in &titles.cells {
            let index = COLUMNS.iter().position(|column| is_title(title, column));
            let Some(index) = index.filter(|index| !column_indexes.contains(index)) else {
                let cause =
                    format!("names the column {title:?}, which is repeated or not one of {}", COLUMNS.join(", "));
                return Err(titles.describe_error(cause));
            };
            column_indexes.push(index);
        }
    }
    let mut files = Vec::new();
    let path_index = column_indexes.iter().position(|&index| index == 0).unwrap_or(0);
    for row in rows {
        require_single_line(&row)?;
        if is_comment(&row) && !is_missing_value(&row.cells[0]) && !is_spreadsheet_error(&row.cells[0]) {
            let starts_with_name = ["person", "sample_prefix"].contains(&COLUMNS[column_indexes[0]]);
            let may_be_name = row.cells[0].chars().nth(1).is_some_and(|character| !character.is_whitespace());
            if starts_with_name && may_be_name && path_index < row.cells.len() {
                let cause = "starts with # and may be a comment or a name; put a space after the # of a comment, or \
                             make path the first column";
                return Err(row.describe_error(cause));
            }
            continue;
        }
        if row.cells.iter().any(|cell| is_spreadsheet_error(cell)) {
            return Err(row.describe_error("has the error value of a spreadsheet formula"));
        }
        if files.len() == MAX_FILE_COUNT {
            return Err(row.describe_error(format!("exceeds the limit of {MAX_FILE_COUNT} files")));
        }
        if row.cells.len() > column_indexes.len() {
            let cause = format!("has {} cells, and the manifest has {} columns", row.cells.len(), column_indexes.len());
            return Err(row.describe_error(cause));
        }
        let mut cells: [Option<String>; COLUMNS.len()] = Default::default();
        for (cell, &index) in row.cells.iter().zip(&column_indexes) {
            cells[index] = (!is_missing_value(cell) || (index == 0 && cell == "missing")).then(|| cell.clone());
        }
        let [path, index_path, summary_path, person, sample_prefix, targets_path, targets_format, call_set, assay] =
            cells;
        let path = path.ok_or_else(|| row.describe_error("has no path"))?;
        // A later error would quote a person's name as a path, and the catalog would store it.
        let is_index =
            |path: &String| [".tbi", ".csi"].iter().any(|suffix| path.to_ascii_lowercase().ends_with(suffix));
        if delimiter.is_none() && !index_path.iter().all(is_index) {
            let cause = "has a second cell that is no .tbi or .csi file; name the columns in a first row, such as path and person";
            return Err(row.describe_error(cause));
        }
        if person.iter().chain(&sample_prefix).any(|name| name.contains(" # ")) {
            return Err(row.describe_error("has a comment after a name; put it on a line of its own"));
        }
        let mut file = FileDefinition {
            path,
            index_path,
            summary_path,
            person,
            sample_prefix,
            targets_path,
            ..Default::default()
        };
        let outcome = file.declare_coverage(targets_format.as_deref(), call_set, assay.as_deref());
        outcome.map_err(|cause| row.describe_error(format!("is invalid: {cause}")))?;
        files.push(file);
    }
    Ok(files)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn manifest_without_titles_has_three_optional_columns() {
        let files = parse_manifest(b"# cohort\r\na, b.vcf.gz\r\n\nb.bcf\t\tb.fvs\nc.bcf\tc.csi").unwrap();
        let paths = files.iter().map(|file| (&*file.path, file.index_path.as_deref(), file.summary_path.as_deref()));
        assert!(paths.eq([
            ("a, b.vcf.gz", None, None),
            ("b.bcf", None, Some("b.fvs")),
            ("c.bcf", Some("c.csi"), None)
        ]));
    }

    #[test]
    fn titles_select_the_columns() {
        for text in [
            "index_path\tperson\tpath\nNA\t#1\ta.bcf\n",
            "\u{feff}# note\r\n\"Path\",person,\r\n\"a.bcf\", #1,\r\n,,\r\n",
        ] {
            let expected = FileDefinition { path: "a.bcf".into(), person: Some("#1".into()), ..Default::default() };
            assert!(parse_manifest(text.as_bytes()).unwrap() == [expected], "{text}");
        }
    }

    #[test]
    fn note_hides_no_moved_cell_or_withdrawal() {
        for row in ["a.bcf,Smith, John,", "a.bcf,P1,patient withdrew in March", "a.bcf,P1,consent revoked"] {
            assert!(parse_manifest(format!("path,person,notes\n{row}").as_bytes()).is_err(), "{row}");
        }
    }

    #[test]
    fn invalid_line_is_named() {
        for text in
            ["a\n\n\tb", "a\nb\na\tb\tc\td", "#\n\npath\tpatient", "path\na\n\"b\nc\n", "a\nb\n# note\t\"redo\nc\n"]
        {
            assert!(matches!(parse_manifest(text.as_bytes()), Err(TableError::Line { line_number: 3, .. })), "{text}");
        }
    }
}
