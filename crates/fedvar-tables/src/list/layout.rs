//! Finds the delimiter, the title row and the columns of a variant list.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use itertools::Itertools;

use super::ListError;
use super::cells::{ColumnRole, classify_title, classify_titles, compute_width, get_cell, has_base_unit, join_cells};
use super::columns::Columns;
use super::rules::{PATTERNS, Pattern, RULES};
use super::statements::AssemblySet;
use super::text::{Row, read_rows};

/// The rows, and the columns of each, that are examined.
const SAMPLE_SIZE: usize = 200;

const DELIMITERS: [u8; 5] = *b"\t,;| ";

pub(super) struct Layout {
    pub delimiter: u8,
    pub columns: Columns,
    /// Row 0, without cells, if the list has no titles.
    pub titles: Row,
    pub roles: Vec<Option<ColumnRole>>,
    pub title_count: usize,
    /// The titles of `columns`.
    pub used_titles: String,
    pub used_title_assemblies: AssemblySet,
    /// The transcript in `used_titles`, if there is exactly one.
    pub used_title_transcript: Option<String>,
    /// The position's title says VCF, so other columns can follow another convention.
    pub has_vcf_positions: bool,
    /// The assemblies in each title.
    pub title_assemblies: Vec<AssemblySet>,
    /// The columns whose title has the same letters and assemblies as `used_titles`.
    pub repeated_indexes: BTreeSet<usize>,
    /// The columns whose title names another assembly than `used_titles`.
    pub assembly_indexes: BTreeSet<usize>,
    /// The columns whose title has a GRCh name.
    pub grch_indexes: BTreeSet<usize>,
    /// The columns whose title is a usual one of rsIDs.
    pub identifier_indexes: BTreeSet<usize>,
    /// The columns that identify people.
    pub person_indexes: BTreeSet<usize>,
    /// The columns whose title has no unit, or bases, and no other assembly than the position.
    pub base_unit_indexes: BTreeSet<usize>,
    pub column_count: usize,
    /// The width of the widest row of the sample that has a variant.
    pub max_width: usize,
    pub has_transcripts: bool,
    /// The transcripts of titles, headings and comments.
    pub noted_transcripts: Vec<String>,
    /// Texts such as `BRCA2 NM_000059.4`, if each of `noted_transcripts` has a gene.
    pub noted_pairs: Vec<String>,
    /// A note has both a transcript and a variant, so the transcript can be that of the variant or of the list.
    pub has_ambiguous_transcript: bool,
    /// The rows up to the titles, or else those above the first variant.
    header_row_count: u64,
    /// The mitochondrial sequence whose length a VCF header states. UCSC hg19's has other positions than the usual one.
    pub mitochondrial_accession: Option<&'static str>,
    pub variant_count: usize,
}

impl Layout {
    /// Uses the first delimiter that separates known titles, or else the first that gives the most variants.
    pub fn find(text: &str) -> Result<Self, ListError> {
        let (mut best, mut has_rows) = (None::<Self>, false);
        for delimiter in DELIMITERS {
            let sample = read_sample(text, delimiter);
            has_rows |= !sample.is_empty();
            for titles in sample.iter().filter(|row| !has_comment_cell(row, delimiter)) {
                if let Some(columns) = find_coordinate_columns(&titles.cells)? {
                    let header = RULES.mitochondrial_headers.iter().find(|(_, pattern)| pattern.is_match(text));
                    let mitochondrial_accession = header.map(|(accession, _)| accession.as_str());
                    return Ok(Self {
                        mitochondrial_accession,
                        ..Self::new(delimiter, columns, Some(titles), &sample)
                    });
                }
            }
            let columns = select_columns(&sample);
            let layout = Self::new(delimiter, columns, find_titles(&sample, columns), &sample);
            if delimiter != b' ' && layout.variant_count > 0 && layout.has_known_titles() {
                best = Some(layout);
                break;
            }
            if layout.variant_count > best.as_ref().map_or(0, |best| best.variant_count) {
                best = Some(layout);
            }
        }
        // Titles that name other columns contradict the assumed order of coordinates.
        let best = best.filter(|layout| !layout.columns.has_coordinates() || layout.title_count <= 1);
        let mut layout = best.ok_or(if has_rows { ListError::NoVariantColumn } else { ListError::Empty })?;
        if !layout.columns.has_coordinates() {
            layout.read_noted_transcripts(text);
        }
        Ok(layout)
    }

