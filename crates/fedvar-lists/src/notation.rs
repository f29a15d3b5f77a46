//! The notations of a variant in one cell.

use fedvar_syntax::MAX_TARGET_LENGTH;
use fedvar_syntax::number::parse_formatted_number;
use fedvar_syntax::row_error::RowError;
use itertools::Itertools;

use crate::assembly::AssemblySet;
use crate::pattern::declare_patterns;

declare_patterns! {
    /// An rsID, coordinates with alleles, or a change of DNA in any text, also a malformed one or a legacy name.
    pub(crate) MENTION = "{before}(?:[cgmn][.][-*(\\[]*[0-9?]|(?:{identifier}|(?:del)?ins[acgt]{2,}){after})\
        |[0-9] ?(?:del|dup|ins|inv)(?:ins)?[acgtn0-9]*{after}\
        |[0-9](?: [.])?{separator}*[acgtn]+{separator}+(?:[acgtn]+{after}|{structural})\
        |:[0-9]+:(?:[acgtn]+:|[0-9]*:[acgtn]|[0-9]+:$)";
    /// Alleles, a locus, a change of RNA or protein, ANNOVAR's `c.A7G`, or a name such as `G551D` or `deltaF508`.
    PARTIAL_MENTION = "^\\[?[\"']?(?-i:[ACGT]+|[acgt]+|-[/>][ACGT]+)(?:[\"']? ?[/>|,] ?[\"']?(?:[acgt]+|-))*[\"']?\\]?$\
        |{before}(?:chr[0-9xym]{1,2}t?:[0-9]|{chromosome}:[0-9,]{3}|{protein}|r[.][-*(]*[0-9]|c[.][acgt][0-9]|ivs[- ]?[0-9ivx]+[-+]\
        |(?:delta|del) ?[a-z][0-9]{2,}|(?-i:[AC-IK-NP-TVWY][0-9]{2,4}[AC-IK-NP-TV-Y*]){after})\
        |^{amino_acid}[0-9]{1,5}(?:{amino_acid}|fs.*)$";
    ASSEMBLY_STATEMENT = " ?[(\\[]{assemblies}[)\\]]|^{assemblies}[: ]+| {assemblies}$";
    /// What reports append to HGVS. The group is the protein change.
    ANNOTATIONS = "{remarks}(?:[ ,;:/(\\[]+({protein})[)\\]]*{remarks})?[.,;]?$";
    SPDI = "^(?:{accession}:{number}:(?:{bases}|[0-9]*):{bases}?|{contig}:{number}:(?:[0-9]+:{bases}?|:{bases}|{bases}:))$";
    FIELDS = "^(({contig}){separator}+{number}(?: (?:[.]|(rs[0-9]+)) )?{separator}*{bases}{separator}+{alternate}\
        (?: end=[0-9]+)?){remarks}$";
    /// `IVS8-1G>C`, and an intronic change without `c.`, such as `1717-1G>A` or `2-123A>G`, also read as fields.
    INTRONIC_NAME = "^(?:(?:c[.]?)?ivs[0-9a-z]+|[cn][.]?[0-9]+|[0-9]+)-[0-9]{1,5} ?[acgt]";
    GENOMIC_CHANGE = "^(?:({contig})[ :]+[gm]|m){edit}$";
    /// ClinVar names the gene of a mitochondrial change.
    NAMED_MITOCHONDRIAL_CHANGE = "^nc_012920[.]1[(]{gene}[)]:(m{edit})$";
    TRANSCRIPT_CHANGE = "^(?:{gene}{name_separator})?(?:{accession}{name_separator})?{transcript}{name_separator}\
        (?:{gene}{name_separator})?[cn]{edit}$";
    GENE_CHANGE = "^(?:{gene}{name_separator})?[cn]{edit}$";
    IDENTIFIER = "^{identifier}(?::[acgtn]+){0,2}$";
    UNLOCATED_CHANGE = "^g{edit}$";
    PROTEIN_CHANGE = "^(?:(?:{transcript}|{gene}){name_separator}){0,2}[(\\[]?({protein})[)\\]]*{remarks}[.,;]?$";
    UNPREFIXED_PROTEIN_CHANGE = "^[(]?({protein_edit})[)]?$";
    /// A residue without a change, or a name such as `P53`.
    RESIDUE = "^[a-z]+[0-9_-]+$";
    LOCUS_POSITION = "^{chromosome}{separator}+(?:[gm][.] ?)?({number})";
}

/// In the order in which they state a variant more directly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum NotationKind {
    /// A protein change, a location, or `g.` without a contig. It can be compared with a variant, but not queried.
    Partial,
    Identifier,
    /// `c.` or `n.`, alone or after a gene.
    GeneChange,
    TranscriptChange,
    /// `g.`, `m.` or SPDI.
    Genomic,
    /// CHROM, POS, REF and ALT.
    Fields,
}

#[derive(Clone)]
pub(crate) struct Notation {
    pub kind: NotationKind,
    /// Without the assembly, the protein change and remarks such as the zygosity.
    pub text: String,
    /// Empty unless `text` has one.
    pub contig: String,
    /// The protein change after HGVS, or the rsID among VCF fields.
    pub attachment: Option<String>,
    pub assemblies: AssemblySet,
}

