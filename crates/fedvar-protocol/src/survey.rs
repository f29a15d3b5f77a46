//! The surveys of files and datasets, and the checks that registration and `fedvar summarize` both make on them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use fedvar_genome::assembly::find_other_assembly;
use fedvar_genome::breakend_link::remove_paired_links;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::{RecordDistribution, RecordKinds};
use fedvar_genome::interval::Interval;
use fedvar_genome::record_statistics::classify_file;
use fedvar_genome::survey::{
    ContigDetails, ContigSurvey, MAX_SAMPLED_POSITION_COUNT, MIN_COMPARED_COUNT, PositionSample, ReferenceComparison,
};
use serde::{Deserialize, Serialize};

use crate::inspection::{FileDefinition, NameHash, hash_person_name};

/// Files with more samples are a cohort's, whose names are not a caller's defaults.
const MAX_AMBIGUOUS_SAMPLE_COUNT: usize = 10;
/// Two such files can be two callers' results for the same people.
const MIN_AMBIGUOUS_FILE_COUNT: usize = 3;
/// Names that callers and pedigrees give to different people, in lower case, upper case or with a capital.
const DEFAULT_SAMPLE_NAMES: [&str; 18] = [
    "sample",
    "sample1",
    "sample_1",
    "sample-1",
    "sample_01",
    "sample_name",
    "samplename",
    "patient",
    "default",
    "unknown",
    "unnamedsample",
    "normal",
    "tumor",
    "tumour",
    "proband",
    "child",
    "father",
    "mother",
];

static DEFAULT_NAME_HASHES: LazyLock<BTreeSet<NameHash>> = LazyLock::new(|| {
    let list_spellings = |name: &str| [name.to_owned(), name.to_uppercase(), name[..1].to_uppercase() + &name[1..]];
    DEFAULT_SAMPLE_NAMES.into_iter().flat_map(list_spellings).map(|name| hash_person_name(&name)).collect()
});

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SurveyError {
    #[error(
        "REF contradicts the reference in {} of {} checked records on {contigs}; check the dataset's assembly",
        comparison.mismatched_count, comparison.compared_count
    )]
    OtherAssembly { contigs: String, comparison: ReferenceComparison },
    #[error(
        "the header declares contig {key} with length {length}, which belongs to {other_name} and not to the dataset's assembly"
    )]
    OtherLength { key: ContigKey, length: u64, other_name: &'static str },
    #[error(
        "files {:?}, {:?} and {:?} have the same sample names and overlapping records, so they would count as the same \
         people; set `person` or `sample_prefix` for each file, to equal values where they are the same people",
        paths[0], paths[1], paths[2]
    )]
    AmbiguousNames { paths: Vec<String> },
}

/// A contig with at least one record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredContig", into = "StoredContig")]
pub struct SurveyedContig {
    /// The spelling in the file, or in a dataset's first file.
    pub name: String,
    /// The contig of the assembly, which is X for the name `23`.
    pub key: ContigKey,
    pub survey: ContigSurvey,
}

#[derive(Serialize, Deserialize)]
struct StoredContig {
    name: String,
    key: ContigKey,
    survey: ContigSurvey,
    #[serde(default)]
    details: Option<ContigDetails>,
}

impl From<StoredContig> for SurveyedContig {
    fn from(StoredContig { name, key, survey, details }: StoredContig) -> Self {
        Self { name, key, survey: ContigSurvey { details, ..survey } }
    }
}

impl From<SurveyedContig> for StoredContig {
    fn from(SurveyedContig { name, key, mut survey }: SurveyedContig) -> Self {
        Self { name, key, details: survey.details.take(), survey }
    }
}

