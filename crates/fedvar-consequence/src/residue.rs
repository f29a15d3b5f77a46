//! Amino acids by their one-letter codes, and the codons that encode them.

use fedvar_genome::contig::ContigKey;
use serde::{Deserialize, Serialize};

pub(crate) const STOP: u8 = b'*';
pub(crate) const SELENOCYSTEINE: u8 = b'U';
/// The residue of a codon with an ambiguous base, or of a stop codon that the ribosome reads through.
pub(crate) const UNKNOWN: u8 = b'?';

/// The three-letter codes, in the order of [`LETTERS`].
pub(crate) const NAMES: &str =
    "Ala|Arg|Asn|Asp|Cys|Gln|Glu|Gly|His|Ile|Leu|Lys|Met|Phe|Pro|Ser|Thr|Trp|Tyr|Val|Sec|Ter";
const LETTERS: &[u8] = b"ARNDCQEGHILKMFPSTWYVU*";

/// The digit of each base in a codon's index. That of any other byte gives an index beyond a table.
const BASE_DIGITS: [u8; 256] = {
    let mut digits = [64; 256];
    (digits[b'T' as usize], digits[b'C' as usize], digits[b'A' as usize], digits[b'G' as usize]) = (0, 1, 2, 3);
    digits
};

/// NCBI's translation tables 1 and 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GeneticCode {
    Standard,
    VertebrateMitochondrial,
}

impl GeneticCode {
    pub fn for_contig(contig: &ContigKey) -> Self {
        if contig.as_str() == "MT" { Self::VertebrateMitochondrial } else { Self::Standard }
    }

    /// Returns whether a first codon that changes from `old_codon` to `new_codon` gives the same protein.
    pub(crate) fn retains_start(self, old_codon: &[u8], new_codon: &[u8]) -> bool {
        let translate_codon = |codon: &[u8]| self.translate_bases(codon.iter().copied()).next();
        // Each mitochondrial codon of isoleucine and of methionine is a start codon.
        new_codon == b"ATG"
            || self == Self::VertebrateMitochondrial
                && new_codon.starts_with(b"AT")
                && translate_codon(old_codon) == translate_codon(new_codon)
    }

    /// Returns whether further bases can complete the first codon of `bases` to a stop.
    pub(crate) fn can_start_stop_codon(self, bases: &[u8]) -> bool {
        let mut endings = b"ACGT".iter().flat_map(|&first| b"ACGT".map(|second| [first, second]));
        endings.any(|ending| {
            matches!(self.translate_bases(bases.iter().copied().chain(ending)).next(), None | Some(STOP | UNKNOWN))
        })
    }

    /// Yields the residue of each whole codon of `bases`.
    pub(crate) fn translate_bases(
        self,
        mut bases: impl Iterator<Item = u8> + Clone,
    ) -> impl Iterator<Item = u8> + Clone {
        let table = match self {
            Self::Standard => b"FFLLSSSSYY**CC*WLLLLPPPPHHQQRRRRIIIMTTTTNNKKSSRRVVVVAAAADDEEGGGG",
            Self::VertebrateMitochondrial => b"FFLLSSSSYY**CCWWLLLLPPPPHHQQRRRRIIMMTTTTNNKKSS**VVVVAAAADDEEGGGG",
        };
        std::iter::from_fn(move || {
            let digits = [bases.next()?, bases.next()?, bases.next()?].map(|base| BASE_DIGITS[usize::from(base)]);
            let index = digits.into_iter().fold(0, |index, digit| 4 * index + usize::from(digit));
            Some(table.get(index).copied().unwrap_or(UNKNOWN))
        })
    }
}

/// Parses residues that are all written with `code_length` letters, apart from a final `*` or `X` for a stop.
pub(crate) fn parse_residues(text: &str, code_length: usize) -> Option<Vec<u8>> {
    let codes = text.strip_suffix(['*', 'X', 'x']);
    let parse_code = |code: &[u8]| match code {
        [letter] => LETTERS.iter().copied().find(|other| other.eq_ignore_ascii_case(letter)),
        _ => NAMES.split('|').position(|name| name.as_bytes().eq_ignore_ascii_case(code)).map(|index| LETTERS[index]),
    };
    let residues = codes.unwrap_or(text).as_bytes().chunks(code_length).map(parse_code);
    residues.chain(codes.map(|_| Some(STOP))).collect()
}

pub(crate) fn get_residue_name(residue: u8) -> &'static str {
    LETTERS.iter().position(|&letter| letter == residue).map_or("Xaa", |index| &NAMES[4 * index..][..3])
}

pub(crate) fn can_be_equal(left: u8, right: u8) -> bool {
    left == right || left == UNKNOWN || right == UNKNOWN
}

/// Returns `protein` with `inserted` in place of `range`, up to its first stop.
pub(crate) fn replace_residues(protein: &[u8], range: std::ops::Range<usize>, inserted: &[u8]) -> Vec<u8> {
    let prefix = &protein[..range.start];
    match inserted.iter().position(|&residue| residue == STOP) {
        _ if prefix.last() == Some(&STOP) => prefix.to_vec(),
        Some(stop_index) => [prefix, &inserted[..=stop_index]].concat(),
        None => [prefix, inserted, &protein[range.end..]].concat(),
    }
}
