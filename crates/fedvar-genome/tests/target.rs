use fedvar_genome::interval::Interval;
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::target::*;

/// `CA` repeats at positions 5-10.
const SEQUENCE: &[u8] = b"TTAGCACACATGGCAT";

fn format_variant(text: &str, sequence: Option<&dyn ContigSequence>) -> Result<String, TargetError> {
    let text = PastedTarget::new(text).into_text_for("GRCh38")?;
    let parsed = parse_variant(&text)?;
    let variant = parsed.normalize(sequence)?;
    Ok(format!("{} {} {} {}", parsed.contig, variant.position, variant.reference, variant.alternate))
}

#[test]
fn spellings_normalize_to_the_expected_variant() {
    for (text, expected) in [
        ("chr1:4:G:A", "chr1 4 G A"),
        (" 1-4-g-a ", "1 4 G A"),
        ("chr1:4 G>A", "chr1 4 G A"),
        ("chr1:4 G->A", "chr1 4 G A"),
        ("chr1:4 G - A", "chr1 4 G A"),
        ("chr1:4G>A", "chr1 4 G A"),
        ("chr1_4_G_A", "chr1 4 G A"),
        ("chr1\t4\tG\tA", "chr1 4 G A"),
        ("chr1\t4\trs5\tG\tA", "chr1 4 G A"),
        ("\u{feff}1\u{2013}4\u{2013}G\u{2013}A\u{a0}", "1 4 G A"),
        ("Chr1(GRCh38):g.4G\u{2192}A", "Chr1 4 G A"),
        ("hg38 chr1:4:G:A", "chr1 4 G A"),
        ("1-4-G-A (GRCh38.p14)", "1 4 G A"),
        ("1:4:G:G.", "1 4 G G."),
        ("1:4:G:A.", "1 4 G A"),
        ("1:4:GCA:G.", "1 4 GCA G"),
        ("1:4:G:<DEL> END=9", "1 4 G <DEL>"),
        ("<1A>:4:G:A", "<1A> 4 G A"),
        ("HLA-A*01:01:01:01-4-G-A", "HLA-A*01:01:01:01 4 G A"),
        ("HLA-A*01:01:4:G:A", "HLA-A*01:01 4 G A"),
        ("NC_000001.11:g.4G>A", "NC_000001.11 4 G A"),
        ("NC_000001.11:3:G:A", "NC_000001.11 4 G A"),
        ("NC_000001.11:3:1:A", "NC_000001.11 4 G A"),
        ("1:g.4G>A (p.Glu23ValfsTer17) (GRCh38/hg38)", "1 4 G A"),
        ("1:g.4G>A, p.(E23*), heterozygous.", "1 4 G A"),
        ("m.4G>A", "MT 4 G A"),
        ("1:8:ACA:A", "1 4 GCA G"),
        ("1:g.9_10del", "1 4 GCA G"),
        ("1:g.9_10delCA", "1 4 GCA G"),
        ("1:g.9_10del2", "1 4 GCA G"),
        ("NC_000001.11:4:CACACA:CACA", "NC_000001.11 4 GCA G"),
        ("1:8:CA:", "1 4 GCA G"),
        ("1:g.9_10dup", "1 4 G GCA"),
        ("1:g.10_11insCA", "1 4 G GCA"),
        ("1:g.11_12delinsAAA", "1 11 TG AAA"),
        ("1:g.3_5inv", "1 3 AGC GCT"),
        ("1:g.2del", "1 1 TT T"),
        ("1:4:N:<DEL>", "1 4 G <DEL>"),
        ("1:4:G:<DUP:TANDEM>", "1 4 G <DUP:TANDEM>"),
        ("1-4-g-g]chr2:321]", "1 4 G G]chr2:321]"),
        ("1:4:G:[chr2:321[G", "1 4 G [chr2:321[G"),
    ] {
        assert_eq!(format_variant(text, Some(&SEQUENCE.to_vec())).as_deref(), Ok(expected), "{text}");
    }
}

