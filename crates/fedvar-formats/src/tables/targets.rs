//! The targets of an exome or a panel, from a BED file.

use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::bed::parse_bed;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::merge_intervals;
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_protocol::dataset::Targets;

use super::{TableError, decode_text};

pub(super) const MAX_TARGET_COUNT: usize = 1_000_000;

/// `resolve_key` returns the contig of a name. Targets in the pseudoautosomal regions of Y also apply to X.
pub fn parse_targets(
    bytes: &[u8],
    resolve_key: impl Fn(&str) -> ContigKey,
    assembly: Option<HumanAssembly>,
) -> Result<Targets, TableError> {
    let text = decode_text(bytes)?;
    let lines = parse_bed(&text)?;
    if !(1..=MAX_TARGET_COUNT).contains(&lines.len()) {
        return Err(TableError::TargetCount(lines.len()));
    }
    let mut targets = Targets::new();
    for (contig_name, interval) in lines {
        let key = resolve_key(contig_name);
        let regions =
            assembly.filter(|_| key.as_str() == "Y").into_iter().flat_map(PseudoautosomalRegion::list_regions);
        for moved_interval in regions.filter_map(|region| region.move_to_x(interval)) {
            targets.entry(ContigKey::new("X")).or_default().push(moved_interval);
        }
        targets.entry(key).or_default().push(interval);
    }
    Ok(targets.into_iter().map(|(contig, intervals)| (contig, merge_intervals(intervals))).collect())
}
