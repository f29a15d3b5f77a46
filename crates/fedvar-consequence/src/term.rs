//! The Sequence Ontology terms, as Ensembl's VEP names and ranks them.

use enumset::{EnumSet, EnumSetType, enum_set};
use fedvar_genome::text::abbreviate_text;
use serde::{Deserialize, Serialize};

macro_rules! declare_terms {
    ($($variant:ident = $name:literal,)*) => {
        /// From the most severe to the least.
        #[derive(Debug, PartialOrd, Ord, Hash, Serialize, Deserialize, EnumSetType)]
        pub enum Consequence { $($variant,)* }

        impl Consequence {
            pub fn get_name(self) -> &'static str {
                match self { $(Self::$variant => $name,)* }
            }
        }
    };
}

declare_terms! {
    TranscriptAblation = "transcript_ablation",
    SpliceAcceptor = "splice_acceptor_variant",
    SpliceDonor = "splice_donor_variant",
    StopGained = "stop_gained",
    Frameshift = "frameshift_variant",
    StopLost = "stop_lost",
    StartLost = "start_lost",
    TranscriptAmplification = "transcript_amplification",
    FeatureElongation = "feature_elongation",
    FeatureTruncation = "feature_truncation",
    InframeInsertion = "inframe_insertion",
    InframeDeletion = "inframe_deletion",
    Missense = "missense_variant",
    ProteinAltering = "protein_altering_variant",
    SpliceDonorFifthBase = "splice_donor_5th_base_variant",
    SpliceRegion = "splice_region_variant",
    SpliceDonorRegion = "splice_donor_region_variant",
    SplicePolypyrimidineTract = "splice_polypyrimidine_tract_variant",
    IncompleteTerminalCodon = "incomplete_terminal_codon_variant",
    StartRetained = "start_retained_variant",
    StopRetained = "stop_retained_variant",
    Synonymous = "synonymous_variant",
    CodingSequence = "coding_sequence_variant",
    FivePrimeUtr = "5_prime_UTR_variant",
    ThreePrimeUtr = "3_prime_UTR_variant",
    NonCodingExon = "non_coding_transcript_exon_variant",
    Intron = "intron_variant",
    NonCodingTranscript = "non_coding_transcript_variant",
    CodingTranscript = "coding_transcript_variant",
    Upstream = "upstream_gene_variant",
    Downstream = "downstream_gene_variant",
    Intergenic = "intergenic_variant",
}

use Consequence::*;

/// Its first element is the most severe.
pub type ConsequenceSet = EnumSet<Consequence>;

/// `lof`. Only a deletion of coding sequence is a [`FeatureTruncation`].
pub const LOSS_OF_FUNCTION: ConsequenceSet =
    enum_set!(TranscriptAblation | SpliceAcceptor | SpliceDonor | StopGained | Frameshift | FeatureTruncation);
pub(crate) const SPLICE_SITE: ConsequenceSet = enum_set!(SpliceAcceptor | SpliceDonor);
pub(crate) const SPLICE_REGION: ConsequenceSet = enum_set!(SpliceRegion | SpliceDonorFifthBase | SpliceDonorRegion);
/// The terms of a substitution of coding bases.
pub(crate) const CODON_CHANGE: ConsequenceSet =
    enum_set!(StopGained | StopLost | StartLost | Missense | StartRetained | StopRetained | Synonymous);
/// The terms of an insertion or a deletion of coding bases alone.
pub(crate) const LENGTH_CHANGE: ConsequenceSet =
    enum_set!(Frameshift | InframeInsertion | InframeDeletion | ProteinAltering);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("consequence {0:?} is neither lof nor one of {names}", names = list_names())]
pub struct UnknownConsequence(String);

fn list_names() -> String {
    ConsequenceSet::all().iter().map(Consequence::get_name).collect::<Vec<_>>().join(", ")
}

/// Returns the terms that a filter's `name` selects. The suffix `_variant` is optional.
pub fn parse_consequences(name: &str) -> Result<ConsequenceSet, UnknownConsequence> {
    let is_named = |term: &Consequence| {
        let full_name = term.get_name();
        full_name.eq_ignore_ascii_case(name) || full_name.trim_end_matches("_variant").eq_ignore_ascii_case(name)
    };
    match ConsequenceSet::all().iter().find(is_named) {
        // VEP replaces this term with the more specific ones.
        Some(SpliceRegion) => Ok(SPLICE_REGION),
        Some(term) => Ok(term.into()),
        None if name.eq_ignore_ascii_case("lof") => Ok(LOSS_OF_FUNCTION),
        None => Err(UnknownConsequence(abbreviate_text(name))),
    }
}
