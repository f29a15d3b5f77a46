//! Finds the people whose nearby variants form a composite that is related to a variant or a region.

use fedvar_genome::haplotype::{Allele, CarriedAllele, MAX_CLUSTER_GAP, Owner, RegionTarget};
use fedvar_genome::interval::{Interval, intersect_intervals};
use fedvar_genome::matching::{Relation, VariantMatcher};
use fedvar_genome::variant::Variant;
use fedvar_genome::variant_type::{TypeSet, VariantClass};
use std::ops::ControlFlow;

use super::{Evaluator, visit_rows};
use crate::answer::{LookupResult, RelatedVariant};
use crate::block::{Block, Row};
use crate::carrier_partition::CarrierPartition;
use crate::composite_query::{CompositeQuery, list_region_edges};
use crate::operation::{Lookup, Selection};
use crate::sample_set::{SampleSet, SetDecoder};
use crate::{EvaluateError, Reason, SitesOnlyEvidence};

/// A region is searched in aligned tiles of this many bases, which bounds the memory and the time of each search.
const TILE_LENGTH: u64 = 512;

#[derive(Default)]
struct RelatedComposites {
    /// The variants that they consist of.
    variants: Vec<RelatedVariant>,
    /// There can be one that is not listed: it has a variant whose only evidence is withdrawn, or the search has reached a bound.
    has_unlisted_composite: bool,
}