    /// Collects the transcripts of titles, headings and comments, except that of a whole variant in them.
    fn read_noted_transcripts(&mut self, text: &str) {
        for (line, index) in text.lines().zip(0..).filter(|(line, _)| PATTERNS.transcript_mention.is_match(line)) {
            let text = PATTERNS.numbering_origin.remove_matches(line);
            let has_variant = PATTERNS.mention.is_match(&text) || PATTERNS.protein.is_match(&text);
            if index < self.header_row_count
                || PATTERNS.comment.is_match(line.trim_start_matches([' ', '"']))
                || !(self.has_transcripts || has_variant)
            {
                let note = PATTERNS.transcript_with_change.remove_matches(line);
                self.has_ambiguous_transcript |= has_variant && PATTERNS.transcript_mention.is_match(&note);
                for (texts, pattern) in [
                    (&mut self.noted_transcripts, &PATTERNS.transcript_mention),
                    (&mut self.noted_pairs, &PATTERNS.gene_with_transcript),
                ] {
                    texts.extend(pattern.find_matches(&note).take(SAMPLE_SIZE - texts.len()).map(String::from));
                }
            }
        }
        self.noted_pairs.retain(|pair| !pair.contains(char::is_lowercase));
        if self.noted_pairs.len() != self.noted_transcripts.len() {
            self.noted_pairs.clear();
        }
    }

    fn new(delimiter: u8, columns: Columns, titles: Option<&Row>, sample: &[Row]) -> Self {
        let titles = titles.cloned().unwrap_or_default();
        let title_count = compute_width(&titles.cells);
        let rows = sample.iter().filter(|row| columns.has_variant(&row.cells)).collect_vec();
        let widths = rows.iter().map(|row| compute_width(&row.cells));
        let min_width = widths.clone().min().filter(|_| !columns.has_coordinates() || title_count <= 1);
        let column_count = title_count.max(min_width.unwrap_or(0));
        let used_titles = columns.join_cells(&titles.cells);
        let build_key = |title: &str| {
            (PATTERNS.non_letter.remove_matches(title).to_ascii_lowercase(), AssemblySet::from_text(title))
        };
        let used_title_assemblies = AssemblySet::from_text(&used_titles);
        let used_key = build_key(&used_titles);
        let find_indexes = |pattern: &Pattern| titles.cells.iter().positions(|title| pattern.is_match(title)).collect();
        Self {
            delimiter,
            columns,
            roles: classify_titles(&titles.cells),
            title_count,
            used_title_assemblies,
            used_title_transcript: PATTERNS
                .transcript_mention
                .find_matches(&used_titles)
                .exactly_one()
                .ok()
                .map(String::from),
            has_vcf_positions: PATTERNS.vcf_position_title.is_match(&used_titles),
            title_assemblies: titles.cells.iter().map(|title| AssemblySet::from_text(title)).collect(),
            used_titles,
            repeated_indexes: titles.cells.iter().positions(|title| build_key(title) == used_key).collect(),
            assembly_indexes: titles
                .cells
                .iter()
                .positions(|title| {
                    ![AssemblySet::default(), used_title_assemblies].contains(&AssemblySet::from_text(title))
                })
                .collect(),
            grch_indexes: find_indexes(&PATTERNS.grch_name),
            identifier_indexes: find_indexes(&PATTERNS.identifier_title),
            person_indexes: find_indexes(&PATTERNS.person_title),
            base_unit_indexes: titles.cells.iter().positions(|title| has_base_unit(title)).collect(),
            column_count,
            max_width: widths.clone().max().unwrap_or(0),
            has_transcripts: rows.iter().flat_map(|row| &row.cells).any(|cell| PATTERNS.transcript_cell.is_match(cell)),
            noted_transcripts: Vec::new(),
            noted_pairs: Vec::new(),
            has_ambiguous_transcript: false,
            header_row_count: rows.first().filter(|_| titles.number == 0).map_or(titles.number, |row| row.number - 1),
            mitochondrial_accession: None,
            variant_count: widths.filter(|&width| width <= column_count).count(),
            titles,
        }
    }

    /// Keeps an end on another assembly from being used. `expected` is the assembly of the query.
    pub fn exclude_lifted_columns(&mut self, expected: AssemblySet) {
        let own_names = if self.used_title_assemblies.is_empty() { expected } else { self.used_title_assemblies };
        self.base_unit_indexes.retain(|&index| {
            own_names.is_empty() || [AssemblySet::default(), own_names].contains(&self.title_assemblies[index])
        });
    }

    pub fn has_known_titles(&self) -> bool {
        self.title_count > 1 && self.roles.iter().any(Option::is_some)
    }

    pub fn has_role(&self, index: usize, role: ColumnRole) -> bool {
        self.roles.get(index) == Some(&Some(role))
    }

