use std::sync::Arc;

use fedvar_genome::interval::Interval;
use fedvar_reference::{Annotation, Feature, ReferenceError, ReferenceStore, TranscriptRank};

/// In each feature line of `text`, the first eight spaces stand for tabs.
async fn open_annotation(text: &str) -> Result<Arc<Annotation>, ReferenceError> {
    let directory = tempfile::tempdir().unwrap();
    let (store, path) = (ReferenceStore::new(directory.path()), directory.path().join("genes"));
    let format_line = |line: &str| line.replacen(' ', "\t", if line.starts_with('#') { 0 } else { 8 }) + "\r\n";
    std::fs::write(&path, "\u{feff}".to_owned() + &text.lines().map(format_line).collect::<String>()).unwrap();
    store.open_annotation(&store.pin_annotation(&format!("file://{}", path.display()), "GRCh38", None).await?).await
}

fn list_intervals(annotation: &Annotation, gene: &str, feature: Feature) -> Vec<(u64, u64)> {
    let intervals = annotation.find_gene(gene).into_iter().flat_map(|locus| locus.get_intervals(feature));
    intervals.map(|interval| (interval.start, interval.end)).collect()
}

#[tokio::test]
async fn gff3_and_gtf_give_the_same_gene() {
    let gff3 = "##gff-version 3
chr1 . exon 100 150 . + . Parent=transcript:ENST1,t2;version=7
chr1 . gene 100 900 . + . ID=gene:ENSG1; Name=ABC1;gene_id=ENSG1.4;
chr1 . mRNA 100 900 . + . ID=transcript:ENST1;Parent=gene:ENSG1;tag=basic,MANE_Select;transcript_id=ENST1;version=2
chr1 . mRNA 100 200 . + . ID=t2;Parent=gene:ENSG1
chr1 . exon 140 200 . + . Parent=t2
chr1 . exon 800 900 . + . Parent=transcript:ENST1
chr1 . CDS 810 842 . + 0 ID=c1;Parent=transcript:ENST1
chr1 . biological_region 5 9 . . . .";
    let gtf = r#"1 . exon 100 150 . + . gene_id "ENSG1.4"; transcript_id "ENST1.2"; gene_name "ABC1"; tag "basic"; tag "MANE_Select";
1 . exon 140 200 . + . gene_id "ENSG1.4"; transcript_id "t2"; gene_name "ABC1";
1 . exon 800 900 . + . gene_id "ENSG1.4"; transcript_id "ENST1.2"; gene_name "ABC1"; note "a; b";
1 . CDS 810 839 . + 0 gene_id "ENSG1.4"; transcript_id "ENST1.2";
1 . stop_codon 840 842 . + 0 gene_id "ENSG1.4"; transcript_id "ENST1.2";"#;
    for text in [gff3, gtf] {
        let annotation = open_annotation(text).await.unwrap();
        assert_eq!(list_intervals(&annotation, "abc1", Feature::Gene), [(100, 900)]);
        assert_eq!(list_intervals(&annotation, "ENSG1", Feature::Exon), [(100, 200), (800, 900)]);
        assert_eq!(list_intervals(&annotation, "ABC1", Feature::Cds), [(810, 842)]);
        assert!(annotation.find_gene("ACB1").is_empty());
        assert_eq!(annotation.suggest_genes("acb1"), ["ABC1"]);
        let [transcript] = annotation.find_transcripts("ENST1")[..] else { panic!("expected one transcript") };
        assert_eq!((transcript.id.as_str(), transcript.rank), ("ENST1.2", TranscriptRank::ManeSelect));
        assert_eq!(transcript.get_alignment().unwrap().coding_span, Some(Interval::new(810, 842)));
    }
}

