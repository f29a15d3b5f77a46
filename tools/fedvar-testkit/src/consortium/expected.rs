//! Expected answers, from totals of the model's calls. No summary is decoded for them.

use std::collections::BTreeMap;

use fedvar_genome::interval::Interval;
use fixedbitset::FixedBitSet;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::calls::{CohortCalls, HOMOZYGOUS, MISSING};
use super::genome::{Allele, CELL_COUNT, CELL_LENGTH, PERIOD, SLOT_COUNT, align_to_cells, is_exonic, iter_exons};
use super::layout::{Assay, Cohort, Layout};
use crate::model::calls::{Call, Record};
use crate::model::genome::Contig;
use crate::oracle::{Counts, Row};

/// The included people of one dataset on the lines of one variant.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct VariantTotals {
    carrier_count: u32,
    homozygous_count: u32,
    called_count: u32,
    /// Those of the called people who are missing at the affected base, on the line of another variant.
    resolved_count: u32,
}

/// The included people of one dataset at one base.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct BaseTotals {
    missing_count: u32,
    /// Those whose gVCF has a variant's line there, in place of a block.
    line_count: u32,
}

#[derive(Serialize, Deserialize)]
struct CellTotals {
    cell_index: u64,
    allele_count: u64,
    /// The cell's carriers by the distance in cells to their previous variant, in descending distance.
    carrier_counts: Vec<(u64, u32)>,
}

/// The totals of one dataset in one period.
#[derive(Serialize, Deserialize)]
pub(super) struct CohortTotals {
    variants: Vec<(Allele, VariantTotals)>,
    /// With their positions.
    bases: Vec<(u64, BaseTotals)>,
    cells: Vec<CellTotals>,
}

fn find_cell(allele: Allele) -> u64 {
    (allele.get_span().start - 1) / CELL_LENGTH
}

impl CohortTotals {
    pub fn new(cohort: &Cohort, calls: &CohortCalls) -> Self {
        let (mut variants, mut bases) = (Vec::new(), BTreeMap::<u64, BaseTotals>::new());
        let included_count = cohort.count_included_people();
        for (allele, record) in &calls.records {
            let included_calls = record.calls.iter().filter(|call| !cohort.is_withdrawn(call.sample_index));
            let count_calls = |genotype| included_calls.clone().filter(|call| call.genotype == genotype).count() as u32;
            let (span, missing_count) = (allele.get_span(), count_calls(MISSING));
            let carrier_count = included_calls.clone().count() as u32 - missing_count;
            let called_count = if cohort.has_reference_blocks { carrier_count } else { included_count - missing_count };
            let homozygous_count = count_calls(HOMOZYGOUS);
            variants
                .push((*allele, VariantTotals { carrier_count, homozygous_count, called_count, resolved_count: 0 }));
            if cohort.has_reference_blocks {
                (span.start..=span.end)
                    .for_each(|position| bases.entry(position).or_default().line_count += carrier_count);
            } else if missing_count > 0 {
                bases.entry(span.start).or_default().missing_count = missing_count;
            }
        }
        for (allele, totals) in variants.iter_mut().filter(|(allele, _)| allele.is_deletion()) {
            totals.resolved_count = bases.get(&allele.get_span().end).map_or(0, |base| base.missing_count);
        }
        let dropouts = (0..).zip(&calls.dropouts).filter(|&(person, _)| !cohort.is_withdrawn(person));
        for dropout in dropouts.filter_map(|(_, dropout)| *dropout) {
            (dropout.start..=dropout.end).for_each(|position| bases.entry(position).or_default().missing_count += 1);
        }
        Self { variants, bases: bases.into_iter().collect(), cells: total_cells(cohort, calls) }
    }
}

fn iter_carriers<'a>(cohort: &Cohort, records: &'a [(Allele, Record)]) -> impl Iterator<Item = &'a Call> {
    let calls = records.iter().flat_map(|(_, record)| &record.calls);
    calls.filter(|call| call.genotype != MISSING && !cohort.is_withdrawn(call.sample_index))
}

fn total_cells(cohort: &Cohort, calls: &CohortCalls) -> Vec<CellTotals> {
    let cells = || calls.records.chunk_by(|left, right| find_cell(left.0) == find_cell(right.0));
    // By person, the last cell with a variant. The first pass is the period before that of the second.
    let mut last_cells = vec![0; cohort.person_count as usize];
    for records in cells() {
        iter_carriers(cohort, records)
            .for_each(|call| last_cells[call.sample_index as usize] = find_cell(records[0].0));
    }
    let total_cell = |records: &[(Allele, Record)]| {
        let (cell_index, mut allele_count, mut counts) = (find_cell(records[0].0), 0, [0; CELL_COUNT as usize + 1]);
        for call in iter_carriers(cohort, records) {
            let last_cell = std::mem::replace(&mut last_cells[call.sample_index as usize], CELL_COUNT + cell_index);
            counts[(CELL_COUNT + cell_index - last_cell) as usize] += 1;
            allele_count += u64::from(call.genotype.count_copies(1));
        }
        let carrier_counts = (1..=CELL_COUNT).rev().map(|distance| (distance, counts[distance as usize]));
        CellTotals {
            cell_index,
            allele_count,
            carrier_counts: carrier_counts.filter(|&(_, count)| count > 0).collect(),
        }
    };
    cells().map(total_cell).collect()
}

