//! Pages of keys: the variants that start in an interval, each with a few bits in place of its counts.

use fedvar_evaluate::{EvaluateError, Row, RowKey};
use fedvar_genome::interval::Interval;

/// What the lines of a variant show about all people of a summary.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyBits(u8);

const HAS_CARRIER: u8 = 1;
const HAS_UNCOUNTED_EVIDENCE: u8 = 2;
const IS_LISTED: u8 = 4;
const HAS_CALL: u8 = 8;
/// The bits above are repeated from this one on, for the lines that pass FILTER.
const PASSING_SHIFT: u8 = 4;

const CARRIED: u8 = HAS_CARRIER | IS_LISTED | HAS_CALL;
const CALLED: u8 = IS_LISTED | HAS_CALL;
/// The values that a key's two row flags stand for. After the fourth, a byte follows.
const FREQUENT_BITS: [u8; 3] = [CARRIED | CARRIED << PASSING_SHIFT, CARRIED, CALLED | CALLED << PASSING_SHIFT];

impl KeyBits {
    fn from_row(row: &Row<'_>) -> Result<Self, EvaluateError> {
        let mut bits = 0;
        for (pass_only, shift) in [(false, 0), (true, PASSING_SHIFT)] {
            bits |= (HAS_UNCOUNTED_EVIDENCE * u8::from(row.has_uncounted_evidence(pass_only)?)) << shift;
            row.visit_classes(|class, _| {
                if let Some(genotype) = class.call.get_genotype(pass_only) {
                    let carrier_bit = HAS_CARRIER * u8::from(genotype.copy_count > 0);
                    bits |= (IS_LISTED | carrier_bit | (HAS_CALL * u8::from(genotype.called_count > 0))) << shift;
                }
                Ok(())
            })?;
        }
        Ok(Self(bits))
    }

    fn has_bit(self, bit: u8, pass_only: bool) -> bool {
        self.0 & if pass_only { bit << PASSING_SHIFT } else { bit } != 0
    }

    pub fn has_carrier(self, pass_only: bool) -> bool {
        self.has_bit(HAS_CARRIER, pass_only)
    }

    pub fn has_uncounted_evidence(self, pass_only: bool) -> bool {
        self.has_bit(HAS_UNCOUNTED_EVIDENCE, pass_only)
    }

    /// Returns whether somebody is on a line of the variant.
    pub fn is_listed(self, pass_only: bool) -> bool {
        self.has_bit(IS_LISTED, pass_only)
    }

    /// Returns whether somebody is called on a line of the variant.
    pub fn has_call(self, pass_only: bool) -> bool {
        self.has_bit(HAS_CALL, pass_only)
    }
}

/// Appends the key of `row`, and advances `position`, which starts as the page's first, to its own.
pub(super) fn encode_key(row: &Row<'_>, position: &mut u64, output: &mut Vec<u8>) -> Result<(), EvaluateError> {
    let KeyBits(bits) = KeyBits::from_row(row)?;
    let code = FREQUENT_BITS.iter().position(|&frequent_bits| frequent_bits == bits);
    row.key.encode(code.unwrap_or(FREQUENT_BITS.len()) as u8, position, output);
    output.extend(code.is_none().then_some(bits));
    Ok(())
}

/// Visits the keys in `content`, the Keys page of `interval`. No key is repeated in a later page that it spans.
pub fn visit_keys<'a>(
    interval: Interval,
    mut content: &'a [u8],
    mut visit: impl FnMut(RowKey<'a>, KeyBits),
) -> Result<(), EvaluateError> {
    let mut position = interval.start;
    while !content.is_empty() {
        let malformed = EvaluateError::Malformed { position };
        let (key, code) = RowKey::decode(&mut content, &mut position).ok_or(malformed)?;
        let bits = FREQUENT_BITS.get(usize::from(code)).or_else(|| content.split_off_first());
        visit(key, KeyBits(*bits.filter(|_| position <= interval.end).ok_or(malformed)?));
    }
    Ok(())
}
