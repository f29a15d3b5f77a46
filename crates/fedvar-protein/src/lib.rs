//! The translation of a transcript, the effect of a variant on it, and HGVS protein changes. No I/O.
//!
//! ```
//! use fedvar_genome::interval::Interval;
//! use fedvar_genome::target::parse_variant;
//! use fedvar_genome::transcript::Transcript;
//! use fedvar_protein::{Agreement, GeneticCode, ProteinChange, Translation};
//!
//! let (sequence, span) = (b"ATGGATAAATAA".to_vec(), Interval::new(1, 12));
//! let transcript = Transcript { exons: vec![span], coding_span: Some(span), ..Transcript::default() };
//! let translation = Translation::new(&transcript, &sequence, GeneticCode::Standard)?.unwrap();
//! let variant = parse_variant("chr1:4:G:A")?.normalize(Some(&sequence))?;
//! let compare = |text| ProteinChange::parse(text).unwrap().compare_variant(&translation, &variant, &sequence);
//! assert_eq!(compare("p.Asp2Asn"), Agreement::Confirmed);
//! assert_eq!(compare("p.D2Y"), Agreement::Contradicted);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod change;
mod effect;
mod residue;
mod translation;

pub use change::{Agreement, ProteinChange};
pub use effect::ProteinEffect;
pub use residue::GeneticCode;
pub use translation::{Translation, TranslationError};