impl Notation {
    pub fn new(kind: NotationKind, text: impl Into<String>) -> Self {
        Self { kind, text: text.into(), contig: String::new(), attachment: None, assemblies: AssemblySet::default() }
    }

    /// Returns `None` unless all of `cell` is one variant with its annotations.
    pub fn parse_variant(cell: &str) -> Option<Self> {
        if cell.len() > MAX_TARGET_LENGTH || !MENTION.is_match(cell) {
            return None;
        }
        let assemblies = AssemblySet::from_text(&ASSEMBLY_STATEMENT.find_matches(cell).join(" "));
        let text = ASSEMBLY_STATEMENT.remove_matches(cell);
        if IDENTIFIER.is_match(&text) {
            return Some(Self { assemblies, ..Self::new(NotationKind::Identifier, text) });
        }
        Some(Self { assemblies, ..Self::parse_hgvs(&text).or_else(|| Self::parse_coordinates(&text))? })
    }

    fn parse_coordinates(text: &str) -> Option<Self> {
        if SPDI.is_match(text) {
            return Some(Self {
                contig: text.rsplitn(4, ':').last()?.into(),
                ..Self::new(NotationKind::Genomic, text)
            });
        }
        let [fields, contig, identifier] = FIELDS.capture_groups(text).filter(|_| !INTRONIC_NAME.is_match(text))?;
        let attachment = (!identifier.is_empty()).then(|| identifier.into());
        Some(Self { contig: contig.into(), attachment, ..Self::new(NotationKind::Fields, fields) })
    }

    fn parse_hgvs(annotated_text: &str) -> Option<Self> {
        let text = annotated_text.contains('.').then(|| ANNOTATIONS.remove_matches(annotated_text))?;
        let notation = if TRANSCRIPT_CHANGE.is_match(&text) {
            Self::new(NotationKind::TranscriptChange, text)
        } else if GENE_CHANGE.is_match(&text) {
            Self::new(NotationKind::GeneChange, text)
        } else {
            let text = NAMED_MITOCHONDRIAL_CHANGE.capture_group(&text).unwrap_or(&text);
            Self { contig: GENOMIC_CHANGE.capture_group(text)?.into(), ..Self::new(NotationKind::Genomic, text) }
        };
        let protein = ANNOTATIONS.capture_group(annotated_text).filter(|protein| !protein.is_empty());
        Some(Self { attachment: protein.map(format_protein_change), ..notation })
    }

    fn parse_partial(cell: &str) -> Option<Self> {
        let unprefixed = || UNPREFIXED_PROTEIN_CHANGE.capture_group(cell).filter(|change| !RESIDUE.is_match(change));
        let text = match PROTEIN_CHANGE.capture_group(cell) {
            Some(change) => format_protein_change(change),
            None if UNLOCATED_CHANGE.is_match(cell) => format!("g{}", &cell[1..]),
            None => format_protein_change(&format!("p.{}", unprefixed()?)),
        };
        Some(Self::new(NotationKind::Partial, text))
    }

    /// Returns each notation of a cell that is only compared, such as `rs11;rs12`. Other text must not look like one.
    pub fn parse_all(cell: &str) -> Result<Vec<Self>, RowError> {
        let parse_text = |text: &str| Self::parse_variant(text).or_else(|| Self::parse_partial(text));
        if let Some(notation) = parse_text(cell) {
            return Ok(vec![notation]);
        }
        let (mut notations, mut other_words) = (Vec::new(), Vec::new());
        for item in cell.split([',', ';', '|', '&']).map(str::trim) {
            let words = if parse_text(item).is_some() { vec![item] } else { item.split(' ').collect() };
            for word in words {
                match parse_text(word) {
                    Some(notation) => notations.push(notation),
                    None => other_words.push(word),
                }
            }
        }
        let is_lost = notations.is_empty() && is_variant_like(cell) || is_variant_like(&other_words.join(" "));
        if is_lost { Err(RowError::InvalidNotation) } else { Ok(notations) }
    }

    pub fn is_change(&self) -> bool {
        matches!(self.kind, NotationKind::GeneChange | NotationKind::TranscriptChange)
    }
}

/// Drops the parentheses of a predicted change, and decodes the `=` of VEP.
fn format_protein_change(text: &str) -> String {
    text.replace([' ', '('], "").replacen(".[", ".", 1).replace("%3D", "=")
}

/// Returns whether `cell` looks like an allele, an rsID, coordinates, HGVS or a legacy name.
pub(crate) fn is_variant_like(cell: &str) -> bool {
    MENTION.is_match(cell) || PARTIAL_MENTION.is_match(cell)
}

/// Returns the number that `cell` is, or the position of the locus or the variant with which it starts.
pub(crate) fn parse_position(cell: &str) -> Option<u64> {
    let find_position =
        || parse_formatted_number(LOCUS_POSITION.capture_group(&ASSEMBLY_STATEMENT.remove_matches(cell))?);
    parse_formatted_number(cell).or_else(find_position)
}
