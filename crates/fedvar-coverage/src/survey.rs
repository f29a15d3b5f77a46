//! The surveys of files and datasets, and the checks that registration and `fedvar summarize` both make on them.

use std::collections::{BTreeMap, BTreeSet};

use fedvar_genome::assembly::find_other_assembly;
use fedvar_genome::call_statistics::CallStatistics;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::{RecordDistribution, RecordKinds};
use fedvar_genome::genotype_sample::GenotypeSample;
use fedvar_genome::interval_link::remove_paired_links;
use fedvar_genome::record_statistics::{classify_file, sample_genotypes};
use fedvar_genome::survey::{
    ContigDetails, ContigSurvey, MAX_SAMPLED_POSITION_COUNT, MIN_COMPARED_COUNT, PositionSample, ReferenceComparison,
};
use serde::{Deserialize, Serialize};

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

/// Applies [`remove_paired_links`] to `contigs`, which are all of one file.
pub fn keep_unpaired_links(contigs: &mut [SurveyedContig], sample_count: usize) {
    let links = contigs.iter_mut().map(|contig| (ContigKey::new(&contig.name), &mut contig.survey.interval_links));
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
    /// Empty in a stored survey.
    #[serde(default)]
    pub genotypes: GenotypeSample,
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
        file.genotypes = sample_genotypes(contigs.iter().map(|contig| (&contig.key, &contig.survey)));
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

    pub fn sum_calls(&self) -> CallStatistics {
        let details = self.contigs.iter().filter_map(|contig| contig.survey.details.as_ref());
        details.map(|details| details.calls).fold(CallStatistics::default(), CallStatistics::merge)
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
