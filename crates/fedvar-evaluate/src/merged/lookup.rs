//! Answers the lookup of one small variant from a merged block.

use std::ops::Range;

use fedvar_genome::ambiguity::compute_affected_bases;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::haplotype::CompositeSearch;
use fedvar_genome::interval::Interval;
use fedvar_genome::matching::VariantMatcher;
use fedvar_genome::normalize::{AlleleKind, ContigSequence, classify_allele};
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::{TypeSet, VariantClass};

use super::MergedBlock;
use super::composites::NearbyAlleles;
use crate::answer::LookupResult;
use crate::baseline::create_unlisted_result;
use crate::composite_query::CompositeQuery;
use crate::counts::VariantCounts;
use crate::key::RowKey;
use crate::long_repeats::RepeatIndels;
use crate::sample_set::SampleSet;

/// A lookup without a filter or groups.
pub struct BlockQuery<'a> {
    pub contig: &'a ContigKey,
    pub sequence: Option<&'a dyn ContigSequence>,
    pub variant: &'a Variant,
    /// See [`crate::Lookup::neighborhood`].
    pub neighborhood: Option<Interval>,
    pub pass_only: bool,
    /// See [`crate::EvaluationOptions::is_existence_test`].
    pub is_existence_test: bool,
}

/// What one row of a part means for a lookup.
enum Finding {
    /// The counts of the query's own row, minus the baseline.
    Listed(VariantCounts),
    /// Another variant overlaps the query. It has a hash if it exists, and leaves some people without the query's bases.
    Overlapping { hash: Option<u64>, deleted_count: i64 },
    /// Only the workers can tell.
    Unknown,
}

/// What all parts share of a lookup.
struct LookupTarget<'a> {
    block: &'a MergedBlock,
    query: &'a BlockQuery<'a>,
    key: RowKey<'a>,
    types: TypeSet,
    affected_bases: Interval,
    repeat_indels: Option<RepeatIndels>,
    /// Those of every base on which the baseline depends.
    tiles: Range<usize>,
}

/// One query's lookup in a block.
pub struct BlockLookup<'a> {
    target: LookupTarget<'a>,
    /// Sorted by part.
    findings: Vec<(usize, Finding)>,
    parts_with_findings: SampleSet,
    parts_with_hidden_calls: SampleSet,
    nearby: &'a NearbyAlleles,
    parts_with_alleles: SampleSet,
    search: Option<CompositeSearch<'a>>,
}

impl MergedBlock {
    /// Calls `use_lookup` and returns true if the query is a small, spelled variant inside the block.
    pub fn prepare_lookup(&self, query: &BlockQuery<'_>, use_lookup: impl FnOnce(&mut BlockLookup<'_>)) -> bool {
        let &BlockQuery { contig, sequence, variant, neighborhood, .. } = query;
        let key = RowKey::from_query(variant, sequence);
        let matcher = VariantMatcher::new(contig, variant, None, sequence).with_neighborhood(neighborhood);
        let (types, affected_bases) = (key.classify(), compute_affected_bases(variant, sequence));
        let is_small = TypeSet::SMALL.contains(types) && classify_allele(key.alternate) == AlleleKind::Sequence;
        if !is_small || !self.interval.contains(matcher.get_interval().extend_right(1)) {
            return false;
        }
        let Some(tiles) = self.baselines.find_tiles(key.get_certain_interval().enclose(affected_bases)) else {
            return false;
        };
        let repeat_indels = RepeatIndels::from_key(&key);
        let target = LookupTarget { block: self, query, key, types, affected_bases, repeat_indels, tiles };
        let (findings, own_index) = target.list_findings(&matcher);
        let composite_query = CompositeQuery::from_variant(&matcher, sequence);
        let nearby = &composite_query.map(|query| NearbyAlleles::new(self, query, own_index)).unwrap_or_default();
        use_lookup(&mut BlockLookup {
            target,
            parts_with_findings: findings.iter().map(|finding| finding.0 as u32).collect(),
            findings,
            parts_with_hidden_calls: match query.pass_only {
                true => self.list_parts_with_hidden_calls(matcher.get_interval()),
                false => SampleSet::default(),
            },
            nearby,
            parts_with_alleles: nearby.list_part_indexes().map(|index| index as u32).collect(),
            search: composite_query.map(|query| query.create_search(&nearby.alleles)),
        });
        true
    }
}

