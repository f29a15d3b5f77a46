//! Where one VCF file supports an "absent", from the API's definitions. It shares no code with the service.

use crate::full_scan::{
    VariantKey, build_key, get_sample_field, has_call_or_block, lacks_reads, parse_genotype, parse_info,
};

pub fn is_structural((_, reference, alternate, _): &VariantKey) -> bool {
    alternate.contains(['<', '[', ']', '.']) || reference.len().abs_diff(alternate.len()) >= 50
}

fn is_unspecified(columns: &[&str]) -> bool {
    ["<*>", "<NON_REF>", "<X>"].contains(&columns[4]) && columns.get(8).is_some_and(|keys| keys.starts_with("GT"))
}

/// Returns the contig and the bounds of each interval in which a line shows a variant that has no row there: a breakend's
/// mate and junction, the bases that a long insertion may copy, a call of an unspecified allele, and CIPOS and CIEND.
fn list_possible_intervals(columns: &[&str]) -> Vec<(String, u64, u64)> {
    let (contig, position): (_, u64) = (columns[0], columns[1].parse().unwrap());
    let offsets = ["CIPOS", "CIEND"].into_iter().flat_map(|key| parse_info(columns[7], key)).flatten();
    let margin = offsets.map(i64::unsigned_abs).max().unwrap_or(0);
    let end = Record::parse(columns, false).end;
    let find_interval = |(allele_index, allele): (_, &str)| {
        let is_called = |index| parse_genotype(columns, index).contains(&allele_index);
        if let Some((mate_contig, mate)) = allele.split(['[', ']']).nth(1).and_then(|mate| mate.rsplit_once(':')) {
            let mate: u64 = mate.parse().ok()?;
            let other_end = if mate_contig == contig { position } else { mate };
            Some((mate_contig.into(), mate.min(other_end).saturating_sub(margin), mate.max(other_end) + margin))
        } else if allele.len() >= columns[3].len() + 50 {
            Some((contig.into(), position.saturating_sub(allele.len() as u64), end + allele.len() as u64))
        } else {
            let is_carried =
                ["<*>", "<NON_REF>"].contains(&allele) && (0..columns.len().saturating_sub(9)).any(is_called);
            is_carried.then(|| (contig.into(), position, end))
        }
    };
    let breakpoints =
        [position, end].map(|position| (contig.into(), position.saturating_sub(margin), position + margin));
    let breakpoints = breakpoints.into_iter().filter(|_| margin > 0);
    (1..).zip(columns[4].split(',')).filter_map(find_interval).chain(breakpoints).collect()
}

struct Record {
    contig: String,
    start: u64,
    end: u64,
    is_block: bool,
    is_structural: bool,
    shows_structural_caller: bool,
    is_called: bool,
}

impl Record {
    fn parse(columns: &[&str], is_gvcf: bool) -> Self {
        let keys: Vec<_> = (0..columns[4].split(',').count()).filter_map(|index| build_key(columns, index)).collect();
        let start: u64 = columns[1].parse().unwrap();
        let block_end = parse_info(columns[7], "END")
            .pop()
            .flatten()
            .or((is_gvcf && is_unspecified(columns)).then_some(start as i64))
            .filter(|_| keys.is_empty() && columns[3].len() == 1);
        let has_copy_number =
            block_end.is_some() && columns.get(8).is_some_and(|keys| keys.split(':').any(|key| key == "CN"));
        let is_autosome = !["X", "Y", "M", "MT"].contains(&columns[0].trim_start_matches("chr"));
        let is_called = |index| {
            let has_value = |key, value| get_sample_field(columns, index, key) == Some(value);
            (!parse_genotype(columns, index).is_empty() || has_copy_number && is_autosome && has_value("CN", "2"))
                && !lacks_reads(columns, index)
                && !(block_end.is_some() && ["GQ", "DP", "MIN_DP"].iter().any(|key| has_value(key, "0")))
        };
        let ends = keys.iter().map(|key| key.3).chain(block_end.map(|end| end as u64));
        let is_large =
            |key: &VariantKey| key.2.contains(['<', '[', ']', '.']) || key.1.len().abs_diff(key.2.len()) >= 1000;
        Self {
            contig: columns[0].into(),
            start,
            end: ends.fold(start + columns[3].len() as u64 - 1, u64::max),
            is_block: block_end.is_some(),
            is_structural: has_copy_number
                || !keys.is_empty()
                    && keys.iter().all(|key| {
                        is_structural(key) || key.1.len() + key.2.len() > 2 && columns[7].contains("SVTYPE=")
                    }),
            shows_structural_caller: has_copy_number || keys.iter().any(is_large),
            is_called: (0..columns.len().saturating_sub(9)).any(is_called),
        }
    }
}

