use std::io::Write;

use fedvar_lists::{ListError, ListLimits, ListParser, ListReader, ListText, TargetList};
use fedvar_syntax::row_error::RowError;

fn create_parser(assembly: Option<&str>) -> ListParser {
    let names =
        serde_json::from_str(r#"{"genes": ["BRCA1"], "contigs": ["EBV", "GL000220.1", "HLA-A*01:01"]}"#).unwrap();
    ListParser { assembly: assembly.map(String::from), names, ..ListParser::default() }
}

fn parse_list(bytes: &[u8], assembly: Option<&str>, limits: ListLimits) -> Result<TargetList, ListError> {
    create_parser(assembly).parse_variants(&ListText::from_bytes(bytes, limits)?)
}

fn parse_variant_list(bytes: &[u8]) -> Result<Vec<String>, ListError> {
    Ok(parse_list(bytes, Some("hg38"), ListLimits::UPLOAD)?.entries)
}

fn parse_regions(bytes: &[u8]) -> Result<TargetList, ListError> {
    create_parser(Some("hg38")).parse_regions(&ListText::from_bytes(bytes, ListLimits::UPLOAD)?)
}

const EXPECTED: [&str; 3] = ["17-43045712-G-A", "17-43045712-G-T", "X-1500-CA-C"];

#[test]
fn saved_forms_of_one_table_give_the_same_variants() {
    for text in [
        "##fileformat=VCFv4.2\n##x=<D=\"a\n#CHROM\tPOS\tID\tREF\tALT\n17\t43045712\t.\tG\tA,T,<*>\nX\t1500\tid5\tCA\tC",
        "\u{feff}chrom,pos,ref,alt\r\n17,\"43,045,712\",G,\"A, T\"\r\n,,,\r\nX,1500.0,CA,C\r\n",
        "Panel 2027;;;;\n\nGene;Alt allele;Ref allele;Position (GRCh38);Chr\nB;A,T;G;43.045.712;17\n\"two\nlines\";C;CA;1 500;X",
        "chr\tpos\tref\talt\r17\t43045712\tG\tA,T\rchr\tpos\tref\talt\r# note\rX\t1500\t CA \tC\r",
        "17,43045712,G,A\n17,43045712,G,T\nX,1500,CA,C\n",
        "17-43045712-G-A\n\n17-43045712-G-T\nX-1500-CA-C",
    ] {
        assert_eq!(parse_variant_list(text.as_bytes()).unwrap(), EXPECTED, "{text}");
        let utf16: Vec<u8> = "\u{feff}".encode_utf16().chain(text.encode_utf16()).flat_map(u16::to_le_bytes).collect();
        assert_eq!(parse_variant_list(&utf16).unwrap(), EXPECTED, "{text}");
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        encoder.write_all(text.as_bytes()).unwrap();
        assert_eq!(parse_variant_list(&encoder.finish().unwrap()).unwrap(), EXPECTED, "{text}");
    }
}

#[test]
fn entry_carries_the_other_notations_of_its_row() {
    let text =
        "My list\nrsid,hgvs,variant\nrs12,NM_1.1:c.1A>G,17-43045712-G-A\nrs13,,17-43045712-G-T\nrs14,,X-1500-CA-C\n";
    let expected =
        ["17-43045712-G-A ALSO=rs12 ALSO=NM_1.1:c.1A>G", "17-43045712-G-T ALSO=rs13", "X-1500-CA-C ALSO=rs14"];
    assert_eq!(parse_variant_list(text.as_bytes()).unwrap(), expected);
}

#[test]
fn invalid_rows_keep_their_index() {
    let variants = parse_variant_list(b"chrom,pos,ref,alt\n1,4.30457E+07,G,A\n1,1.000,G,A\n1,5,G\n1,5,G,A").unwrap();
    assert_eq!(variants, ["row 2 (invalid position)", "row 3 (invalid position)", "row 4 (invalid ALT)", "1-5-G-A"]);
    assert_eq!(parse_variant_list(b"1:5:G:X\n1:1,005:G:A\n").unwrap(), ["row 1 (no variant)", "1:1,005:G:A"]);
}

#[test]
fn ambiguous_list_is_refused_with_its_cause() {
    for (text, expected) in [
        ("chrom,start,ref,alt\n1,5,G,A", "0-based or 1-based"),
        ("chrom,pos,position,ref,alt\n1,5,6,G,A", "same meaning"),
        ("My list\nproxy,nearby,id\nrs12,NM_1.1:c.1A>G,17-43045712-G-A", "without a role"),
        ("chrom,pos,ref,alt,note\n1,5,G,A,T,", "without a role"),
        ("1,5,G,A,T", "without a role"),
        ("1:5:G:A,T", "without a role"),
        ("1:5:G:A 1:6:G:A\n1:7:G:A 1:8:G:A", "without a role"),
        ("chrom,pos,ref,alt,note\n1,5,G,A,\"open\n1,6,G,A,x", "row 2 opens a quotation"),
        ("chrom,pos,a1,a2\n1,5,G,A", "no column holds variants"),
        ("# lifted from hg19 to hg38\n1:5:G:A", "names assemblies GRCh37 and GRCh38"),
        ("gene\nBRCA1", "no column holds variants"),
        ("chrom,pos,ref,alt\n", "no entries"),
        ("", "no entries"),
        ("PK\x03\x04\0", "binary"),
    ] {
        let message = parse_variant_list(text.as_bytes()).unwrap_err().to_string();
        assert!(message.contains(expected), "{text}: {message}");
    }
}

#[test]
fn bed_regions_become_one_based() {
    assert_eq!(parse_regions(&b"chr1\t99\t200\tEXON1\r\n"[..]).unwrap().entries, ["chr1:100-200"]);
}

#[test]
fn row_with_a_variant_or_an_error_is_never_skipped() {
    for (text, expected) in [
        (
            "id,chrom,pos,ref,alt\n#101,1,5,G,A\n\n#N/A,#N/A,#N/A,#N/A,#N/A\n# note\n#a,1,6,G,NA",
            vec![(2, true), (4, false), (6, false)],
        ),
        (
            "Panel\n1,4,G,A\n1:3:G:A\nchrom,pos,ref,alt\n1,5,G,A,T\n1,6,G,A,",
            vec![(2, true), (3, true), (5, false), (6, true)],
        ),
        (
            "chrom,pos,ref,alt,note\n1,5,G,A,x,y\n1,6,G,A,\"two\nlines\"\n1,7,G,A,x",
            vec![(2, false), (3, true), (4, true)],
        ),
        ("#N/A\nNA\n1:5:G:A\n#REF!\n#1:6:G:A", vec![(1, false), (2, false), (3, true), (4, false), (5, false)]),
        ("Variant\nsee notes\n1:5:G:A", vec![(2, false), (3, true)]),
        ("Gene;cDNA\nBRCA1;c.68_69del", vec![(2, true)]),
        ("##a=b\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tINFO\n1\t4\t.\tG\t<*>\t.\t.\n1\t5\t.\tG\tA\t.\t\"", vec![(4, true)]),
    ] {
        let list = parse_list(text.as_bytes(), Some("hg38"), ListLimits::UPLOAD).unwrap();
        let validities = list.entries.iter().map(|entry| !RowError::is_formatted_entry(entry));
        assert_eq!(list.row_numbers.iter().copied().zip(validities).collect::<Vec<_>>(), expected, "{text}: {list:?}");
    }
}

#[test]
fn list_of_another_assembly_is_refused_or_names_it_in_each_entry() {
    let vcf = "#CHROM\tPOS\tID\tREF\tALT\n1\t5\t.\tG\tA";
    for text in [
        format!("##reference=file:///hg38/../human_g1k_v37.fasta\n{vcf}"),
        format!("##reference=hg38.fa\n##contig=<ID=1,length=249250621>\n{vcf}"),
        "Chr,Position (hg19),Ref,Alt\n1,5,G,A".into(),
        "Build,Chr,Position (hg19),Ref,Alt\n,1,5,G,A".into(),
        "chr,pos_grch37,ref,alt\n1,5,G,A".into(),
        "Panel on GRCh37/hg19\nchr,pos,ref,alt\n1,5,G,A".into(),
        "# build: b37\n1-5-G-A".into(),
        "Variant (GRCh37)\n1-5-G-A".into(),
        "Our GRCh37 panel\n1-5-G-A".into(),
    ] {
        assert!(matches!(parse_variant_list(text.as_bytes()), Err(ListError::OtherAssembly { .. })), "{text}");
        assert_eq!(parse_list(text.as_bytes(), None, ListLimits::UPLOAD).unwrap().entries, ["1-5-G-A (GRCh37)"]);
    }
    assert_eq!(
        parse_variant_list(b"build,chr,pos,ref,alt\n37,1,5,G,A\nhg38,1,6,G,A").unwrap(),
        ["1-5-G-A (GRCh37)", "1-6-G-A"]
    );
    assert!(matches!(parse_regions(&b"track db=hg19\n1\t5\t9"[..]), Err(ListError::OtherAssembly { .. })));
}

#[test]
fn entries_and_cells_are_bounded() {
    let format_row =
        |base_count, allele_count| format!("1\t5\t{}\t{}\n", "A".repeat(base_count), vec!["C"; allele_count].join(","));
    assert!(parse_variant_list(format_row(10_000, 1000).as_bytes()).unwrap() == ["row 1 (invalid ALT)"]);
    let parse_small_list = |bytes: &[u8]| parse_list(bytes, None, ListLimits { size: 100_000, ..ListLimits::UPLOAD });
    assert!(matches!(parse_small_list(format_row(100, 100).repeat(20).as_bytes()), Err(ListError::TooLarge(_))));
    assert!(matches!(parse_small_list("\n".repeat(90_000).as_bytes()), Err(ListError::TooLarge(_))));
    let wide_list = format!("chr,pos,ref,alt\n1,5,G,A{}", ",".repeat(20_000));
    assert!(parse_variant_list(wide_list.as_bytes()).unwrap_err().to_string().contains("more than 16384 cells"));
}

#[test]
fn chunks_of_any_size_give_the_same_list() {
    let text = "\u{feff}Variant\r\n1\u{2013}5-G-A\r\n\r\n1-6-G-A\r1-7-G-A";
    let utf16: Vec<u8> = text.encode_utf16().flat_map(u16::to_be_bytes).collect();
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    encoder.write_all(&utf16).unwrap();
    for bytes in [text.as_bytes(), &utf16, &encoder.finish().unwrap()] {
        for chunk_size in 1..8 {
            let mut reader = ListReader::new(ListLimits::UPLOAD);
            bytes.chunks(chunk_size).for_each(|chunk| reader.push_bytes(chunk).unwrap());
            let list = ListParser::default().parse_variants(&reader.finish().unwrap()).unwrap();
            assert_eq!(list.entries, ["1-5-G-A", "1-6-G-A", "1-7-G-A"]);
            assert_eq!(list.row_numbers, [2, 4, 5]);
        }
    }
}

#[test]
fn only_a_gene_or_an_unusual_contig_needs_the_names() {
    let parse_without_names =
        |text: &str| ListParser::default().parse_variants(&ListText::from_bytes(text.as_bytes(), ListLimits::UPLOAD)?);
    assert!(parse_without_names("chrX-5-G-A\nNC_000001.11:g.5G>A\nNM_1.1:c.1A>G\nrs11").is_ok());
    for entry in ["BRCA1 c.1A>G", "chrEBV-5-G-A", "GL000220.1:g.5G>A", "HLA-A*01:01-5-G-A"] {
        assert!(matches!(parse_without_names(entry), Err(ListError::NamesRequired)), "{entry}");
        assert_eq!(parse_variant_list(entry.as_bytes()).unwrap(), [entry]);
    }
    assert_eq!(parse_regions(b"chrEBV\t9\t20").unwrap().entries, ["chrEBV:10-20"]);
}

#[test]
fn refusal_prints_the_option_to_complete() {
    let text = ListText::from_bytes(b"\"Specimen, ID\",Result,\n22-1045-A-T,rs11,rs12", ListLimits::UPLOAD).unwrap();
    let describe_refusal = |columns: &str| {
        let parser = ListParser { columns: columns.parse().unwrap(), ..ListParser::default() };
        parser.parse_variants(&text).unwrap_err().format_with_option("--columns ", &parser.columns)
    };
    assert!(describe_refusal("").contains("--columns 'Specimen, ID=ROLE,Result=ROLE,3=ROLE'"));
    assert!(
        describe_refusal("Specimen, ID=ignore,result=variant").contains("'Specimen, ID=ignore,result=variant,3=ROLE'")
    );
    assert!(describe_refusal("Finding=variant").contains("\"Finding\", which is the title or the number of no column"));
    assert!("Result=varaint".parse::<fedvar_lists::ColumnRoles>().is_err());
}

#[test]
fn windows_1252_gives_the_entries_of_utf_8() {
    let text = "Chr,Position (GRCh\u{a0}37),Ref,Alt,cDNA,Patient\n17,101,A,G,NM_000001.2:c.\u{2013}7A>G,M\u{fc}ller\n";
    for content in [text.as_bytes(), &encoding_rs::WINDOWS_1252.encode(text).0] {
        let list = ListParser::default().parse_variants(&ListText::from_bytes(content, ListLimits::LOCAL).unwrap());
        assert_eq!(list.unwrap().entries, ["17-101-A-G ALSO=NM_000001.2:c.-7A>G (GRCh37)"]);
    }
}
