use std::io::Write;

use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::assembly_names::parse_assembly_name;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::target::parse_spelling;
use fedvar_tables::list::{ListError, ListLimits, ListParser};

const PARSER: ListParser = ListParser { assembly: Some("hg38"), limits: ListLimits::UPLOAD };

fn parse_variant_list(bytes: &[u8]) -> Result<Vec<String>, ListError> {
    Ok(PARSER.parse_variants(bytes)?.entries)
}

const EXPECTED: [&str; 3] = ["17-43045712-G-A", "17-43045712-G-T", "X-1500-CA-C"];

#[test]
fn saved_forms_of_one_table_give_the_same_variants() {
    for text in [
        "##fileformat=VCFv4.2\n##x=<D=\"a\n#CHROM\tPOS\tID\tREF\tALT\n17\t43045712\t.\tG\tA,T,<*>\nX\t1500\trs5\tCA\tC",
        "\u{feff}chrom,pos,ref,alt\r\n17,\"43,045,712\",G,\"A, T\"\r\n,,,\r\nX,1500.0,CA,C\r\n",
        "Panel 2027;;;;\n\nGene;Alt allele;Ref allele;Position (GRCh38);Chr\nB;A,T;G;43.045.712;17\n\"two\nlines\";C;CA;1 500;X",
        "chr\tpos\tref\talt\r17\t43045712\tG\tA,T\rchr\tpos\tref\talt\r# note\rX\t1500\t CA \tC\r",
        "17,43045712,G,A\n17,43045712,G,T\nX,1500,CA,C\n",
        "My list\nproxy,nearby,id\nrs12,NM_1.1:c.1A>G,17-43045712-G-A\nrs13,,17-43045712-G-T\nrs14,,X-1500-CA-C\n",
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
    let text = "My list\nrsid,hgvs,id\nrs12,NM_1.1:c.1A>G,17-43045712-G-A\nrs13,,17-43045712-G-T\nrs14,,X-1500-CA-C\n";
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
        ("chrom,pos (hg19),pos (hg38),ref,alt\n1,5,6,G,A", "same meaning"),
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
    assert_eq!(PARSER.parse_regions(&b"chr1\t99\t200\tEXON1\r\n"[..]).unwrap().entries, ["chr1:100-200"]);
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
            "chrom,pos,ref,alt,note\n1,5,G,A,T,\n1,6,G,A,\"two\nlines\"\n1,7,G,A,T",
            vec![(2, false), (3, true), (4, true)],
        ),
        ("#N/A\nNA\n1:5:G:A\n#REF!\n#1:6:G:A", vec![(1, false), (2, false), (3, true), (4, false), (5, false)]),
        ("Variant\nsee notes\n1:5:G:A", vec![(2, false), (3, true)]),
        ("1,5,G,A,T", vec![(1, false)]),
        ("1:5:G:A,T", vec![(1, false)]),
        ("1:5:G:A 1:6:G:A\n1:7:G:A 1:8:G:A", vec![(1, false), (2, false)]),
        ("Gene;cDNA\nBRCA1;c.68_69del", vec![(2, true)]),
        ("##a=b\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tINFO\n1\t4\t.\tG\t<*>\t.\t.\n1\t5\t.\tG\tA\t.\t\"", vec![(4, true)]),
    ] {
        let list = PARSER.parse_variants(text.as_bytes()).unwrap();
        let validities = list.entries.iter().map(|entry| parse_spelling(entry).is_ok());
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
        assert!(matches!(parse_variant_list(text.as_bytes()), Err(ListError::OtherAssembly(_))), "{text}");
        assert_eq!(
            ListParser { assembly: None, ..PARSER }.parse_variants(text.as_bytes()).unwrap().entries,
            ["1-5-G-A (GRCh37)"]
        );
    }
    assert_eq!(
        parse_variant_list(b"build,chr,pos,ref,alt\n37,1,5,G,A\nhg38,1,6,G,A").unwrap(),
        ["1-5-G-A (GRCh37)", "1-6-G-A"]
    );
    assert!(matches!(PARSER.parse_regions(&b"track db=hg19\n1\t5\t9"[..]), Err(ListError::OtherAssembly(_))));
}

#[test]
fn shared_cases_give_the_expected_entries() {
    let cases: toml::Table = include_str!("../../../tests/lists/cases.toml").parse().unwrap();
    for (name, case) in cases {
        let get_text = |key| case.get(key).and_then(toml::Value::as_str);
        for delimiter in get_text("delimiters").unwrap_or(",").chars() {
            let text = get_text("text").unwrap().replace(',', &delimiter.to_string());
            let parse_list =
                if case.get("is_bed").is_some() { ListParser::parse_regions } else { ListParser::parse_variants };
            match parse_list(PARSER, text.as_bytes()) {
                Ok(list) => assert_eq!(Some(&list.entries.into()), case.get("entries"), "{name} {delimiter:?}"),
                Err(error) => {
                    assert!(get_text("error").is_some_and(|part| error.to_string().contains(part)), "{name}: {error}")
                }
            }
        }
    }
}

#[test]
fn lists_know_the_assemblies_that_targets_know() {
    let check_header = |header: String, name: &str| {
        let list = ListParser { assembly: None, ..PARSER }.parse_variants(format!("{header}\n1-5-G-A").as_bytes());
        assert_eq!(list.unwrap().entries, [format!("1-5-G-A ({name})")], "{header}");
    };
    let words =
        "hg19 b37 hs37d5 g1k assembly19 ncbi37 GCF_000001405.25 GCA_000001405.15 hs38DH hs38d1 hg18 hs1 mm10 mm39";
    for word in words.split(' ') {
        check_header(format!("# {word}"), parse_assembly_name(word).unwrap());
    }
    for assembly in [HumanAssembly::Grch37, HumanAssembly::Grch38] {
        for contig in (1..=22).map(|number| number.to_string()).chain(["X".into(), "Y".into()]) {
            let key = ContigKey::new(&contig);
            let (length, accession) = assembly.get_contig_length(&key).zip(assembly.get_accession(&key)).unwrap();
            check_header(format!("##contig=<ID={contig},length={length}>"), assembly.name());
            check_header(format!("##contig=<ID={accession}>"), assembly.name());
        }
    }
}

#[test]
fn entries_and_cells_are_bounded() {
    let format_row =
        |base_count, allele_count| format!("1\t5\t{}\t{}\n", "A".repeat(base_count), vec!["C"; allele_count].join(","));
    assert!(parse_variant_list(format_row(10_000, 1000).as_bytes()).unwrap() == ["row 1 (invalid ALT)"]);
    let parser = ListParser { limits: ListLimits { size: 100_000, ..ListLimits::UPLOAD }, ..PARSER };
    assert!(matches!(parser.parse_variants(format_row(100, 100).repeat(20).as_bytes()), Err(ListError::TooLarge(_))));
    assert!(matches!(parser.parse_variants("\n".repeat(90_000).as_bytes()), Err(ListError::TooLarge(_))));
    let wide_list = format!("chr,pos,ref,alt\n1,5,G,A{}", ",".repeat(20_000));
    assert!(parse_variant_list(wide_list.as_bytes()).unwrap_err().to_string().contains("more than 16384 cells"));
}