impl BlockLookup<'_> {
    /// Returns the result of a part, unless that depends on individual people: on who has a witness, a related variant,
    /// another spelling or uncounted evidence.
    #[inline]
    pub fn look_up_part(&mut self, part_index: usize) -> Option<LookupResult> {
        let mut findings = &self.findings[..0];
        if self.parts_with_findings.contains(part_index as u32) {
            findings = &self.findings[self.findings.partition_point(|finding| finding.0 < part_index)..];
        }
        let findings = findings.iter().take_while(|finding| finding.0 == part_index);
        let result = self.target.compute_result(part_index, findings.map(|finding| &finding.1))?;
        if !result.counts.exists() && self.parts_with_hidden_calls.contains(part_index as u32) {
            return None;
        }
        let is_decided = self.target.query.is_existence_test && result.counts.exists();
        let search =
            self.search.as_mut().filter(|_| !is_decided && self.parts_with_alleles.contains(part_index as u32));
        (!search.is_some_and(|search| self.nearby.may_have_composite(search, part_index))).then_some(result)
    }
}

impl LookupTarget<'_> {
    /// Returns the findings with their parts, sorted by part and then by row, and the index of the query's own row.
    fn list_findings(&self, matcher: &VariantMatcher<'_>) -> (Vec<(usize, Finding)>, Option<usize>) {
        let (block, interval, mut findings, mut own_index) = (self.block, matcher.get_interval(), Vec::new(), None);
        for &part_index in &block.possible_part_indexes {
            let mut possible_intervals = block.parts[part_index as usize].find_possible_intervals(interval);
            let is_related = possible_intervals.any(|possible| matcher.relates_possible(possible));
            findings.extend(is_related.then_some((part_index as usize, Finding::Unknown)));
        }
        for row_index in block.select_rows(interval).iter_indexes() {
            let key = block.keys.get_key(row_index);
            let variant = key.to_variant();
            // The row has the attributes of all parts together, and an indel's relation can depend on those of each.
            let has_unknown_relation = key.has_info() && !TypeSet::SUBSTITUTIONS.contains(self.types);
            if variant == *self.query.variant {
                own_index = Some(row_index);
                block.visit_entries(row_index, |index, counts| {
                    findings.push((index, Finding::Listed(counts.to_counts())))
                });
            } else if has_unknown_relation
                || matcher.matches(&variant)
                || matcher.relate(self.query.contig, &variant, key.attributes).is_some()
            {
                block.visit_entries(row_index, |part_index, _| findings.push((part_index, Finding::Unknown)));
            } else if key.span.overlaps(self.key.span) {
                let (hash, is_deletion) = (key.compute_hash(), key.deletes_bases(self.affected_bases));
                block.visit_entries(row_index, |part_index, counts| {
                    let counts = counts.to_counts();
                    let exclusive_count = i64::from(counts.homozygous_count) + i64::from(counts.hemizygous_count);
                    let (hash, deleted_count) =
                        (counts.exists().then_some(hash), exclusive_count * i64::from(is_deletion));
                    findings.push((part_index, Finding::Overlapping { hash, deleted_count }));
                });
            }
        }
        findings.sort_by_key(|finding| finding.0);
        (findings, own_index)
    }

    /// Returns the result of a part, apart from composites.
    #[inline]
    fn compute_result<'f>(
        &self,
        part_index: usize,
        findings: impl Iterator<Item = &'f Finding>,
    ) -> Option<LookupResult> {
        let (baselines, baseline) = (&self.block.baselines, &self.block.parts[part_index].baseline);
        let unlisted_count = baselines.count_unlisted_people(part_index, self.tiles.clone());
        let find_cursor = || baselines.find_cursor(part_index, self.key.span.start.min(self.affected_bases.start));
        let mut result = match unlisted_count {
            Some(person_count) => create_unlisted_result(person_count),
            None => baseline.as_view().look_up(find_cursor(), &self.key, self.types)?,
        };
        result.counts += baseline.get_repeat_counts(self.repeat_indels);
        let mut excluded_count = 0;
        for finding in findings {
            match *finding {
                Finding::Listed(counts) if counts.has_uncounted_evidence() => return None,
                Finding::Listed(counts) => {
                    result.counts += counts;
                    result.is_listed = true;
                }
                Finding::Overlapping { hash, deleted_count } => {
                    result.overlapping_variants.extend(hash);
                    excluded_count += deleted_count;
                }
                Finding::Unknown => return None,
            }
        }
        result.has_witness = result.counts.has_genotypes();
        if result.counts.exists() {
            result.overlapping_variants.clear();
            return Some(result);
        }
        if self.types == VariantClass::Snv.into() && !result.is_listed && excluded_count == 0 {
            return Some(result);
        }
        excluded_count += if result.is_listed { result.counts.missing_sample_count.into() } else { 0 };
        result.has_witness = match unlisted_count {
            Some(0) => false,
            Some(person_count) => (i64::from(person_count) > excluded_count).then_some(true)?,
            None => {
                let (baseline, bases) = (baseline.as_view(), self.affected_bases);
                baseline.find_witness_from(find_cursor(), bases, self.types, excluded_count).ok()??
            }
        };
        // Counts do not tell a complete call on the variant's line from a half call.
        (result.has_witness || !result.is_listed || result.counts.called_sample_count <= 0).then_some(result)
    }
}
