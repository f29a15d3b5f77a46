//! The rules that tell a depth in a targets file from a name or a score.

use fedvar_genome::bed::parse_bed;
use fedvar_genome::interval::Interval;
use fedvar_genome::targets_format::TargetsFormat;

/// Each has the number of a column that is 0 in the first of two lines.
const AMBIGUOUS_FILES: [(&str, usize); 15] = [
    ("1 0 10 0\n1 10 20 1", 4),
    ("1 0 10 0\n1 50 60 31", 4),
    ("1 0 10 0.00\n1 50 60 31.20", 4),
    ("1\t0\t10\t0\n1\t10\t20\t1,200", 4),
    ("1 0 10 A 0\n1 10 20 B 5", 5),
    ("1 0 10 A 0.00\n1 50 60 B 0.25", 5),
    ("1\t0\t10\tA\t0,00\n1\t50\t60\tB\t31,20", 5),
    ("1\t0\t10\tA\t0,000\n1\t50\t60\tB\t31,200", 5),
    ("1\t0\t10\t\t0\n1\t10\t20\t\t5", 5),
    ("1 0 10 A 0 .\n1 10 20 B 5 .", 5),
    ("chrom start end gene exon_number\n1 0 10 A 0\n1 50 60 B 2", 5),
    ("# chrom start end name mean depth\n1\t0\t10\tA\t0.00\n1\t50\t60\tB\t31.20", 5),
    ("1 0 10 A 1 0.0\n1 50 60 B 1 31.2", 6),
    ("1 0 10 A 0 + 0.0000\n1 50 60 B 0 - 31.2000", 7),
    ("1 0 10 A 0 + 0 0 10 0.0000\n1 50 60 B 0 - 31 10 10 1.0000", 7),
];

#[test]
fn ambiguous_zero_needs_a_format() {
    for (text, column_number) in AMBIGUOUS_FILES {
        assert!(parse_bed(text, None).is_err_and(|error| error.cause.contains("targets_format")), "{text}");
        assert_eq!(parse_bed(text, Some(&TargetsFormat::Intervals)).unwrap().included.len(), 2, "{text}");
        let intervals = parse_bed(text, Some(&format!("depth:{column_number}").parse().unwrap())).unwrap();
        assert_eq!((intervals.included.len(), intervals.excluded), (1, vec![("1", Interval::new(1, 10))]), "{text}");
    }
}

#[test]
fn column_of_only_zeros_needs_a_format_unless_it_is_a_score() {
    for text in ["1 0 10 0\n1 10 20 0", "1 0 10 A 0.00", "chrom start end name avg_depth\n1 0 10 A 0.0"] {
        assert!(parse_bed(text, None).is_err_and(|error| error.cause.contains("targets_format")), "{text}");
    }
}

#[test]
fn track_line_or_title_declares_depths() {
    for text in [
        "track type=\"bedGraph\"\n1 0 10 0\n1 50 60 31",
        "track type=bedGraph\n1\t0\t10\t\t0\t\n1\t10\t20\t\t5\t",
        "track type=bedGraph\n# chrom start end read depth\n1 0 10 0\n1 50 60 31",
        "track type=bedGraph\n#chrom start end name depth\n1 0 10 A ex1 0\n1 50 60 B ex2 31",
        "#chrom start end name depth\n1 0 10 A 0\n1 50 60 B 1",
        "#chrom start end name depth\n1 0 10 A NA\n1 50 60 B 1",
        "chrom\tstart\tend\t\tdepth\n1\t0\t10\tA\t0.00\n1\t50\t60\tB\t31.20",
        "# chrom start end name depth note\n1 0 10 A 0 low\n1 50 60 B 1,200 0",
        "chrom\tstart\tend\tname\tMean coverage\tnote\n1\t0\t10\t\t0,00\tlow\n1\t50\t60\tB\t1 200\t",
    ] {
        assert_eq!(parse_bed(text, None).unwrap().excluded, [("1", Interval::new(1, 10))], "{text}");
    }
}

#[test]
fn depths_that_are_all_zero_are_refused() {
    for text in ["track type=bedGraph\n1 0 10 0", "chrom start end depth note\n1 0 10 0 low"] {
        assert!(parse_bed(text, None).is_err_and(|error| error.cause.contains("every depth is 0")), "{text}");
    }
}

#[test]
fn zero_in_a_standard_field_needs_no_format() {
    for text in [
        "1 0 10 A 0\n1 50 60 B 0",
        "1 0 10 A 7\n1 50 60 B 500",
        "chrom start end name score\n1 0 10 A 0.0\n1 50 60 B 0.0",
        "1 0 10 0 960 +\n1 50 60 1 0 -",
        "# chrom start end read depth\n1\t0\t10\t31\t0\t+\n1\t10\t20\t30\t0\t+",
        "1 0 10 A 0 . 0 10 0\n1 50 60 B 0 . 50 50 0",
        "1 100 200 A 0 + 0 0 0 2 10,20 0,80",
    ] {
        assert_eq!(parse_bed(text, None).map(|intervals| intervals.included.len()), Ok(2), "{text}");
    }
}

#[test]
fn declared_column_must_hold_numbers() {
    let text = "chrom start end name avg_depth\n1 0 10 A 0.0\n1 50 60 B 9.5";
    let parse =
        |format: &str| parse_bed(text, Some(&format.parse().unwrap())).map(|intervals| intervals.excluded.len());
    assert_eq!(parse("depth:Avg_Depth"), Ok(1));
    assert!(["depth:4", "depth:6", "depth:name", "depth:reads"].iter().all(|format| parse(format).is_err()));
    assert!(["depth:3", "depth:", "bed"].iter().all(|format| format.parse::<TargetsFormat>().is_err()));
}

#[test]
fn interval_list_is_one_based() {
    let text = "@HD\tVN:1.6\r\n@SQ\tSN:1\tLN:900\r\n1\t11\t20\t+\t0\r\n1\t30\t30\t+\tB\r\n1\t41\t40\t+\tempty\r\n";
    assert_eq!(parse_bed(text, None).unwrap().included, [("1", Interval::new(11, 20)), ("1", Interval::new(30, 30))]);
    assert_eq!(parse_bed("@HD\tVN:1.6\n1\t0\t20\t+\tA", None).unwrap_err().line_number, 2);
}

#[test]
fn blocks_are_read_after_six_empty_fields() {
    let intervals = parse_bed("1\t100\t200\t\t\t\t\t\t\t2\t10,20\t0,80", None).unwrap();
    assert_eq!(intervals.included, [("1", Interval::new(101, 110)), ("1", Interval::new(181, 200))]);
}