#[tokio::test]
async fn exon_belongs_to_every_gene_that_its_parents_or_attributes_name() {
    let text = "1 . gene 10 60 . + . ID=g1;Name=A;gene_synonym=OLD,BOTH
1 . gene 50 90 . + . ID=g2;Name=B;Alias=BOTH
1 . mRNA 50 55 . + . ID=t1;Parent=g1,g2,t1
1 . exon 50 55 . + . Parent=t1
1 . exon 20 25 . + . Parent=missing;gene_name=A
1 . mRNA 80 95 . + . ID=t3;Parent=missing_gene;gene_id=g2
1 . exon 80 95 . + . Parent=t3";
    let annotation = open_annotation(text).await.unwrap();
    assert_eq!(list_intervals(&annotation, "A", Feature::Exon), [(20, 25), (50, 55)]);
    assert_eq!(list_intervals(&annotation, "B", Feature::Exon), [(50, 55), (80, 95)]);
    assert_eq!(list_intervals(&annotation, "B", Feature::Gene), [(50, 95)]);
    assert_eq!(annotation.find_alias("old"), ["A"]);
    assert_eq!(annotation.find_alias("BOTH"), ["A", "B"]);
}

#[tokio::test]
async fn two_copies_of_a_gene_stay_apart() {
    for second_id in ["NM_1", "NM_1_2", "NM_1_dup1"] {
        let exons = [(10, "NM_1", 1), (50, "NM_1", 2), (9010, second_id, 1), (9050, second_id, 2)];
        let lines = exons.map(|(start, id, number)| {
            format!(
                r#"1 . exon {start} {} . + . gene_id "A"; transcript_id "{id}"; exon_number "{number}";"#,
                start + 9
            )
        });
        let annotation = open_annotation(&lines.join("\n")).await.unwrap();
        assert_eq!(list_intervals(&annotation, "A", Feature::Gene), [(10, 59), (9010, 9059)]);
        assert_eq!(annotation.find_transcripts("NM_1").len(), 2);
    }
}

#[tokio::test]
async fn transcript_with_a_gap_has_no_alignment() {
    for (suffix, expected) in [
        ("", true),
        (
            ";Note=The RefSeq transcript has 1 substitution compared to this genomic sequence;exception=annotated by transcript",
            true,
        ),
        (";Note=The RefSeq transcript has 1 substitution%2C 1 frameshift compared to this genomic sequence", false),
        (";partial=true", false),
        ("\n1 . cDNA_match 10 60 . + . ID=a;Target=NM_1.1 1 51 +;Gap=M20 I1 M10 D1 M20", false),
        ("\n1 . cDNA_match 10 60 . + . ID=a;Target=NM_1.1 1 54 +", false),
        ("\n1 . exon 62 70 . + . Parent=rna-NM_1.1", false),
        ("\n1 . CDS 10 60 . + 1 Parent=rna-NM_1.1", false),
    ] {
        let text = format!("1 . exon 10 60 . + . Parent=rna-NM_1.1\n1 . mRNA 10 60 . + . ID=rna-NM_1.1;gene=A{suffix}");
        let annotation = open_annotation(&text).await.unwrap();
        assert_eq!(annotation.find_transcripts("NM_1.1")[0].get_alignment().is_some(), expected, "{suffix}");
    }
}

#[tokio::test]
async fn unusable_annotation_is_refused_with_its_cause() {
    for (line, expected) in [
        ("#!genome-build GRCh37.p13", "GRCh37"),
        ("##description: of the human genome (GRCh38), mapped to GRCh37", "GRCh37"),
        ("##sequence-region 17 1 81195210", "GRCh37"),
        ("NC_000017.10 . gene 1 9 . + . ID=g2", "GRCh37"),
        ("1 . gene 249200395 249214145 . + . ID=g2", "another build"),
        ("1 . exon 20 25 . + . Parent=missing", "1:20-25 has no gene"),
        ("1 . gene 1 9 . + . ID=g2\r1", "carriage return"),
        ("1 . exon 20", "line 1"),
    ] {
        let error = open_annotation(&format!("{line}\n1 . gene 10 60 . + . ID=g1")).await.err().unwrap();
        assert!(error.to_string().contains(expected), "{line}: {error}");
    }
}