/// Fails if `declared_length` is that of contig `key` in another known assembly than `expected_length` is.
pub fn check_declared_length(
    key: &ContigKey,
    declared_length: Option<u64>,
    expected_length: Option<u64>,
) -> Result<(), SurveyError> {
    let Some((length, expected_length)) = declared_length.zip(expected_length) else { return Ok(()) };
    let other_name = find_other_assembly(key, length, expected_length);
    other_name.map_or(Ok(()), |other_name| Err(SurveyError::OtherLength { key: key.clone(), length, other_name }))
}

impl SurveyedContig {
    pub fn fits_reference(&self) -> bool {
        self.survey.comparison.fits_reference(self.survey.get_exchanged_count(&self.key), Some(&self.key))
    }
}

/// Keeps only the links of `contigs`, which are all of one file, whose mates have no record.
pub fn keep_unpaired_links(contigs: &mut [SurveyedContig], sample_count: usize) {
    let links = contigs.iter_mut().map(|contig| (ContigKey::new(&contig.name), &mut contig.survey.breakend_links));
    remove_paired_links(&mut Vec::from_iter(links), sample_count);
}

/// Fails if the nuclear ones of `contigs` do not fit the reference. Returns the number of their compared records.
pub fn check_nuclear_contigs<'a>(contigs: impl IntoIterator<Item = &'a SurveyedContig>) -> Result<u64, SurveyError> {
    let (mut total, mut exchanged_count) = (ReferenceComparison::default(), 0);
    for contig in contigs.into_iter().filter(|contig| !contig.key.is_mitochondrial()) {
        let comparison = contig.survey.comparison;
        if !contig.fits_reference() {
            return Err(SurveyError::OtherAssembly { contigs: format!("contig {:?}", contig.name), comparison });
        }
        total.merge(comparison);
        exchanged_count += contig.survey.get_exchanged_count(&contig.key);
    }
    match total.fits_reference(exchanged_count, None) {
        true => Ok(total.compared_count),
        false => Err(SurveyError::OtherAssembly { contigs: "all contigs".into(), comparison: total }),
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSurvey {
    /// The contigs whose records count.
    pub contigs: Vec<SurveyedContig>,
    /// The names of the others, which the reference lacks, or which are mitochondrial and contradict it.
    pub ignored_contigs: Vec<String>,
    /// Over all records of the file.
    pub kinds: RecordKinds,
}

impl FileSurvey {
    /// Fails if `contigs` belong to another assembly. `is_known` is true for each contig of the reference, and
    /// for every contig if there is no reference. `get_length` returns a contig's length in the assembly.
    pub fn new(
        contigs: Vec<SurveyedContig>,
        is_known: impl Fn(&ContigKey) -> bool,
        get_length: impl Fn(&ContigKey) -> Option<u64>,
    ) -> Result<Self, SurveyError> {
        let (mut file, nuclear_count) = (Self::default(), check_nuclear_contigs(&contigs)?);
        file.kinds = classify_file(contigs.iter().map(|contig| &contig.survey));
        for mut contig in contigs {
            contig.survey.statistics = None;
            let (key, survey, mut fits_reference) = (&contig.key, &contig.survey, contig.fits_reference());
            let compared_count = if key.is_mitochondrial() { survey.comparison.compared_count } else { nuclear_count };
            // A header can be stale, so it decides only where the REF bases do not.
            if compared_count < MIN_COMPARED_COUNT || key.is_mitochondrial() && survey.comparison.mismatched_count > 0 {
                match check_declared_length(key, survey.get_declared_length(), get_length(key)) {
                    Err(_) if key.is_mitochondrial() => fits_reference = false,
                    outcome => outcome?,
                }
            }
            file.kinds.insert(survey.kinds);
            if fits_reference && is_known(key) {
                let distribution =
                    contig.survey.details.as_mut().and_then(|details| details.small_distribution.as_mut());
                distribution.into_iter().for_each(RecordDistribution::simplify_clusters);
                file.contigs.push(contig);
            } else {
                file.ignored_contigs.push(contig.name);
            }
        }
        let mut surveys: Vec<_> = file.contigs.iter_mut().map(|contig| &mut contig.survey).collect();
        ContigSurvey::thin_samples(&mut surveys, MAX_SAMPLED_POSITION_COUNT);
        Ok(file)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatasetSurvey {
    /// Each position sample is that of the files without their own targets.
    pub contigs: BTreeMap<ContigKey, SurveyedContig>,
    pub ignored_contigs: BTreeSet<String>,
    /// The contig for which each name such as `23` was taken.
    pub aliases: BTreeMap<ContigKey, ContigKey>,
}

impl DatasetSurvey {
    pub fn add_file(&mut self, file: &FileSurvey, has_own_targets: bool) {
        self.ignored_contigs.extend(file.ignored_contigs.iter().cloned());
        for SurveyedContig { name, key, survey } in &file.contigs {
            let stated_key = ContigKey::new(name);
            let name = if stated_key == *key { name } else { key.as_str() };
            if stated_key.resolve_plink_alias().is_some() {
                self.aliases.insert(stated_key, key.clone());
            }
            let create_contig = || SurveyedContig { name: name.into(), key: key.clone(), survey: Default::default() };
            let total = &mut self.contigs.entry(key.clone()).or_insert_with(create_contig).survey;
            let sample = if has_own_targets { PositionSample::default() } else { survey.sample.clone() };
            total.merge(&ContigSurvey { sample, details: None, ..survey.clone() });
        }
    }
}

/// By contig, the extent of each file's SNVs and the index of its path.
type SnvExtents = BTreeMap<ContigKey, Vec<(Interval, usize)>>;

/// Finds files of different people whose samples have a caller's default names, such as `SAMPLE` or `TUMOR`.
#[derive(Default)]
pub struct SampleNameChecker {
    paths: Vec<String>,
    /// By the sorted people of the files, or by one default name.
    extents: BTreeMap<Vec<NameHash>, SnvExtents>,
}

impl SampleNameChecker {
    /// `people` has the person of each column, and is empty for a file that is read as sites-only.
    pub fn add_file(&mut self, definition: &FileDefinition, people: &[NameHash], file: &FileSurvey) {
        let is_labeled = definition.person.is_some() || definition.sample_prefix.is_some();
        if is_labeled || !(1..=MAX_AMBIGUOUS_SAMPLE_COUNT).contains(&people.len()) {
            return;
        }
        let mut people = people.to_vec();
        people.sort_unstable();
        let default_names = people.iter().filter(|name| DEFAULT_NAME_HASHES.contains(*name));
        for (names, is_default) in default_names.map(|&name| (vec![name], true)).chain([(people.clone(), false)]) {
            let extents = self.extents.entry(names).or_default();
            for SurveyedContig { key, survey, .. } in &file.contigs {
                // Structural calls are too sparse to overlap, and are not sharded within a contig.
                let extent = if is_default && !file.kinds.to_content().covers_small {
                    Some(Interval::WHOLE_CONTIG)
                } else {
                    survey.snv_extent
                };
                extents.entry(key.clone()).or_default().extend(extent.map(|extent| (extent, self.paths.len())));
            }
        }
        self.paths.push(definition.path.clone());
    }

    pub fn check_names(self) -> Result<(), SurveyError> {
        for mut extents in self.extents.into_values().flat_map(BTreeMap::into_values) {
            extents.sort_unstable();
            let (mut file_indexes, mut end) = (BTreeSet::new(), 0);
            for (extent, file_index) in extents {
                if extent.start > end {
                    file_indexes.clear();
                }
                end = end.max(extent.end);
                file_indexes.insert(file_index);
                if file_indexes.len() == MIN_AMBIGUOUS_FILE_COUNT {
                    let paths = file_indexes.into_iter().map(|index| self.paths[index].clone()).collect();
                    return Err(SurveyError::AmbiguousNames { paths });
                }
            }
        }
        Ok(())
    }
}
