//! The filtering allele frequency (Whiffin et al., 2017).

/// The 5% quantile of the standard normal distribution.
const NORMAL_QUANTILE: f64 = -1.644_853_626_951_472_2;
/// From this shape on, the expansion's relative error is below 1e-9.
const MIN_EXPANDED_SHAPE: u64 = 100;

/// Returns the 5% quantile of Gamma(`allele_count`), which is the lower bound of a Poisson mean, or 0 for at most
/// one allele. A general inverse takes up to milliseconds for a common variant, and a list has 250,000.
pub(super) fn compute_min_allele_count(allele_count: u64) -> f64 {
    if allele_count <= 1 {
        return 0.0;
    }
    // The Cornish-Fisher expansion.
    let (shape, z) = (allele_count as f64, NORMAL_QUANTILE);
    let mut quantile = shape + z * shape.sqrt() + (z * z - 1.0) / 3.0 + (z.powi(3) - 7.0 * z) / (36.0 * shape.sqrt())
        - (3.0 * z.powi(4) + 7.0 * z * z - 16.0) / (810.0 * shape)
        + (9.0 * z.powi(5) + 256.0 * z.powi(3) - 433.0 * z) / (38_880.0 * shape.powf(1.5));
    // Newton's method. The upper tail is a sum of Poisson terms, whose last is the density.
    for _ in 0..if allele_count < MIN_EXPANDED_SHAPE { 3 } else { 0 } {
        let add_term = |(tail, term): (f64, f64), index| {
            let next_term = term * quantile / index as f64;
            (tail + next_term, next_term)
        };
        let (tail, density) = (1..allele_count).fold(((-quantile).exp(), (-quantile).exp()), add_term);
        quantile += (tail - 0.95) / density;
    }
    quantile
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_equal_half_those_of_the_chi_squared_table() {
        for (allele_count, expected) in [(1, 0.0), (2, 0.355_36), (10, 5.425_41), (50, 38.964_73), (100, 84.139_28)] {
            assert!((compute_min_allele_count(allele_count) - expected).abs() < 6e-6, "{allele_count}");
        }
    }
}
