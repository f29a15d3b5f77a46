//! Finds files of different people whose samples have one name, so that they would count as one person.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::LazyLock;

use fedvar_genome::contig::ContigKey;
use fedvar_genome::genotype_sample::{GenotypeSample, MAX_SAMPLED_COLUMN_COUNT};
use fedvar_genome::interval::Interval;

use crate::call_set::CallSetId;

/// Files with more samples are a cohort's, whose names are not a caller's defaults.
const MAX_AMBIGUOUS_SAMPLE_COUNT: usize = 10;
/// Two such files can be two callers' results for the same people.
const MIN_AMBIGUOUS_FILE_COUNT: usize = 3;
/// Of the SNVs that two files both call, a repeated run differs at 1 in 200, and two people at about 1 in 3.
const MAX_DISCORDANCE_PERIOD: usize = 8;
/// Fewer calls can differ by chance.
const MIN_DISCORDANT_COUNT: usize = 4;
/// Names that callers and pedigrees give to different people, in lower case, upper case or with a capital.
const DEFAULT_SAMPLE_NAMES: &str = "sample sample1 sample_1 sample-1 sample_01 sample_name samplename patient default \
    unknown unnamedsample normal tumor tumour proband child father mother";

/// Studies number their people after one of these, or after a default name, a letter or nothing.
const SERIAL_NAME_PREFIXES: &str = "id person subject individual case control family barcode ionxpress";
const MAX_SERIAL_NUMBER: u32 = 99;

static DEFAULT_NAME_HASHES: LazyLock<BTreeSet<NameHash>> = LazyLock::new(|| {
    DEFAULT_SAMPLE_NAMES.split(' ').flat_map(list_spellings).map(|name| hash_person_name(&name)).collect()
});

fn list_spellings(name: &str) -> [String; 3] {
    [name.to_owned(), name.to_uppercase(), name[..1].to_uppercase() + &name[1..]]
}

/// Returns whether `name` is one that unrelated cohorts give to different people, such as `proband`, `A`, `S1` or `17`.
pub fn is_generic_name(name: &NameHash) -> bool {
    static GENERIC_NAME_HASHES: LazyLock<HashSet<NameHash>> = LazyLock::new(|| {
        let words = DEFAULT_SAMPLE_NAMES.split(' ').chain(SERIAL_NAME_PREFIXES.split(' ')).flat_map(list_spellings);
        let letters = ('a'..='z').chain('A'..='Z').map(String::from);
        let (mut hashes, others) = (HashSet::new(), ["", "IonXpress"].map(String::from));
        for prefix in words.filter(|word| !word.ends_with('1')).chain(letters).chain(others) {
            hashes.insert(hash_person_name(&prefix));
            for separator in ["", "_", "-"] {
                for (width, max_number) in [(1, MAX_SERIAL_NUMBER), (2, 9), (3, MAX_SERIAL_NUMBER)] {
                    let names = (0..=max_number).map(|number| format!("{prefix}{separator}{number:0width$}"));
                    hashes.extend(names.map(|name| hash_person_name(&name)));
                }
            }
        }
        hashes
    });
    GENERIC_NAME_HASHES.contains(name)
}

/// Identifies a person within a dataset. Coordinators store it only under a key.
pub type NameHash = [u8; 16];

/// Hashes a name as a sample sheet spells it.
pub fn hash_person_name(name: &str) -> NameHash {
    *blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a digest has 32 bytes")
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SampleNameError {
    #[error(
        "files {:?}, {:?} and {:?} have the same sample names and overlapping records, so they would count as the same \
         people; set `person` or `sample_prefix` for each file, to equal values where they are the same people",
        paths[0], paths[1], paths[2]
    )]
    AmbiguousNames { paths: Vec<String> },
    #[error(
        "files {:?} and {:?} share a sample name, but its genotypes differ as those of two people do; set `person` or \
         `sample_prefix` for each file, to equal values where they are the same people",
        paths[0], paths[1]
    )]
    DiscordantGenotypes { paths: [String; 2] },
}

/// A file with genotypes, and without `person` and `sample_prefix`.
pub struct UnlabeledFile<'a> {
    pub path: &'a str,
    /// By column.
    pub people: &'a [NameHash],
    /// See [`crate::FileFacts::identify_pipeline`].
    pub pipeline: CallSetId,
    pub has_small_variants: bool,
    /// Each contig with a record, and the interval from its first SNV to its last.
    pub snv_extents: Vec<(&'a ContigKey, Option<Interval>)>,
    pub genotypes: &'a GenotypeSample,
}

