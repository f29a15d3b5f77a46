//! Column titles and numbers as spreadsheets save them.

use fedvar_genome::assembly_names::parse_assembly_name;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnRole {
    Contig,
    Position,
    /// A position whose origin the title does not state.
    Start,
    Reference,
    Alternate,
    Variant,
    Gene,
    Assembly,
}

/// Ignores case, punctuation, the name of an assembly and a suffix in parentheses.
pub fn classify_title(title: &str) -> Option<ColumnRole> {
    let (name, note) = title.split_once('(').unwrap_or((title, ""));
    let words = name.split(|character: char| !character.is_ascii_alphanumeric());
    let name: String = words.filter(|word| parse_assembly_name(word).is_none()).collect();
    Some(match name.to_ascii_lowercase().as_str() {
        "chr" | "chrom" | "chromosome" | "contig" | "seqname" | "seqnames" => ColumnRole::Contig,
        "pos" | "position" if note.starts_with('0') => ColumnRole::Start,
        "pos" | "position" | "positionvcf" | "bp" => ColumnRole::Position,
        "start" | "startposition" | "chromstart" => ColumnRole::Start,
        "ref" | "reference" | "refallele" | "referenceallele" | "referenceallelevcf" => ColumnRole::Reference,
        "alt" | "alternate" | "alternative" | "altallele" | "alternateallele" | "alternativeallele"
        | "alternateallelevcf" => ColumnRole::Alternate,
        "variant" | "variants" | "variantid" | "hgvs" | "hgvsg" | "hgvsc" | "spdi" | "rsid" => ColumnRole::Variant,
        "gene" | "genesymbol" | "genename" | "symbol" => ColumnRole::Gene,
        "assembly" | "build" | "genome" | "genomebuild" | "genomeassembly" | "ncbibuild" | "referencegenome" => {
            ColumnRole::Assembly
        }
        _ => return None,
    })
}

/// Returns whether `cell` is a formula's error, such as `#N/A`, `#REF!` or `#NAME?`, in any of the usual languages.
pub fn is_spreadsheet_error(cell: &str) -> bool {
    let Some(name) = cell.strip_prefix('#').filter(|name| !name.contains(char::is_lowercase)) else { return false };
    ["N/A", "NA", "NV", "N/D", "N/B"].contains(&name) || name.ends_with(['!', '?']) && !name.contains(' ')
}

/// Removes digit grouping and zero decimals from a whole number, and leaves other text unchanged.
///
/// `1.000` is left unchanged, because it is 1 or 1000.
pub fn remove_number_format(cell: &str) -> String {
    let number = [".0", ",0", ".00", ",00"].iter().find_map(|decimals| cell.strip_suffix(decimals)).unwrap_or(cell);
    let is_separator =
        |character: char| matches!(character, ',' | '.' | '\'' | '\u{2019}') || character.is_whitespace();
    let groups: Vec<_> = number.split(is_separator).collect();
    let is_grouped = groups.len() == 1 || groups[0].len() <= 3 && groups[1..].iter().all(|group| group.len() == 3);
    let is_ambiguous = groups.len() == 2 && number.ends_with(".000");
    if is_grouped && !is_ambiguous { groups.concat() } else { cell.to_owned() }
}