/// The totals of all datasets. Each entry has the index of its dataset.
pub struct ExpectedTable {
    /// By allele.
    variants: Vec<Vec<(u32, VariantTotals)>>,
    /// By position in the first period.
    bases: Vec<Vec<(u32, BaseTotals)>>,
    /// By dataset.
    cells: Vec<Vec<CellTotals>>,
    /// The alleles with a carrier outside the panels, which therefore exist in every period.
    shared_alleles: FixedBitSet,
}

impl ExpectedTable {
    pub(super) fn new(layout: &Layout, totals: Vec<CohortTotals>) -> Self {
        let allele_count = PERIOD as usize * SLOT_COUNT as usize;
        let mut table = Self {
            variants: vec![Vec::new(); allele_count],
            bases: vec![Vec::new(); PERIOD as usize + 1],
            cells: Vec::new(),
            shared_alleles: FixedBitSet::with_capacity(allele_count),
        };
        for (cohort, totals) in layout.cohorts.iter().zip(totals) {
            for (Allele(index), variant) in totals.variants {
                table.variants[index as usize].push((cohort.index as u32, variant));
                if cohort.assay != Assay::Panel && variant.carrier_count > 0 {
                    table.shared_alleles.insert(index as usize);
                }
            }
            for (position, base) in totals.bases {
                table.bases[position as usize].push((cohort.index as u32, base));
            }
            table.cells.push(totals.cells);
        }
        table
    }

    /// Returns the first allele from `allele` on, cyclically, that is in every period, or else a substitution that is not.
    pub fn find_allele(&self, allele: Allele, is_present: bool) -> Allele {
        let alleles = (allele.0..self.shared_alleles.len() as u32).chain(0..allele.0).map(Allele);
        let mut alleles = alleles.filter(|allele| is_present || !allele.is_deletion());
        alleles.find(|allele| self.shared_alleles[allele.0 as usize] == is_present).unwrap_or(allele)
    }
}

/// Answers queries on one contig, over the sites that are included.
pub struct ContigOracle<'a> {
    pub layout: &'a Layout,
    pub table: &'a ExpectedTable,
    pub contig: &'a Contig,
    /// By site.
    pub is_site_included: Vec<bool>,
}

/// The datasets that cover the exonic or the other bases of one period.
pub struct Coverage {
    period_index: u64,
    /// By dataset.
    is_covered: Vec<bool>,
    /// The counts of a variant at a base where nobody has a line or is missing.
    baseline: Counts,
}

#[derive(Default)]
pub struct RegionCounts {
    /// By site.
    pub carrier_counts: Vec<u64>,
    pub allele_count: u64,
    pub sample_count: u64,
}

