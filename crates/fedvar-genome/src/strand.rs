//! Bases on the opposite strand.

/// Returns the reverse complement of IUPAC `bases`, in upper case.
pub fn reverse_complement(bases: &str) -> String {
    const CODES: &[u8] = b"ACRKBDHVMYGT";
    let complement_base = |base: u8| {
        let base = base.to_ascii_uppercase();
        char::from(CODES.iter().rev().position(|&code| code == base).map_or(base, |index| CODES[index]))
    };
    bases.bytes().rev().map(complement_base).collect()
}
