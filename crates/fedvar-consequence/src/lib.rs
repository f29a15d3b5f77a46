//! What a variant does to a transcript and its protein: Sequence Ontology terms, HGVS, and a filter by both. No I/O.
//!
//! ```
//! use fedvar_consequence::{Agreement, Consequence, GeneticCode, ProteinChange, TranscriptModel};
//! use fedvar_genome::interval::Interval;
//! use fedvar_genome::target::parse_variant;
//! use fedvar_genome::transcript::Transcript;
//!
//! let (sequence, span) = (b"ATGGATAAATAA".to_vec(), Interval::new(1, 12));
//! let transcript = Transcript { exons: vec![span], coding_span: Some(span), ..Transcript::default() };
//! let model = TranscriptModel::new(transcript, &sequence, GeneticCode::Standard)?;
//! let variant = parse_variant("chr1:4:G:A")?.normalize(Some(&sequence))?;
//!
//! let effect = model.predict_effect(&variant, Default::default(), &sequence);
//! assert_eq!(effect.get_most_severe(), Consequence::Missense);
//! assert_eq!(effect.format_transcript_change().unwrap(), "c.4G>A");
//! assert_eq!(effect.format_protein_change().unwrap(), "p.Asp2Asn");
//!
//! let change = ProteinChange::parse("p.D2Y").unwrap();
//! assert_eq!(change.compare_variant(&model, &variant, &sequence), Agreement::Contradicted);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

#![forbid(unsafe_code)]

mod change;
mod comparison;
mod edit;
mod effect;
mod filter;
mod hgvs;
mod model;
mod protein_edit;
mod protein_target;
mod residue;
mod term;
mod translation;

pub use change::{Agreement, ProteinChange, ProteinTargetError};
pub use comparison::ProteinEffect;
pub use effect::Effect;
pub use filter::{Condition, ConsequenceFilter, FilterParts, Match};
pub use model::{FLANK_LENGTH, TranscriptModel};
pub use residue::GeneticCode;
pub use term::{Consequence, ConsequenceSet, LOSS_OF_FUNCTION, UnknownConsequence, parse_consequences};
pub use translation::TranslationError;