pub fn check_sample_names(files: &[UnlabeledFile<'_>]) -> Result<(), SampleNameError> {
    check_repeated_names(files)?;
    group_columns(files).values().try_for_each(|columns| compare_genotypes(files, columns))
}

/// Returns groups of indexes into `files` whose genotypes [`check_sample_names`] can compare.
pub fn list_comparable_files(files: &[UnlabeledFile<'_>]) -> Vec<BTreeSet<usize>> {
    let list_overlaps = |columns: Vec<Column>| {
        let extents = columns.into_iter().flat_map(|Column { file_index, .. }| {
            files[file_index].snv_extents.iter().filter_map(move |&(key, extent)| Some((key, extent?, file_index)))
        });
        group_overlapping_files(extents.collect())
    };
    group_columns(files).into_values().flat_map(list_overlaps).collect()
}

/// Returns the indexes of each chain of several files with overlapping `extents`.
fn group_overlapping_files(mut extents: Vec<(&ContigKey, Interval, usize)>) -> Vec<BTreeSet<usize>> {
    extents.sort_unstable();
    let (mut groups, mut last_end) = (Vec::<BTreeSet<usize>>::new(), None);
    for (key, extent, file_index) in extents {
        match groups.last_mut() {
            Some(group) if Some((key, extent.start)) <= last_end => _ = group.insert(file_index),
            _ => groups.push([file_index].into()),
        }
        last_end = last_end.max(Some((key, extent.end)));
    }
    groups.retain(|group| group.len() > 1);
    groups
}

/// The part of [`check_sample_names`] that needs no genotypes.
pub fn check_repeated_names(files: &[UnlabeledFile<'_>]) -> Result<(), SampleNameError> {
    // By the sorted people of the files, or by one default name.
    let mut extents_by_names = BTreeMap::<Vec<NameHash>, Vec<_>>::new();
    for (index, file) in files.iter().enumerate().filter(|(_, file)| file.people.len() <= MAX_AMBIGUOUS_SAMPLE_COUNT) {
        let mut people = file.people.to_vec();
        people.sort_unstable();
        let default_names = file.people.iter().filter(|name| DEFAULT_NAME_HASHES.contains(*name));
        for (names, is_default) in default_names.map(|&name| (vec![name], true)).chain([(people, false)]) {
            // Structural calls are too sparse to overlap, and are not sharded within a contig.
            let whole_contig = (is_default && !file.has_small_variants).then_some(Interval::WHOLE_CONTIG);
            let extents =
                file.snv_extents.iter().filter_map(|&(key, extent)| Some((key, whole_contig.or(extent)?, index)));
            extents_by_names.entry(names).or_default().extend(extents);
        }
    }
    let mut groups = extents_by_names.into_values().flat_map(group_overlapping_files);
    let Some(group) = groups.find(|group| group.len() >= MIN_AMBIGUOUS_FILE_COUNT) else { return Ok(()) };
    let paths = group.into_iter().take(MIN_AMBIGUOUS_FILE_COUNT).map(|index| files[index].path.into()).collect();
    Err(SampleNameError::AmbiguousNames { paths })
}

#[derive(Clone, Copy)]
struct Column {
    file_index: usize,
    column_index: usize,
}

/// Returns the columns of each name that several files of one call set have.
fn group_columns(files: &[UnlabeledFile<'_>]) -> BTreeMap<(CallSetId, NameHash), Vec<Column>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (file_index, file) in files.iter().enumerate().filter(|(_, file)| file.people.len() <= MAX_SAMPLED_COLUMN_COUNT)
    {
        for (column_index, &person) in file.people.iter().enumerate() {
            groups.entry((file.pipeline, person)).or_default().push(Column { file_index, column_index });
        }
    }
    groups.retain(|_, columns| columns.len() > 1);
    groups
}

/// Compares each call with the first one of its SNV, so that the shards of one person take linear time.
fn compare_genotypes(files: &[UnlabeledFile<'_>], columns: &[Column]) -> Result<(), SampleNameError> {
    let mut first_calls = HashMap::new();
    for &Column { file_index, column_index } in columns {
        let mut counts_by_file = BTreeMap::<usize, (usize, usize)>::new();
        for (snv_hash, copy_count) in files[file_index].genotypes.iter_calls(column_index) {
            let (first_index, first_copy_count) = *first_calls.entry(snv_hash).or_insert((file_index, copy_count));
            let (compared_count, discordant_count) = counts_by_file.entry(first_index).or_default();
            *compared_count += 1;
            *discordant_count += usize::from(copy_count != first_copy_count);
        }
        for (first_index, (compared_count, discordant_count)) in counts_by_file {
            if discordant_count >= MIN_DISCORDANT_COUNT && MAX_DISCORDANCE_PERIOD * discordant_count > compared_count {
                let paths = [first_index, file_index].map(|index| files[index].path.into());
                return Err(SampleNameError::DiscordantGenotypes { paths });
            }
        }
    }
    Ok(())
}
