//! The INFO and FORMAT fields that decide whether a record shows a variant or a call, in VCF and in BCF.

use fedvar_evaluate::{FileProfile, Operation, SampleSet, Selection, TaskAnswer, VariantCounts};
use fedvar_formats::{FileRecords, SortedLines};
use fedvar_genome::interval::Interval;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::evaluation::Query;
use crate::fixture::IndexedFile;
use crate::invalid_input::{decode_file, write_lines};
use crate::people::build_strata;

/// Returns the counts of the variants in `file`, which has two samples.
fn count_variants(file: &IndexedFile) -> Vec<VariantCounts> {
    let (strata, columns) = build_strata(&[(FileProfile::COHORT, vec![0, 1])], &SampleSet::default());
    let (records, query, interval) = (decode_file(file).unwrap(), Query::new("1", strata, false), Interval::new(1, 99));
    let lines = SortedLines::new([FileRecords { records: &records, file: &columns[0] }], Default::default());
    let operation = Operation::Rows(Selection::overlapping(interval));
    let mut answer = query.answer_from_lines(&lines, Interval::WHOLE_CONTIG, (usize::MAX, false), &operation);
    query.create_evaluator().finish_answer(&operation, &[], &mut answer);
    let TaskAnswer::Region(answer) = answer else { panic!("{answer:?}") };
    query.list_rows(interval, &answer).into_iter().map(|(_, counts)| counts.unwrap()).collect()
}

/// Returns the counts of a record whose columns from ALT on are `fields`. Every encoding must give the same.
fn count_record(fields: &str) -> Vec<VariantCounts> {
    let mut text = String::from("##fileformat=VCFv4.3\n##contig=<ID=1>\n");
    for (kind, number, value_type, keys) in [
        ("INFO", ".", "Integer", "AC AC_afr AC_nfe gnomAD_AC CN"),
        ("INFO", "1", "Integer", "END"),
        ("INFO", "1", "String", "SVTYPE"),
        ("FORMAT", "1", "String", "GT"),
        ("FORMAT", ".", "Integer", "AD DP GQ MIN_DP"),
        ("FORMAT", ".", "Float", "DS GP"),
    ] {
        let format_line = |key| format!("##{kind}=<ID={key},Number={number},Type={value_type},Description=\"\">\n");
        text.extend(keys.split(' ').map(format_line));
    }
    text += &format!("#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT a b\n1 5 . A {fields}\n").replace(' ', "\t");
    let encode_file = |seed| IndexedFile::from_random_encoding(&mut ChaCha8Rng::seed_from_u64(seed), &text);
    let mut results: Vec<_> = (0..6).map(|seed| count_variants(&encode_file(seed))).collect();
    results.dedup();
    assert_eq!(results.len(), 1, "{fields}: {results:?}");
    results.remove(0)
}

#[test]
fn reference_call_without_reads_is_missing() {
    for (keys, values, is_missing) in [
        ("DP", "0", true),
        ("MIN_DP", "0", true),
        ("DP:GQ", "9:0", true),
        ("AD:DP", "0,0:.", true),
        ("AD", "0,0", true),
        ("AD:DP", "0,0:9", false),
        ("AD", "9,0", false),
        ("AD", "0,1", false),
        ("AD:DP:GQ", ".:.:40", false),
        ("DP:DS", "0:0", false),
        ("DP:GP", "0:1,0,0", false),
        ("DP:DS", "0:.", true),
    ] {
        let counts = count_record(&format!("C . . . GT:{keys} 0/0:{values} 0/1:{values}"))[0];
        assert_eq!((counts.missing_sample_count, counts.carrier_count), (is_missing.into(), 1), "{keys} {values}");
    }
}

#[test]
fn counts_of_subsets_stand_for_a_missing_allele_count() {
    for (info, variant_count) in
        [("AC_afr=0;AC_nfe=0", 0), ("AC_afr=0;AC_nfe=2", 1), ("AC=1;AC_afr=0", 1), ("AC_afr=.", 1), ("gnomAD_AC=0", 1)]
    {
        assert_eq!(count_record(&format!("C . . {info} DP 9 9")).len(), variant_count, "{info}");
    }
}

#[test]
fn copy_neutral_allele_is_no_variant() {
    for (alternates, info, call, allele_count) in [
        ("<CNV>", "SVTYPE=NEUTR", "0/1", 0),
        ("<CNV>", "SVTYPE=LOH", "0/1", 1),
        ("<CNV>", "CN=1", "0/1", 1),
        ("<CNV>,<CNV>", "CN=1,2", "1/1", 0),
        ("<CNV>,<CNV>", "CN=1,2", "1/2", 1),
    ] {
        let rows = count_record(&format!("{alternates} . . END=90;{info} GT {call} 0/0"));
        assert_eq!(rows.iter().map(|counts| counts.allele_count).sum::<i32>(), allele_count, "{info} {call}");
    }
}

#[test]
fn tabs_after_the_last_sample_are_ignored() {
    for (line, clean_line) in [("0/1 1/1 \n", "0/1 1/1\n"), ("0/1 1/1  \r\n", "0/1 1/1\n"), ("0/1 \n", "0/1 .\n")] {
        let count_line = |line| count_variants(&write_lines(&format!("1 5 . A C . . . GT {line}")));
        assert_eq!(count_line(line), count_line(clean_line), "{line:?}");
    }
}
