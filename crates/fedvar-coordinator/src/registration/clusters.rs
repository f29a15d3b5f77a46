//! Selects the clusters of records that a registration stores, so that the next one finds the gaps without a scan.

use fedvar_genome::coverage::join_clusters;
use fedvar_genome::interval::Interval;

/// The gaps follow from the stored clusters until this many files with records at one locus are removed.
const LAYER_COUNT: usize = 4;

/// The clusters of one contig's files so far. Each is in the first layer that did not already contain it.
#[derive(Default)]
pub struct ClusterLayers([Vec<Interval>; LAYER_COUNT]);

impl ClusterLayers {
    /// Adds the sorted `clusters` of one file, and returns those that every layer already contains.
    pub fn add_file(&mut self, mut clusters: Vec<Interval>) -> Vec<Interval> {
        for layer in &mut self.0 {
            clusters = extend_clusters(layer, clusters);
        }
        clusters
    }
}

/// Adds `clusters` to `total`, and returns those that it already contained.
pub fn extend_clusters(total: &mut Vec<Interval>, clusters: Vec<Interval>) -> Vec<Interval> {
    let is_contained = |&cluster: &Interval| {
        total.get(total.partition_point(|other| other.end < cluster.start)).is_some_and(|other| other.contains(cluster))
    };
    let (contained_clusters, mut new_clusters): (Vec<_>, Vec<_>) = clusters.into_iter().partition(is_contained);
    if !new_clusters.is_empty() {
        new_clusters.append(total);
        *total = join_clusters(new_clusters);
    }
    contained_clusters
}
