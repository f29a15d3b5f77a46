//! The limits of the rules that tell a depth in a BED file from a name or a score.

use fedvar_genome::bed::parse_bed;
use fedvar_genome::interval::Interval;

#[test]
fn single_sign_of_depths_excludes_a_zero() {
    for text in
        ["1\t0\t10\tA\t0\n1\t50\t60\tB\t31,2", "1 0 10 0\n1 10 20 1", "track type=\"bedGraph\"\n1 0 10 0\n1 50 60 31"]
    {
        assert_eq!(parse_bed(text).unwrap().excluded, [("1", Interval::new(1, 10))], "{text}");
    }
}

#[test]
fn depths_that_are_all_zero_are_refused() {
    for text in [
        "1 0 10 0.0",
        "track type=bedGraph\n1 0 10 0",
        "chrom start end depth note\n1 0 10 0 low",
        "chrom start end name avg_depth\n1 0 10 A 0.0",
    ] {
        assert!(parse_bed(text).is_err_and(|error| error.cause.contains("every depth is 0")), "{text}");
    }
}

#[test]
fn zero_outside_a_column_of_depths_is_included() {
    for text in [
        "chrom start end name\n1 0 10 0\n1 10 20 0",
        "chrom start end name score\n1 0 10 A 0\n1 10 20 B 5",
        "#chrom\tstart\tend\tname\tscore\n1\t0\t10\t\t0\n1\t10\t20\t\t5",
        "# chrom start end read depth\n1\t0\t10\t31\t0\t+\n1\t10\t20\t30\t0\t+",
    ] {
        assert_eq!(parse_bed(text).unwrap().included.len(), 2, "{text}");
    }
}

#[test]
fn blocks_are_read_after_six_empty_fields() {
    let intervals = parse_bed("1\t100\t200\t\t\t\t\t\t\t2\t10,20\t0,80").unwrap();
    assert_eq!(intervals.included, [("1", Interval::new(101, 110)), ("1", Interval::new(181, 200))]);
}