impl ContigOracle<'_> {
    pub fn find_coverage(&self, position: u64) -> Coverage {
        self.build_coverage((position - 1) / PERIOD, is_exonic(position))
    }

    fn build_coverage(&self, period_index: u64, is_exonic: bool) -> Coverage {
        let mut baseline = Counts::default();
        let add_cohort = |cohort: &Cohort| {
            let is_targeted =
                cohort.assay == Assay::Genome || is_exonic && cohort.has_period(self.contig.index, period_index);
            let is_covered = is_targeted && self.is_site_included[cohort.site_index];
            let count = match cohort.has_reference_blocks {
                true => &mut baseline.called_sample_count,
                false => &mut baseline.unlisted_sample_count,
            };
            *count += if is_covered { cohort.count_included_people().into() } else { 0 };
            is_covered
        };
        let is_covered = self.layout.cohorts.iter().map(add_cohort).collect();
        Coverage { period_index, is_covered, baseline }
    }

    fn iter_listings(&self, coverage: &Coverage, allele: Allele) -> impl Iterator<Item = (&Cohort, VariantTotals)> {
        let entries =
            self.table.variants[allele.0 as usize].iter().filter(|entry| coverage.is_covered[entry.0 as usize]);
        entries.map(|&(index, totals)| (&self.layout.cohorts[index as usize], totals))
    }

    pub fn has_carrier(&self, coverage: &Coverage, allele: Allele) -> bool {
        self.iter_listings(coverage, allele).any(|(_, totals)| totals.carrier_count > 0)
    }

    pub fn count_variant(&self, coverage: &Coverage, allele: Allele) -> Counts {
        let mut counts = coverage.baseline;
        let bases = self.table.bases[allele.get_span().end as usize].iter();
        for &(index, base) in bases.filter(|entry| coverage.is_covered[entry.0 as usize]) {
            let [missing_count, line_count] = [base.missing_count, base.line_count].map(u64::from);
            counts.missing_sample_count += missing_count;
            if self.layout.cohorts[index as usize].has_reference_blocks {
                counts.called_sample_count -= missing_count + line_count;
                counts.unlisted_sample_count += line_count;
            } else {
                counts.unlisted_sample_count -= missing_count;
            }
        }
        for (_, totals) in self.iter_listings(coverage, allele) {
            counts.carrier_count += u64::from(totals.carrier_count);
            counts.homozygous_count += u64::from(totals.homozygous_count);
            counts.called_sample_count += u64::from(totals.called_count);
            counts.missing_sample_count -= u64::from(totals.resolved_count);
            counts.unlisted_sample_count -= u64::from(totals.called_count - totals.resolved_count);
        }
        Counts {
            allele_count: counts.carrier_count + counts.homozygous_count,
            allele_number: 2 * counts.called_sample_count,
            ..counts
        }
    }

    /// Returns the carriers of a variant by site.
    pub fn count_site_carriers(&self, coverage: &Coverage, allele: Allele) -> Vec<u64> {
        let mut counts = vec![0; self.layout.sites.len()];
        self.iter_listings(coverage, allele)
            .for_each(|(cohort, totals)| counts[cohort.site_index] += u64::from(totals.carrier_count));
        counts
    }

    /// Visits the existing variants that overlap `interval`, in the order of rows.
    pub fn visit_variants(&self, interval: Interval, mut visit: impl FnMut(&Coverage, Allele)) {
        for period_index in (interval.start - 1) / PERIOD..interval.end.div_ceil(PERIOD) {
            let coverages = [false, true].map(|is_exonic| self.build_coverage(period_index, is_exonic));
            let period_start = period_index * PERIOD;
            for position in (interval.start - 1).max(period_start + 1)..=interval.end.min(period_start + PERIOD) {
                let coverage = &coverages[usize::from(is_exonic(position))];
                for allele in (0..SLOT_COUNT).map(|slot| Allele::new(position, slot)) {
                    if period_start + allele.get_span().end >= interval.start && self.has_carrier(coverage, allele) {
                        visit(coverage, allele);
                    }
                }
            }
        }
    }

    /// Returns the first `max_row_count` rows of `interval`, and the number of all.
    pub fn list_rows(&self, interval: Interval, max_row_count: usize) -> (Vec<Row>, u64) {
        let (mut rows, mut row_count) = (Vec::new(), 0);
        self.visit_variants(interval, |coverage, allele| {
            row_count += 1;
            if rows.len() < max_row_count {
                let carried_listings =
                    self.iter_listings(coverage, allele).filter(|(_, totals)| totals.carrier_count > 0);
                let variant = allele.build_variant(self.contig, coverage.period_index);
                rows.push(Row {
                    position: variant.position,
                    reference: variant.reference,
                    alternate: variant.alternate,
                    end: variant.end,
                    site_count: carried_listings.map(|(cohort, _)| cohort.site_index).dedup().count() as u64,
                    counts: self.count_variant(coverage, allele),
                });
            }
        });
        (rows, row_count)
    }

    /// # Panics
    /// Unless `interval` is a run of cells.
    pub fn count_region(&self, interval: Interval) -> RegionCounts {
        assert_eq!(interval, align_to_cells(interval), "the region is no run of cells");
        let cells = (interval.start - 1) / CELL_LENGTH..interval.end / CELL_LENGTH;
        let periods = cells.start / CELL_COUNT..cells.end.div_ceil(CELL_COUNT);
        let exonic_periods =
            periods.clone().filter(|&index| iter_exons(index).any(|exon| exon.overlaps(interval))).collect_vec();
        let mut counts = RegionCounts { carrier_counts: vec![0; self.layout.sites.len()], ..RegionCounts::default() };
        for cohort in self.layout.cohorts.iter().filter(|cohort| self.is_site_included[cohort.site_index]) {
            let has_period = |&index: &u64| cohort.has_period(self.contig.index, index);
            if cohort.assay != Assay::Genome && !exonic_periods.iter().any(has_period) {
                continue;
            }
            counts.sample_count += u64::from(cohort.count_included_people());
            // The dataset's periods are equal, so those that it has in the region can be taken as consecutive.
            let mut earlier_cell_count = 0;
            for period_index in periods.clone().filter(has_period) {
                let period_start = period_index * CELL_COUNT;
                let period_cells = cells.start.saturating_sub(period_start)..CELL_COUNT.min(cells.end - period_start);
                for cell in self.table.cells[cohort.index].iter().filter(|cell| period_cells.contains(&cell.cell_index))
                {
                    let distance_to_start = earlier_cell_count + cell.cell_index - period_cells.start;
                    let new_carriers = cell.carrier_counts.iter().take_while(|entry| entry.0 > distance_to_start);
                    counts.carrier_counts[cohort.site_index] +=
                        new_carriers.map(|entry| u64::from(entry.1)).sum::<u64>();
                    counts.allele_count += cell.allele_count;
                }
                earlier_cell_count += period_cells.end - period_cells.start;
            }
        }
        counts
    }
}
