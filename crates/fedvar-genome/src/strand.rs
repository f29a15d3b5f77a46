//! Bases on the opposite strand.

/// Returns the complement of an IUPAC code, in upper case.
pub fn complement_base(base: u8) -> u8 {
    const CODES: &[u8] = b"ACRKBDHVMYGT";
    let base = base.to_ascii_uppercase();
    CODES.iter().rev().position(|&code| code == base).map_or(base, |index| CODES[index])
}

/// Returns the reverse complement of IUPAC `bases`, in upper case.
pub fn reverse_complement(bases: &str) -> String {
    bases.bytes().rev().map(complement_base).map(char::from).collect()
}