    /// Returns the cells of the other columns with `role`, except for missing values.
    pub fn list_values<'a>(&self, cells: &'a [String], role: ColumnRole) -> Vec<&'a str> {
        let indexes = (0..cells.len())
            .filter(|index| self.has_role(*index, role) && !self.columns.list_indexes().contains(index));
        indexes.map(|index| cells[index].as_str()).filter(|cell| !PATTERNS.missing_value.is_match(cell)).collect()
    }
}

/// Returns whether splitting at spaces has made the sign of a comment a cell, and its words further cells.
pub(super) fn has_comment_cell(row: &Row, delimiter: u8) -> bool {
    delimiter == b' ' && matches!(get_cell(&row.cells, 0), "#" | "##")
}

/// Ends before an invalid row, because `delimiter` can be the wrong one.
fn read_sample(text: &str, delimiter: u8) -> Vec<Row> {
    let is_table_row = |row: &Row| {
        let text = join_cells(&row.cells);
        !PATTERNS.metadata.is_match(&text) && (!text.starts_with("## ") || PATTERNS.mention.is_match(&text))
    };
    read_rows(text, delimiter).map_while(Result::ok).filter(is_table_row).take(SAMPLE_SIZE).collect()
}

fn select_columns(sample: &[Row]) -> Columns {
    let compute_score = |columns: Columns| {
        let score: usize = sample.iter().map(|row| columns.compute_directness(&row.cells)).sum();
        let titles = (score > 0).then(|| find_titles(sample, columns)).flatten().map_or(&[][..], |row| &row.cells);
        if columns.has_coordinates() && compute_width(titles) > 1 {
            return 1;
        }
        let is_alias = classify_title(get_cell(titles, columns.get_first_index())) == Some(ColumnRole::Alias);
        score * if is_alias { 3 } else { 4 }
    };
    let column_count = sample.iter().map(|row| row.cells.len()).max().unwrap_or(0).min(SAMPLE_SIZE);
    let candidates = (0..column_count).map(Columns::Variant).chain([Columns::Coordinates([0, 1, 2, 3]), Columns::VCF]);
    candidates.min_by_key(|&columns| Reverse(compute_score(columns))).expect("there are candidates")
}

/// Returns the last of the rows above the first variant that have the most known titles.
fn find_titles(sample: &[Row], columns: Columns) -> Option<&Row> {
    let compute_score = |row: &Row| {
        let (text, used_text) = (join_cells(&row.cells), columns.join_cells(&row.cells));
        let is_note = row.is_comment() && (!text.starts_with('#') || compute_width(&row.cells) == 1);
        if is_note || PATTERNS.mention.is_match(&text) || row.has_spreadsheet_error() {
            return 0;
        }
        // Invalid entries can precede the first valid one. An unknown title has no digit but those of an assembly.
        let is_text = (!PATTERNS.digit.is_match(&used_text) || !AssemblySet::from_text(&used_text).is_empty())
            && (used_text.is_empty() || !PATTERNS.missing_value.is_match(&used_text))
            && !row.is_comment();
        usize::from(is_text).max(2 * classify_titles(&row.cells).iter().flatten().count())
    };
    let rows = sample.iter().take_while(|row| !columns.has_variant(&row.cells));
    let scores = rows.map(|row| (compute_score(row), row)).filter(|&(score, _)| score > 0);
    scores.max_by_key(|&(score, _)| score).map(|(_, row)| row)
}

fn find_coordinate_columns(titles: &[String]) -> Result<Option<Columns>, ListError> {
    // In an exported list, an entry without a record has no coordinates.
    if PATTERNS.answer_titles.is_match(&titles.join("\t")) {
        return Ok(None);
    }
    let roles = classify_titles(titles);
    let find_indexes = |role| roles.iter().positions(|candidate| *candidate == Some(role)).collect::<Vec<_>>();
    let indexes =
        [ColumnRole::Contig, ColumnRole::Position, ColumnRole::Reference, ColumnRole::Alternate].map(find_indexes);
    if let Some(&start_index) = find_indexes(ColumnRole::Start).first()
        && indexes.each_ref().map(Vec::is_empty) == [false, true, false, false]
    {
        return Err(ListError::AmbiguousStart(titles[start_index].clone()));
    }
    if indexes.iter().any(Vec::is_empty) {
        return Ok(None);
    }
    if let Some(repeated) = indexes.iter().find(|indexes| indexes.len() > 1) {
        return Err(ListError::RepeatedColumn(titles[repeated[0]].clone(), titles[repeated[1]].clone()));
    }
    Ok(Some(Columns::Coordinates(indexes.map(|indexes| indexes[0]))))
}
