//! The entry that stands for an invalid row of a list, such as `row 7 (invalid ALT)`.
//!
//! It has none of the row's cells, which can be private, and the query answers it with the cause.

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RowError {
    #[error(
        "the row has surplus cells; give each variant a row and each column a title, and quote a cell that holds the delimiter"
    )]
    SurplusCells,
    #[error(
        "the variant's cell is not exactly one variant; expected CONTIG:POS:REF:ALT, HGVS with g., m., c. or n., SPDI or an rsID"
    )]
    NoVariant,
    #[error(
        "the row has several variants; give each variant a row and each column a title, and check the quotation marks"
    )]
    SeveralVariants,
    #[error("the contig is empty, or is not a name")]
    InvalidContig,
    #[error("the position or the length is not a whole number of bases, or is ambiguous like 1.000")]
    InvalidPosition,
    #[error("REF is not one sequence of A, C, G, T and N")]
    InvalidReference,
    #[error("ALT is not a sequence of A, C, G, T and N, a symbolic allele or a breakend, or has too many alleles")]
    InvalidAlternate,
    #[error("the change has no certain transcript; put an accession such as NM_007294.4 in a column titled Transcript")]
    InvalidTranscript,
    #[error("several transcripts are stated for the change; put the right one in the only column titled Transcript")]
    SeveralTranscripts,
    #[error("the assembly's cell names no known assembly, such as GRCh37 or GRCh38")]
    UnknownAssembly,
    #[error("several assemblies are stated for the row; put the right one in a column titled Assembly")]
    SeveralAssemblies,
    #[error("the assembly has no such contig, so the row was not sent")]
    UnknownContig,
    #[error("the assembly has no annotation, or no such gene in it, so the row was not sent")]
    UnknownGene,
    #[error("another cell of the variant is in no supported notation; correct it, or give its column the role ignore")]
    InvalidNotation,
    #[error("the alleles in the row's own columns are not those of its variant")]
    OtherAlleles,
    #[error("the third column is not the end of the row's alleles; give each column a title")]
    OtherEnd,
}

const SUFFIXES: [(RowError, &str); 16] = [
    (RowError::SurplusCells, " (surplus cells)"),
    (RowError::NoVariant, " (no variant)"),
    (RowError::SeveralVariants, " (several variants)"),
    (RowError::InvalidContig, " (invalid contig)"),
    (RowError::InvalidPosition, " (invalid position)"),
    (RowError::InvalidReference, " (invalid REF)"),
    (RowError::InvalidAlternate, " (invalid ALT)"),
    (RowError::InvalidTranscript, " (invalid transcript)"),
    (RowError::SeveralTranscripts, " (several transcripts)"),
    (RowError::UnknownAssembly, " (unknown assembly)"),
    (RowError::SeveralAssemblies, " (several assemblies)"),
    (RowError::UnknownContig, " (unknown contig)"),
    (RowError::UnknownGene, " (unknown gene)"),
    (RowError::InvalidNotation, " (invalid notation)"),
    (RowError::OtherAlleles, " (other alleles)"),
    (RowError::OtherEnd, " (other end)"),
];

impl RowError {
    pub fn format_entry(self, row_number: u64) -> String {
        let (_, suffix) = SUFFIXES.iter().find(|(error, _)| *error == self).expect("each error has a suffix");
        format!("row {row_number}{suffix}")
    }

    /// Returns whether `entry` has only the text of [`Self::format_entry`].
    pub fn is_formatted_entry(entry: &str) -> bool {
        let row_number = entry.split(' ').nth(1).and_then(|word| word.parse().ok());
        Self::from_entry(entry).zip(row_number).is_some_and(|(error, number)| error.format_entry(number) == entry)
    }

    pub fn from_entry(entry: &str) -> Option<Self> {
        SUFFIXES.iter().find(|(_, suffix)| entry.ends_with(suffix)).map(|(error, _)| *error)
    }
}