pub struct ScannedCoverage {
    pub sample_count: usize,
    possible_intervals: Vec<(String, u64, u64)>,
    records: Vec<Record>,
    /// For small and for structural variants.
    covers_type: [bool; 2],
    requires_call: [bool; 2],
}

impl ScannedCoverage {
    pub fn parse(text: &str) -> Self {
        let lines = text.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
        let lines: Vec<Vec<_>> = lines.map(|line| line.split('\t').collect()).collect();
        let is_next_base = |pair: &[Vec<&str>]| {
            pair.iter().all(|columns| is_unspecified(columns))
                && pair[1][1].parse() == Ok(pair[0][1].parse::<u64>().unwrap() + 1)
        };
        let is_gvcf =
            lines.windows(2).any(is_next_base) || lines.iter().any(|columns| Record::parse(columns, false).is_block);
        let has_people = lines.iter().any(|columns| columns.len() > 9 && (is_gvcf || has_call_or_block(columns)));
        let records: Vec<_> = lines.iter().map(|columns| Record::parse(columns, is_gvcf)).collect();
        let covers_small = records.iter().any(|record| !record.is_structural);
        let has_blocks =
            |is_structural| records.iter().any(|record| record.is_block && (is_structural || !record.is_structural));
        Self {
            covers_type: [covers_small, !covers_small || records.iter().any(|record| record.shows_structural_caller)],
            requires_call: [false, true].map(|is_structural| has_people && has_blocks(is_structural)),
            sample_count: lines.first().map_or(0, |columns| columns.len().saturating_sub(9)),
            possible_intervals: lines.iter().flat_map(|columns| list_possible_intervals(columns)).collect(),
            records,
        }
    }

    pub fn has_possible_interval(&self, contig: &str, (first, last): (u64, u64)) -> bool {
        self.possible_intervals.iter().any(|(other, start, end)| other == contig && *start <= last && *end >= first)
    }

    pub fn covers_small_variants(&self) -> bool {
        self.covers_type[0]
    }

    /// Returns whether somebody is called or assumed to be reference in `first..=last`, apart from a variant's own lines.
    pub fn has_genotypes(&self, contig: &str, (first, last): (u64, u64), is_structural: bool) -> bool {
        let records: Vec<_> = self.records.iter().filter(|record| record.contig == contig).collect();
        let mut overlapping = records.iter().filter(|record| record.start <= last && record.end >= first);
        if self.requires_call[usize::from(is_structural)] {
            return self.covers_type[usize::from(is_structural)] && overlapping.any(|record| record.is_called);
        }
        let is_in_gap = records.len() >= 1000 && overlapping.next().is_none() && {
            let previous_end = records.iter().map(|record| record.end).filter(|&end| end < first).max().unwrap_or(0);
            let next_start = records.iter().map(|record| record.start).find(|&start| start > last).unwrap_or(u64::MAX);
            let min_length = 1000 * (records[records.len() - 1].start - records[0].start) / (records.len() as u64 - 1);
            next_start - previous_end - 1 > min_length.max(10_000)
        };
        self.covers_type[usize::from(is_structural)] && !is_in_gap
    }
}
