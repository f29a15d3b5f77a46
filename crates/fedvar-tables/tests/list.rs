use std::io::Write;

use fedvar_tables::list::{parse_region_list, parse_variant_list};

const EXPECTED: [&str; 3] = ["17-43045712-G-A", "17-43045712-G-T", "X-1500-CA-C"];

#[test]
fn saved_forms_of_one_table_give_the_same_variants() {
    for text in [
        "##fileformat=VCFv4.2\n##x=<D=\"a\n#CHROM\tPOS\tID\tREF\tALT\n17\t43045712\t.\tG\tA,T,<*>\nX\t1500\trs5\tCA\tC",
        "\u{feff}chrom,pos,ref,alt\r\n17,\"43,045,712\",G,\"A, T\"\r\n,,,\r\nX,1500.0,CA,C\r\n",
        "Panel 2027;;;;\n\nGene;Alt allele;Ref allele;Position (GRCh38);Chr\nB;A,T;G;43.045.712;17\n\"two\nlines\";C;CA;1 500;X",
        "chr\tpos\tref\talt\r17\t43045712\tG\tA,T\rchr\tpos\tref\talt\r# note\rX\t1500\t CA \tC\r",
        "17,43045712,G,A\n17,43045712,G,T\nX,1500,CA,C\n",
        "My list\nrsid,hgvs,id\nrs12,NM_1.1:c.1A>G,17-43045712-G-A\nrs13,,17-43045712-G-T\nrs14,,X-1500-CA-C\n",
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
fn invalid_rows_keep_their_index() {
    let variants = parse_variant_list(b"chrom,pos,ref,alt\n1,4.30457E+07,G,A\n1,1.000,G,A\n1,5,G\n1,5,G,A").unwrap();
    assert_eq!(variants, ["1-4.30457E+07-G-A", "1-1.000-G-A", "1-5-G-", "1-5-G-A"]);
    assert_eq!(parse_variant_list(b"1:5:G:X\n1:1,005:G:A\n").unwrap(), ["1:5:G:X", "1:1,005:G:A"]);
}

#[test]
fn ambiguous_list_is_refused_with_its_cause() {
    for (text, expected) in [
        ("chrom,start,ref,alt\n1,5,G,A", "0-based or 1-based"),
        ("chrom,pos (hg19),pos (hg38),ref,alt\n1,5,6,G,A", "same meaning"),
        ("chrom,pos,ref,alt,note\n1,5,G,A,\"open\n1,6,G,A,x", "row 2 opens a quotation"),
        ("chrom,pos,a1,a2\n1,5,G,A", "no column holds variants"),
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
    assert_eq!(parse_region_list(b"chr1\t99\t200\tEXON1\r\n").unwrap(), ["chr1:100-200"]);
}
