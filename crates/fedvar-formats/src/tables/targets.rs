//! The targets of an exome or a panel, from a BED file.

use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::bed::parse_bed;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{complement, intersect_intervals, merge_intervals};
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_genome::targets_format::TargetsFormat;
use fedvar_protocol::dataset::Targets;

use super::{TableError, decode_text};

pub(super) const MAX_TARGET_COUNT: usize = 1_000_000;

/// `resolve_key` returns the contig of a name. Targets in the pseudoautosomal regions of Y also apply to X.
pub fn parse_targets(
    bytes: &[u8],
    format: Option<&TargetsFormat>,
    resolve_key: impl Fn(&str) -> ContigKey,
    assembly: Option<HumanAssembly>,
) -> Result<Targets, TableError> {
    let text = decode_text(bytes)?;
    let lines = parse_bed(&text, format)?;
    if !(1..=MAX_TARGET_COUNT).contains(&lines.included.len()) {
        return Err(TableError::TargetCount(lines.included.len()));
    }
    let [mut targets, excluded] = [lines.included, lines.excluded].map(|lines| {
        let mut targets = Targets::new();
        for (contig_name, interval) in lines {
            targets.entry(resolve_key(contig_name)).or_default().push(interval);
        }
        targets.values_mut().for_each(|intervals| *intervals = merge_intervals(std::mem::take(intervals)));
        targets
    });
    for (key, gaps) in excluded {
        targets.entry(key).and_modify(|intervals| *intervals = intersect_intervals(intervals, &complement(&gaps)));
    }
    targets.retain(|_, intervals| !intervals.is_empty());
    let y_intervals = targets.get(&ContigKey::new("Y")).map_or(&[][..], Vec::as_slice);
    let regions = assembly.into_iter().flat_map(PseudoautosomalRegion::list_regions);
    let mut x_intervals: Vec<_> =
        regions.flat_map(|region| y_intervals.iter().filter_map(move |&interval| region.move_to_x(interval))).collect();
    if !x_intervals.is_empty() {
        x_intervals.extend(targets.remove(&ContigKey::new("X")).into_iter().flatten());
        targets.insert(ContigKey::new("X"), merge_intervals(x_intervals));
    }
    Ok(targets)
}
