//! What a header shows about the program that wrote its file.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

const MAX_CALLER_LENGTH: usize = 32;
const MAX_CALLER_COUNT: usize = 64;
/// A header that declares every key of one entry is that of an array, of imputation or of a repeat genotyper.
const LISTED_ASSAY_KEYS: [&[(&str, &str)]; 10] = [
    &[("FORMAT", "IGC")],
    &[("FORMAT", "BAF"), ("FORMAT", "LRR")],
    &[("INFO", "ALLELE_A"), ("INFO", "ALLELE_B")],
    // Minimac, PBWT, Beagle or IMPUTE5, and GLIMPSE.
    &[("INFO", "IMPUTED")],
    &[("INFO", "TYPED")],
    &[("INFO", "R2"), ("INFO", "ER2")],
    &[("INFO", "IMP")],
    &[("INFO", "RAF"), ("INFO", "INFO")],
    // GangSTR and HipSTR, whose records look like ordinary indels.
    &[("FORMAT", "ENCLREADS")],
    &[("FORMAT", "DSTUTTER")],
];

const STRUCTURAL_ALT_PREFIXES: [&str; 6] = ["DEL", "DUP", "CN", "INS", "INV", "BND"];

/// Files with equal signatures come from one pipeline. Annotators add INFO keys, so only SVTYPE counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature {
    /// The first program's name, and a hash of all such names and of the FORMAT and ALT IDs.
    pub(crate) name: String,
    pub(crate) shows_listed_assay: bool,
    pub(crate) declares_blocks: bool,
    /// A `##source` line names PLINK, which drops every field that shows how the genotypes were made.
    #[serde(default)]
    pub is_from_plink: bool,
    /// The header declares SVTYPE or the ALT of a structural variant.
    #[serde(default)]
    pub(crate) declares_structural_variants: bool,
}

/// Collects the lines of one header.
///
/// ```
/// let [first, second] = ["freeBayes v1.3.6", "freeBayes v1.3.8"].map(|source| {
///     let mut builder = fedvar_coverage::SignatureBuilder::default();
///     builder.add_source(source);
///     builder.add_key("FORMAT", "GT");
///     builder.finish()
/// });
/// assert_eq!(first, second);
/// ```
#[derive(Default)]
pub struct SignatureBuilder<'a> {
    callers: BTreeSet<String>,
    keys: BTreeSet<(&'a str, &'a str)>,
}

impl<'a> SignatureBuilder<'a> {
    /// `text` is the value of a `##source` line. Only its first run of letters counts, which omits a version.
    pub fn add_source(&mut self, text: &str) {
        let word = text.split(|character: char| !character.is_ascii_alphabetic()).find(|word| !word.is_empty());
        self.callers.extend(word.map(|word| word[..word.len().min(MAX_CALLER_LENGTH)].to_ascii_lowercase()));
        if self.callers.len() > MAX_CALLER_COUNT {
            self.callers.pop_last();
        }
    }

    /// `kind` is the key of a structured line, such as `FORMAT`.
    pub fn add_key(&mut self, kind: &'a str, id: &'a str) {
        self.keys.extend(match kind {
            "FORMAT" => Some((kind, id)),
            "INFO" if id == "SVTYPE" => Some(("structural", id)),
            // Some callers declare only the `STR12` or `CN3` that the file has.
            "ALT" => Some((kind, id.trim_end_matches(|character: char| character.is_ascii_digit()))),
            _ => Some((kind, id)).filter(|key| LISTED_ASSAY_KEYS.iter().any(|keys| keys.contains(key))),
        });
    }

    pub fn count_keys(&self) -> usize {
        self.keys.len()
    }

    pub fn finish(self) -> Signature {
        let shows_listed_assay = LISTED_ASSAY_KEYS.iter().any(|keys| keys.iter().all(|key| self.keys.contains(key)));
        let mut hasher = blake3::Hasher::new();
        hasher.update(&[shows_listed_assay.into()]);
        let callers = self.callers.iter().map(|caller| ("source", caller.as_str()));
        for (kind, id) in callers.chain(self.keys.iter().copied().filter(|&(kind, _)| kind != "INFO")) {
            hasher.update(format!("{kind}={id}\n").as_bytes());
        }
        Signature {
            name: format!(
                "{}-{}",
                self.callers.first().map_or("vcf", String::as_str),
                &hasher.finalize().to_hex()[..8]
            ),
            shows_listed_assay,
            declares_blocks: [("ALT", "NON_REF"), ("FORMAT", "MIN_DP")].iter().any(|key| self.keys.contains(key)),
            is_from_plink: self.callers.iter().any(|caller| caller.starts_with("plink")),
            declares_structural_variants: self.keys.iter().any(|&(kind, id)| {
                kind == "structural" || kind == "ALT" && STRUCTURAL_ALT_PREFIXES.iter().any(|name| id.starts_with(name))
            }),
        }
    }
}