impl Evaluator<'_> {
    /// Adds to `related_variants` the parts of the composites of several of `rows`, which are all that a lookup has
    /// selected, and leaves the query's own carriers out of each composite. Returns
    /// [`RelatedComposites::has_unlisted_composite`].
    pub(super) fn relate_composites(
        &self,
        lookup: &Lookup,
        matcher: &VariantMatcher<'_>,
        rows: &[Row<'_>],
        related_variants: &mut Vec<RelatedVariant>,
    ) -> Result<bool, EvaluateError> {
        let mut rows = self.select_existing_rows(rows)?;
        if rows.len() < 2 {
            return Ok(false);
        }
        let mut counted_rows = Vec::from_iter(rows.extract_if(.., |row| matcher.matches(&row.key.to_variant())));
        let (query_row_count, mut emptied_variants) = (counted_rows.len(), Vec::new());
        for related in related_variants.iter_mut().filter(|related| related.relation == Relation::Composite) {
            let Some(index) = rows.iter().position(|row| row.key.to_variant() == related.variant) else { continue };
            if query_row_count > 0 && related.carrier_count > 0 {
                let mut carriers = self.unite_carriers(&rows[index..=index])?;
                carriers.remove_all(&self.unite_carriers(&counted_rows[..query_row_count])?);
                related.carrier_count = carriers.count_samples() as u32;
                emptied_variants
                    .extend((carriers.is_empty() && !related.has_uncounted_evidence).then(|| related.variant.clone()));
            }
            counted_rows.push(rows.remove(index));
        }
        related_variants.retain(|related| !emptied_variants.contains(&related.variant));
        if lookup.has_no_composite {
            return Ok(false);
        }
        let Some(query) = CompositeQuery::from_variant(matcher, self.sequence) else { return Ok(false) };
        let mut composites = self.find_composites(query, &rows, &counted_rows)?;
        composites.variants.retain(|part| related_variants.iter().all(|related| related.variant != part.variant));
        related_variants.append(&mut composites.variants);
        related_variants.sort_by(|left, right| left.variant.cmp(&right.variant));
        Ok(composites.has_unlisted_composite)
    }

    /// The result has a reason if a composite in `blocks` is related to a kept variant of `region`.
    pub(super) fn search_region_composites(
        &self,
        region: Interval,
        blocks: &[Block],
    ) -> Result<LookupResult, EvaluateError> {
        let (query, mut rows) = (self.create_region_query(region), Vec::new());
        visit_rows(blocks, Selection::overlapping(query.get_row_interval()), |row| {
            rows.push(row);
            Ok(ControlFlow::Continue(()))
        })?;
        let rows = self.select_existing_rows(&rows)?;
        let composites =
            self.find_composites(query.include_long_alleles(rows.iter().map(|row| row.key)), &rows, &[])?;
        let is_related = composites.has_unlisted_composite || !composites.variants.is_empty();
        Ok(LookupResult {
            reasons: is_related.then_some(Reason::RelatedVariants).into_iter().collect(),
            ..LookupResult::default()
        })
    }

    pub(super) fn create_region_query(&self, interval: Interval) -> CompositeQuery<'_> {
        let (filter, frequent_variants) = (self.options.filter.as_deref(), &self.options.excluded_variants);
        let condition = self.options.consequences.as_deref().map(|filter| filter as _);
        let lists_frequent_composites = self.options.max_rare_carrier_count > 0;
        let region = RegionTarget { interval, filter, condition, frequent_variants, lists_frequent_composites };
        let query = CompositeQuery::from_region(region, self.sequence);
        if self.options.is_protein_target() { query.allow_extension() } else { query }
    }

    /// Appends the tiles in which the variants that the filter leaves out of `selection` can form a composite.
    pub(super) fn find_cluster_tiles(
        &self,
        selection: Selection,
        blocks: &[Block],
        tile_indexes: &mut Vec<u64>,
    ) -> Result<(), EvaluateError> {
        if self.options.filter.is_none() || !self.options.get_types().overlaps(TypeSet::SMALL) {
            return Ok(());
        }
        // A variant of the previous or the next selection can be adjacent to this one.
        let mut previous_end = selection.interval.start;
        visit_rows(blocks, selection, |row| {
            let class = VariantClass::from_alleles(row.key.reference, row.key.alternate, row.key.attributes);
            if class.is_small() && self.may_exist(&row)? {
                let interval = row.key.get_certain_interval();
                let reach = interval.extend_left(MAX_CLUSTER_GAP + 1).extend_right(MAX_CLUSTER_GAP + 1);
                let has_neighbor = reach.start <= previous_end || reach.end > selection.interval.end;
                if has_neighbor || class == VariantClass::Mnv || class.is_complex() {
                    let next_index = tile_indexes.last().map_or(0, |index| index + 1);
                    tile_indexes.extend((reach.start / TILE_LENGTH).max(next_index)..=reach.end / TILE_LENGTH);
                }
                previous_end = previous_end.max(interval.end);
            }
            Ok(ControlFlow::Continue(()))
        })
    }

    /// Returns the lookups that search for the composites of a `region` without a hit, given its
    /// [`crate::RegionAnswer::cluster_tile_indexes`]. Each has the reason `RelatedVariants` if it finds one.
    pub fn list_composite_searches(&self, region: Interval, tile_indexes: &[u64]) -> Vec<Lookup> {
        if self.options.is_count_only
            || !self.options.get_types().overlaps(TypeSet::SMALL)
            || region.end < self.options.min_end
        {
            return Vec::new();
        }
        let tiles = tile_indexes.iter().map(|index| Interval::new(index * TILE_LENGTH, (index + 1) * TILE_LENGTH - 1));
        let target_intervals = self.options.consequences.as_ref().and_then(|filter| filter.get_target_intervals());
        let mut parts = Vec::new();
        for interval in intersect_intervals(&[region], target_intervals.unwrap_or(&[region])) {
            parts.extend(tiles.clone().filter_map(|tile| tile.intersect(interval)).chain(list_region_edges(interval)));
        }
        parts.sort_unstable();
        parts.dedup();
        let create_lookup = |part: Interval| {
            let variant =
                Variant { position: part.start, reference: "N".into(), alternate: "N".into(), end: part.start };
            let interval = self.create_region_query(part).get_row_interval();
            Lookup { interval, composite_region: Some(part), ..Lookup::new(self.contig, variant, None, part) }
        };
        parts.into_iter().map(create_lookup).collect()
    }

    /// Returns whether anybody, whom the query need not count, can have the variant of `row`.
    fn may_exist(&self, row: &Row<'_>) -> Result<bool, EvaluateError> {
        let (pass_only, evidence) = (self.options.pass_only, row.sites_only_evidence);
        let mut may_exist = evidence.is_visible(pass_only) || evidence == SitesOnlyEvidence::Unconfirmed;
        row.visit_classes(|class, _| {
            may_exist |= class.call.get_copy_count(pass_only) > 0 || class.call.has_line_without_genotype(pass_only);
            Ok(())
        })?;
        Ok(may_exist)
    }

    fn select_existing_rows<'r>(&self, rows: &[Row<'r>]) -> Result<Vec<Row<'r>>, EvaluateError> {
        rows.iter()
            .filter_map(|row| self.may_exist(row).map(|may_exist| may_exist.then_some(*row)).transpose())
            .collect()
    }

    /// Returns the people of the query's groups who carry any of `rows`.
    fn unite_carriers(&self, rows: &[Row<'_>]) -> Result<SampleSet, EvaluateError> {
        let (mut carriers, mut decoder) = (SampleSet::default(), SetDecoder::default());
        rows.iter().try_for_each(|row| self.insert_carriers(row, &mut decoder, &mut carriers))?;
        Ok(match self.unite_groups() {
            Some(people) => carriers.intersect(&people),
            None => carriers,
        })
    }

    /// Returns whether one of the query's people can have all `rows` on one haplotype, and few enough of all people can.
    fn is_rare_composite(&self, rows: &[Row<'_>]) -> Result<bool, EvaluateError> {
        let count_carriers = |people: SampleSet| {
            let (mut partition, decoder) =
                (CarrierPartition::new(people, self.strata.number_count()), &mut SetDecoder::default());
            for (allele_index, row) in rows.iter().enumerate() {
                partition.add_row(allele_index, row, self.options.pass_only, decoder)?;
            }
            let groups = partition.iter_groups();
            let groups =
                groups.filter(|(alleles, _)| alleles.len() == rows.len() && CarriedAllele::may_be_in_cis(alleles));
            Ok::<u32, EvaluateError>(groups.map(|(_, person_count)| person_count).sum())
        };
        let mut all_people = SampleSet::default();
        self.insert_carriers(&rows[0], &mut SetDecoder::default(), &mut all_people)?;
        if let Some(withdrawn) = self.groups.and_then(|groups| groups.first()?.withdrawn.as_deref()) {
            all_people.remove_all(&withdrawn.people);
        }
        Ok(count_carriers(all_people)? <= self.options.max_rare_carrier_count
            && count_carriers(self.unite_carriers(&rows[..1])?)? > 0)
    }

    /// Searches the composites of `rows` in the people who carry none of `counted_rows`.
    fn find_composites(
        &self,
        query: CompositeQuery<'_>,
        rows: &[Row<'_>],
        counted_rows: &[Row<'_>],
    ) -> Result<RelatedComposites, EvaluateError> {
        let (rows, alleles): (Vec<Row<'_>>, Vec<Allele>) =
            rows.iter().filter_map(|row| Some((*row, query.select_allele(&row.key)?))).unzip();
        let (mut search, mut composites) = (query.create_search(&alleles), RelatedComposites::default());
        if !search.may_find_alleles() {
            return Ok(composites);
        }
        let mut people = self.unite_carriers(&rows)?;
        people.remove_all(&self.unite_carriers(counted_rows)?);
        let (mut partition, decoder) =
            (CarrierPartition::new(people, self.strata.number_count()), &mut SetDecoder::default());
        let (mut uncounted_alleles, mut withdrawn_indexes) = (Vec::new(), Vec::new());
        for (allele_index, row) in rows.iter().enumerate() {
            partition.add_row(allele_index, row, self.options.pass_only, decoder)?;
            let counts = self.count_row(row, decoder)?.counts;
            let is_withdrawn = self.has_withdrawn_evidence(row, decoder)?;
            if is_withdrawn
                || counts.has_uncounted_evidence()
                || row.sites_only_evidence == SitesOnlyEvidence::Unconfirmed
            {
                uncounted_alleles.push(CarriedAllele { allele_index, phase: None });
                withdrawn_indexes.extend((is_withdrawn && !counts.has_uncounted_evidence()).then_some(allele_index));
            }
        }
        for row in counted_rows {
            // Beside a hit, a composite without a count tells nothing more.
            if self.count_row(row, decoder)?.counts.exists() {
                uncounted_alleles.clear();
            }
        }
        // By allele, its people in related composites, and whether one of those has an uncounted allele.
        let mut totals = vec![(0, false); rows.len()];
        for (carried_alleles, person_count) in partition.iter_groups().chain([(Vec::new(), 0)]) {
            let mut indexes = search.find_related_alleles(carried_alleles.clone(), Owner::Person);
            indexes.iter().for_each(|&index| totals[index].0 += person_count);
            // A record without genotypes can be anybody's.
            if indexes.is_empty() && !uncounted_alleles.is_empty() {
                let other_alleles = uncounted_alleles
                    .iter()
                    .filter(|allele| carried_alleles.iter().all(|other| other.allele_index != allele.allele_index));
                let alleles = carried_alleles.iter().chain(other_alleles).copied().collect();
                indexes = search.find_related_alleles(alleles, Owner::Unknown);
                let is_withdrawn = indexes.iter().any(|index| withdrawn_indexes.contains(index));
                composites.has_unlisted_composite |= is_withdrawn;
                indexes.iter().for_each(|&index| totals[index].1 |= !is_withdrawn);
            }
            if search.is_exhausted() {
                break;
            }
        }
        composites.has_unlisted_composite |= search.has_reached_bound();
        for indexes in search.list_frequent_composites() {
            composites.has_unlisted_composite |=
                self.is_rare_composite(&Vec::from_iter(indexes.iter().map(|&index| rows[index])))?;
        }
        for (row, (carrier_count, has_uncounted_evidence)) in rows.iter().zip(totals) {
            if carrier_count > 0 || has_uncounted_evidence {
                let (variant, relation) = (row.key.to_variant(), Relation::Composite);
                composites.variants.push(RelatedVariant {
                    variant,
                    is_on_mate_contig: false,
                    relation,
                    carrier_count,
                    has_uncounted_evidence,
                });
            }
        }
        Ok(composites)
    }
}
