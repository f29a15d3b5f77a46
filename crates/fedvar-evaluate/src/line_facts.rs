//! The rare properties of a person's lines that do not fit in the bits of a [`crate::Call`].

use std::sync::Arc;

use fedvar_genome::varint::{read_varint, read_varint_u32, write_varint};

use crate::quality::CallQuality;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LineFact {
    /// The line calls the person, in a file whose profile shares the last profile bit and has this index.
    SharedBitProfile(u32),
    /// The person carries this structural ALT and another on one record. `genotype_hash` is equal for
    /// those ALTs, and identifies them with their copies.
    RecordCopies { genotype_hash: u64, copy_count: u8, called_count: u8 },
    /// The line has no GT, and its file has several columns, so any of them can be the carrier. `people_hash`
    /// identifies the people of the file.
    SharedEvidence { people_hash: u64 },
    /// It replaces `SharedEvidence` once a person of the file is withdrawn. The variant then neither exists nor is absent.
    /// It also marks an uncalled person who may be a carrier, as with CN 1 on X, which is a loss only for a female.
    WithdrawnEvidence,
    /// The FORMAT/PS of a call with a [`crate::Genotype::haplotype_index`].
    PhaseSet(u32),
    /// A homozygous call on X or Y has [`CallQuality::Low`] only by its depth, and this quality if the person is haploid.
    HaploidQuality(CallQuality),
    /// A carrier's haploid call on X became heterozygous by its CN. It is hemizygous if the person has one X.
    WidenedCarrier,
    /// A haploid call on X has CN 0. It stands for both copies if the person has two.
    NoCopies,
    /// A carrier's call of a loss or a gain on an autosome has one copy, and does not show whether there is a second.
    UnknownZygosity,
}

impl LineFact {
    pub(crate) fn get_haploid_quality(self) -> Option<CallQuality> {
        if let Self::HaploidQuality(quality) = self { Some(quality) } else { None }
    }

    pub(crate) fn get_phase_set(self) -> Option<u32> {
        if let Self::PhaseSet(phase_set) = self { Some(phase_set) } else { None }
    }
}

/// A sorted set of facts, each with whether its line passes FILTER.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct LineFacts(Option<Arc<Vec<(LineFact, bool)>>>);

impl FromIterator<(LineFact, bool)> for LineFacts {
    #[cold]
    fn from_iter<T: IntoIterator<Item = (LineFact, bool)>>(facts: T) -> Self {
        let mut facts = Vec::from_iter(facts);
        facts.sort_unstable();
        facts.dedup();
        Self((!facts.is_empty()).then(|| facts.into()))
    }
}

impl LineFacts {
    pub const NONE: Self = Self(None);

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (LineFact, bool)> {
        self.0.as_deref().map_or(&[][..], Vec::as_slice).iter().copied()
    }

    #[cold]
    pub fn encode(&self, output: &mut Vec<u8>) {
        write_varint(self.iter().count() as u64, output);
        for (fact, is_passing) in self.iter() {
            let mut write_code = |kind: u8| output.push(kind << 1 | u8::from(is_passing));
            match fact {
                LineFact::SharedBitProfile(index) => {
                    write_code(0);
                    write_varint(index.into(), output);
                }
                LineFact::RecordCopies { genotype_hash, copy_count, called_count } => {
                    write_code(1);
                    write_varint(genotype_hash, output);
                    output.extend([copy_count, called_count]);
                }
                LineFact::SharedEvidence { people_hash } => {
                    write_code(2);
                    write_varint(people_hash, output);
                }
                LineFact::WithdrawnEvidence => write_code(3),
                LineFact::HaploidQuality(quality) => write_code(5 + u8::from(quality == CallQuality::High)),
                LineFact::WidenedCarrier => write_code(7),
                LineFact::NoCopies => write_code(8),
                LineFact::UnknownZygosity => write_code(9),
                LineFact::PhaseSet(phase_set) => {
                    write_code(4);
                    write_varint(phase_set.into(), output);
                }
            }
        }
    }

    /// Returns `None` if the facts are malformed.
    #[cold]
    pub fn decode(input: &mut &[u8]) -> Option<Self> {
        let fact_count = read_varint(input)?;
        let read_fact = |_| {
            let code = *input.split_off_first()?;
            let fact = match code >> 1 {
                0 => LineFact::SharedBitProfile(read_varint_u32(input)?),
                1 => LineFact::RecordCopies {
                    genotype_hash: read_varint(input)?,
                    copy_count: *input.split_off_first()?,
                    called_count: *input.split_off_first()?,
                },
                2 => LineFact::SharedEvidence { people_hash: read_varint(input)? },
                3 => LineFact::WithdrawnEvidence,
                4 => LineFact::PhaseSet(read_varint_u32(input)?),
                5 => LineFact::HaploidQuality(CallQuality::Unknown),
                6 => LineFact::HaploidQuality(CallQuality::High),
                7 => LineFact::WidenedCarrier,
                8 => LineFact::NoCopies,
                9 => LineFact::UnknownZygosity,
                _ => return None,
            };
            Some((fact, code & 1 == 1))
        };
        (0..fact_count).map(read_fact).collect()
    }
}

/// Returns 64 bits of a hash of `parts` that is equal on every node.
pub(crate) fn compute_hash(parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> u64 {
    let mut hasher = blake3::Hasher::new();
    parts.into_iter().for_each(|part| _ = hasher.update(part.as_ref()));
    u64::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0])
}
