//! The targets of an exome or a panel, from a BED file.

use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::assembly_names::{find_conflict, identify_contig_assembly};
use fedvar_genome::bed::{parse_bed, parse_bed_line};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{complement, intersect_intervals, merge_intervals};
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_genome::targets_format::TargetsFormat;
use fedvar_lists::identify_header_assembly;
use fedvar_protocol::dataset::Targets;

use super::{TableError, decode_text};

pub(super) const MAX_TARGET_COUNT: usize = 1_000_000;
const MAX_HEADER_LINE_COUNT: usize = 10_000;

/// Returns the only assembly that the header of a targets file states. That of a lifted file names several.
pub fn find_stated_assembly(bytes: &[u8]) -> Option<&'static str> {
    let text = decode_text(bytes).ok()?;
    let is_header = |line: &&str| line.starts_with('@') || !matches!(parse_bed_line(line), Ok(Some(_)));
    let header = Vec::from_iter(text.lines().take_while(is_header).take(MAX_HEADER_LINE_COUNT));
    // The contigs of a Picard interval list decide, because its other lines can name the files of earlier steps.
    let identify_contig = |line: &&str| {
        let find_field = |tag| line.strip_prefix("@SQ")?.split('\t').find_map(|field| field.strip_prefix(tag));
        identify_contig_assembly(find_field("SN:")?, find_field("LN:")?.parse().ok())
    };
    let find_name = || identify_header_assembly(header.iter().filter(|line| !line.starts_with('@'))).ok()?.name;
    header.iter().find_map(identify_contig).or_else(find_name)
}

/// `resolve_key` returns the contig of a name. Targets in the pseudoautosomal regions of Y also apply to X.
pub fn parse_targets(
    bytes: &[u8],
    format: Option<&TargetsFormat>,
    resolve_key: impl Fn(&str) -> ContigKey,
    assembly: Option<HumanAssembly>,
) -> Result<Targets, TableError> {
    let text = decode_text(bytes)?;
    if let Some(conflict) = assembly.and_then(|assembly| find_conflict(find_stated_assembly(bytes)?, assembly.name())) {
        return Err(TableError::OtherAssembly(conflict));
    }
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