#[test]
fn invalid_variants_have_the_expected_code() {
    for (text, expected) in [
        ("rs80357906", "unsupported_target"),
        ("NM_007294.4:c.5266dup", "unsupported_target"),
        ("1:4:G:-CA", "invalid_target"),
        ("1:4 G>-CA", "invalid_target"),
        ("1:4 G/-CA", "invalid_target"),
        ("1-4-G--CA", "invalid_target"),
        ("1 4 G -CA", "invalid_target"),
        ("1:4:C:A", "reference_mismatch"),
        ("1:g.9_10delTT", "reference_mismatch"),
        ("1:17:A:C", "beyond_reference_end"),
        ("1:g.17_18insA", "beyond_reference_end"),
        ("Chr1(GRCh37):g.4G>A", "assembly_mismatch"),
        ("1:4:G:A hg19", "assembly_mismatch"),
        ("1:g.4G>A (p.Glu23Val) (GRCh37/hg19)", "assembly_mismatch"),
        ("1:g.4G>A (p.Glu23Val) on build 37", "invalid_target"),
        ("1:g.4G>A (p.Glu23Val); g.5C>T (p.Lys24Ter)", "invalid_target"),
        ("1:g.4G>A p.Glu23Val NM_000002.2", "invalid_target"),
        ("row 7 (invalid ALT)", "invalid_target"),
        ("1:4:G:N", "invalid_target"),
        ("1-4-G-NA", "invalid_target"),
        ("1-4-G-nan", "invalid_target"),
        ("1-4-G-<NA>", "invalid_target"),
        ("1-4-G-n.a.", "invalid_target"),
        ("1:g.4G>N", "invalid_target"),
        ("NC_000001.11:3:G:NA", "invalid_target"),
        ("1:4:G:<DE\nL>", "invalid_target"),
        ("1:4:G:<DE L>", "invalid_target"),
        ("1:4:G:<DEL>,<DUP>", "invalid_target"),
        ("1:4:G:[A/T]", "invalid_target"),
        ("1:4:G:G", "invalid_target"),
        ("1:4:G:A,T", "invalid_target"),
        ("1:4:G:*", "invalid_target"),
        ("1:4:G:-", "invalid_target"),
        ("1:4:-:A", "invalid_target"),
        ("1:4:G:A/T", "invalid_target"),
        ("1:0:G:A", "invalid_target"),
        ("1:4.5:G:A", "invalid_target"),
        ("1:g.4_9insA", "invalid_target"),
        ("1:g.9_10delC", "invalid_target"),
        ("1:g.1_999999del", "invalid_target"),
        ("", "invalid_target"),
    ] {
        assert_eq!(
            format_variant(text, Some(&SEQUENCE.to_vec())).map_err(|error| error.code()),
            Err(expected),
            "{text}"
        );
    }
}

#[test]
fn spelling_without_bases_needs_a_reference() {
    assert_eq!(format_variant("1:g.9_10del", None), Err(TargetError::ReferenceRequired));
    assert_eq!(format_variant("17:43,045,712:GT:AT", None).as_deref(), Ok("17 43045712 G A"));
}

#[test]
fn regions_parse_from_the_right() {
    let is_contig = |name: &str| name == "HLA-A*01:01";
    for (text, contig, interval) in [
        ("chr1", "chr1", None),
        ("chr1:1,000-2,000", "chr1", Some(Interval::new(1000, 2000))),
        ("chr1\t5  9", "chr1", Some(Interval::new(5, 9))),
        ("chr1: 5 - 9", "chr1", Some(Interval::new(5, 9))),
        ("chr1:1.5-2 Mb", "chr1", Some(Interval::new(1_500_000, 2_000_000))),
        ("chr1 900kb 1.25 Mb", "chr1", Some(Interval::new(900_000, 1_250_000))),
        ("chr1:0-43,045kb", "chr1", Some(Interval::new(1, 43_045_000))),
        ("chr1:5000-6kb", "chr1", Some(Interval::new(5000, 6000))),
        ("chr1:5", "chr1", Some(Interval::new(5, 5))),
        ("HLA-A*01:01", "HLA-A*01:01", None),
        ("HLA-A*01:01:3-4", "HLA-A*01:01", Some(Interval::new(3, 4))),
    ] {
        assert_eq!(parse_region(text, is_contig), Ok(RegionText { contig, interval }));
    }
    for text in [
        "chr1:1.2345kb",
        "chr1:1 000 000",
        "chr1:0-5",
        "chr1:9-5",
        "chr1:1,5",
        "chr1:-5",
        "chr1:",
        "chr1:1-99999999999999999999",
    ] {
        assert!(parse_region(text, is_contig).is_err(), "{text}");
    }
}

#[test]
fn free_text_is_classified() {
    for (text, expected) in [
        ("chr1", TargetKind::Region),
        ("chr1:5-9", TargetKind::Region),
        ("1-5-A-C", TargetKind::Variant),
        ("1-5-A-X", TargetKind::Variant),
        ("rs123", TargetKind::Variant),
        ("chr1-5-9", TargetKind::Region),
        ("chr1 5 9", TargetKind::Region),
        ("chr1:5-9kb", TargetKind::Region),
        ("BRCA1 c.68_69del", TargetKind::Variant),
        ("BRCA1 c.68_69", TargetKind::Variant),
        ("HLA-DRB1", TargetKind::Gene),
        ("NKX2-1-AS1", TargetKind::Gene),
        ("RS1", TargetKind::Gene),
    ] {
        assert_eq!(classify_target(text, |name| name == "chr1"), expected, "{text}");
    }
}

#[test]
fn spdi_has_a_reading_as_vcf_fields_where_the_reference_allows_it() {
    let find_position =
        |text| Some(parse_variant(text).unwrap().normalize_other_reading(Some(&SEQUENCE.to_vec()))?.position);
    assert_eq!(["NC_000001.11:12:G:A", "NC_000001.11:11:G:A", "1:13:G:A"].map(find_position), [Some(12), None, None]);
}
