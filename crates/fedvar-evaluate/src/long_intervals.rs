//! The table of one contig's long possible intervals, with their people.

use fedvar_genome::contig::ContigKey;
use fedvar_genome::possible_interval::{PossibleInterval, PossibleKey};
use serde::{Deserialize, Serialize};

use crate::EvaluateError;
use crate::block::Row;
use crate::call::{Genotype, SitesOnlyEvidence};
use crate::sample_set::{SampleSet, SetDecoder};
use crate::strata::Strata;

/// The call, on a possible row, of a carrier of its record. Such a row has no copies, so no total includes it.
pub const POSSIBLE_CARRIER: Genotype = Genotype::REFERENCE;
/// The call of each person who has no call on that record. Nobody else is on the row.
pub const UNCALLED_POSSIBLE_CARRIER: Genotype = Genotype::new(0, false, 1);

/// One possible row, for the contig of its interval. Several can have the same interval.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LongInterval {
    pub possible: PossibleInterval,
    pub is_passing: bool,
    pub(crate) has_sites_only_line: bool,
    /// The encoded sets of the carriers, and of the people without a call.
    pub(crate) sets: Vec<u8>,
}

impl LongInterval {
    /// Returns the entry for `key` after the contig of its table, unless the interval is short.
    pub fn new(key: PossibleKey, has_sites_only_line: bool, people: &[SampleSet; 2]) -> Option<(ContigKey, Self)> {
        let (PossibleKey { possible, is_passing, origin }, mut sets) = (key, Vec::new());
        people.iter().for_each(|people| people.encode(&mut sets));
        Some((origin?.0, Self { possible, is_passing, has_sites_only_line, sets }))
    }

    /// Does [`Self::new`] for a row of [`crate::Detail::Calls`].
    pub fn from_row(row: &Row<'_>, strata: &Strata) -> Result<Option<(ContigKey, Self)>, EvaluateError> {
        let Some(key) = row.key.parse_possible().filter(|key| key.origin.is_some()) else { return Ok(None) };
        let mut people = <[SampleSet; 2]>::default();
        row.visit_people(strata, &mut SetDecoder::default(), |person, class| {
            people[usize::from(class.call.get_genotype(false) != Some(POSSIBLE_CARRIER))].insert(person.0);
        })?;
        Ok(Self::new(key, row.sites_only_evidence != SitesOnlyEvidence::None, &people))
    }
}
