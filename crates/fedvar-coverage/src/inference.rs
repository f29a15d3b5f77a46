//! Divides the files of a dataset into call sets, and infers the profile of each from its own files.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use fedvar_genome::call_statistics::CallStatistics;
use fedvar_genome::coverage::{MIN_GAP_RECORD_COUNT, RecordKinds};
use fedvar_genome::coverage_class::{ClassSet, CoverageClass};

use crate::call_set::{Assay, CallSet, CallSetId};
use crate::signature::Signature;

pub const MAX_CALL_SET_COUNT: usize = 1000;
pub const MAX_CALL_SET_NAME_SIZE: usize = 64;
/// A file with this many small records and no SNV was split by type.
pub(crate) const MIN_INDEL_FILE_RECORD_COUNT: u64 = 30;
/// So were files with this many small records and no indel, of which any calls of sequencing have over 2%.
pub(crate) const MIN_SNV_FILE_RECORD_COUNT: u64 = 1000;
/// A file with fewer records can lack a reference call by chance.
const MIN_MERGED_RECORD_COUNT: u64 = 10;
/// With this many calls, the shortest is near the resolution of its caller.
const MIN_RESOLUTION_CALL_COUNT: u64 = 30;
/// A file shows a structural class by one long spelled indel for each person, or by this many.
const MAX_REQUIRED_LONG_INDEL_COUNT: u32 = 100;
/// The usual bin size of a read-depth caller.
const DEFAULT_BIN_LENGTH: u64 = 1000;
/// The length of [`CallSet::file_hashes`].
const SAMPLED_FILE_COUNT: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallSetError {
    #[error("call_set must have 1 to {MAX_CALL_SET_NAME_SIZE} bytes, without a control character")]
    InvalidName,
    #[error("the files of call_set {0:?} have different values of assay")]
    ConflictingAssays(String),
    #[error(
        "the files form {0} call sets, above the limit of {MAX_CALL_SET_COUNT}; give the files of each pipeline one \
         value of call_set"
    )]
    TooManyCallSets(usize),
}

pub fn check_call_set_name(name: &str) -> Result<(), CallSetError> {
    let is_valid = (1..=MAX_CALL_SET_NAME_SIZE).contains(&name.len()) && !name.contains(char::is_control);
    if is_valid { Ok(()) } else { Err(CallSetError::InvalidName) }
}

/// What a file's manifest row, header and records show about its pipeline.
#[derive(Clone, Copy)]
pub struct FileFacts<'a> {
    pub call_set: Option<&'a str>,
    pub assay: Option<Assay>,
    pub signature: &'a Signature,
    /// The default for a file without records.
    pub kinds: RecordKinds,
    pub record_count: u64,
    /// `None` for a cohort's file whose summary, of version 0.4, has none.
    pub calls: Option<CallStatistics>,
    /// 0 for a file that is read as sites-only.
    pub person_count: u32,
    /// A hash of its path and content.
    pub identity: [u8; 16],
}

/// Bare headers give different callers one signature, so the files of each kind are a call set of their own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum CallerKind {
    Small,
    Structural,
    Repeat,
}

impl FileFacts<'_> {
    /// Returns an ID that the files of its call set share, whatever other files the dataset has.
    pub fn identify_pipeline(&self) -> CallSetId {
        CallSetId::new(self.call_set.unwrap_or(&self.signature.name))
    }

    /// Returns `None` for a file that any caller can have written: an empty one, or one with only long indels.
    fn find_caller_kind(&self) -> Option<CallerKind> {
        let (kinds, classes) = (self.kinds, self.list_structural_classes());
        let has_only_long_indels = kinds.contains(RecordKinds::STRUCTURAL)
            && !kinds.contains(RecordKinds::UNKNOWN_STRUCTURAL_VARIANT)
            && classes == ClassSet::NONE;
        if kinds.contains(RecordKinds::SMALL) {
            Some(CallerKind::Small)
        } else if kinds.contains(RecordKinds::REPEAT) && classes == ClassSet::NONE {
            Some(CallerKind::Repeat)
        } else {
            (kinds != RecordKinds::default() && !has_only_long_indels).then_some(CallerKind::Structural)
        }
    }

    /// Returns whether nothing but long spelled indels among its small variants can show a structural class.
    fn has_only_spelled_variants(&self) -> bool {
        let caller_kinds =
            [RecordKinds::TYPED_STRUCTURAL_VARIANT, RecordKinds::COPY_NUMBER_BLOCK, RecordKinds::SEGMENT];
        self.kinds.contains(RecordKinds::SMALL)
            && !self.signature.declares_structural_variants
            && !caller_kinds.into_iter().any(|kind| self.kinds.contains(kind))
    }

    fn list_structural_classes(&self) -> ClassSet {
        let classes_by_kind = [
            (RecordKinds::COPY_NUMBER_VARIANT, CoverageClass::CopyNumber),
            (RecordKinds::COPY_NUMBER_BLOCK, CoverageClass::CopyNumber),
            (RecordKinds::UNCALLED_SEGMENT, CoverageClass::CopyNumber),
            (RecordKinds::OTHER_STRUCTURAL_VARIANT, CoverageClass::OtherStructural),
        ];
        let entries = classes_by_kind.into_iter().filter(|&(kind, _)| self.kinds.contains(kind));
        match entries.map(|(_, class)| class).collect() {
            _ if !self.kinds.to_content().covers_structural => ClassSet::NONE,
            ClassSet::NONE if self.kinds.contains(RecordKinds::UNKNOWN_STRUCTURAL_VARIANT) => ClassSet::NONE,
            // A summary of version 4 does not tell the two classes apart.
            ClassSet::NONE if self.kinds.shows_structural_caller() => {
                ClassSet::from_iter([CoverageClass::CopyNumber, CoverageClass::OtherStructural])
            }
            classes => classes,
        }
    }
}

/// The call sets of some files.
#[derive(Debug, Default)]
pub struct CallSetAssignment {
    /// Sorted by name.
    pub call_sets: Vec<CallSet>,
    /// By file, an index into `call_sets`.
    call_set_indexes: Vec<usize>,
}

impl CallSetAssignment {
    /// `files` include those of withdrawn people, because a profile describes a pipeline.
    pub fn infer(files: &[FileFacts<'_>]) -> Result<Self, CallSetError> {
        let file_indexes_by_name = group_files(files);
        if file_indexes_by_name.len() > MAX_CALL_SET_COUNT {
            return Err(CallSetError::TooManyCallSets(file_indexes_by_name.len()));
        }
        let mut assignment = Self { call_sets: Vec::new(), call_set_indexes: vec![0; files.len()] };
        for (name, file_indexes) in file_indexes_by_name {
            file_indexes.iter().for_each(|&index| assignment.call_set_indexes[index] = assignment.call_sets.len());
            let members = Vec::from_iter(file_indexes.into_iter().map(|index| &files[index]));
            assignment.call_sets.push(infer_profile(name, &members)?);
        }
        Ok(assignment)
    }

    pub fn get_call_set(&self, file_index: usize) -> &CallSet {
        &self.call_sets[self.call_set_indexes[file_index]]
    }
}

/// Returns the indexes of the `files` of each call set, by its name.
fn group_files(files: &[FileFacts<'_>]) -> BTreeMap<String, Vec<usize>> {
    let mut kinds_by_signature = HashMap::<_, BTreeSet<CallerKind>>::new();
    for file in files.iter().filter(|file| file.call_set.is_none()) {
        kinds_by_signature.entry((file.signature, file.assay)).or_default().extend(file.find_caller_kind());
    }
    let create_name = |file: &FileFacts<'_>| {
        let kinds = &kinds_by_signature[&(file.signature, file.assay)];
        let kind_suffix = match file.find_caller_kind().or(kinds.first().copied().filter(|_| kinds.len() == 1)) {
            Some(CallerKind::Structural) => "-structural",
            Some(CallerKind::Repeat) => "-repeat",
            None if !kinds.is_empty() => "-ambiguous",
            Some(CallerKind::Small) | None => "",
        };
        let assay_suffix = file.assay.map_or(String::new(), |assay| format!("-{assay}"));
        format!("{}{kind_suffix}{assay_suffix}", file.signature.name)
    };
    let mut file_indexes_by_name = BTreeMap::<_, Vec<_>>::new();
    for (index, file) in files.iter().enumerate() {
        file_indexes_by_name
            .entry(file.call_set.map_or_else(|| create_name(file), String::from))
            .or_default()
            .push(index);
    }
    file_indexes_by_name
}

fn infer_profile(name: String, files: &[&FileFacts<'_>]) -> Result<CallSet, CallSetError> {
    let mut assays = files.iter().filter_map(|file| file.assay);
    let declared_assay = assays.next();
    if assays.any(|assay| Some(assay) != declared_assay) {
        return Err(CallSetError::ConflictingAssays(name));
    }
    let has_kind = |kind| files.iter().any(|file| file.kinds.contains(kind));
    let has_repeat_genotyper = files.iter().any(|file| file.find_caller_kind() == Some(CallerKind::Repeat));
    let (structural_classes, spelled_classes) = infer_structural_classes(files);
    let repeat_classes = ClassSet::from_iter(has_repeat_genotyper.then_some(CoverageClass::Repeat));
    let inferred_classes = infer_small_classes(files).union(structural_classes).union(repeat_classes);
    let calls = files.iter().try_fold(CallStatistics::default(), |total, file| Some(total.merge(file.calls?)));
    let has_copy_numbers = has_kind(RecordKinds::COPY_NUMBER_BLOCK) || has_kind(RecordKinds::COPY_NUMBER_FIELD);
    let is_empty_gvcf = |file: &&FileFacts<'_>| file.kinds == RecordKinds::default() && file.signature.declares_blocks;
    let lacks_reference_calls = |file: &&FileFacts<'_>| {
        let has_reference_calls =
            file.kinds.contains(RecordKinds::REFERENCE_CALL) || file.kinds.to_content().has_blocks();
        file.person_count > 1
            && file.record_count >= MIN_MERGED_RECORD_COUNT
            && file.kinds.contains(RecordKinds::MISSING_CALL)
            && !has_reference_calls
    };
    let file_hashes = BTreeSet::from_iter(files.iter().map(|file| u128::from_be_bytes(file.identity) as u32));
    Ok(CallSet {
        id: CallSetId::new(&name),
        name,
        file_count: files.len() as u32,
        inferred_classes,
        declared_classes: ClassSet::NONE,
        spelled_classes,
        min_copy_number_length: match inferred_classes == CoverageClass::CopyNumber.into() {
            true => infer_resolution(calls.unwrap_or_default(), has_copy_numbers),
            false => 0,
        },
        needs_new_read: false,
        is_from_plink: files.iter().any(|file| file.signature.is_from_plink),
        lacks_singletons: calls.map(CallStatistics::lacks_singletons),
        has_reference_blocks: has_kind(RecordKinds::REFERENCE_BLOCK) || files.iter().all(is_empty_gvcf),
        has_many_records: files.iter().any(|file| file.record_count >= MIN_GAP_RECORD_COUNT),
        shows_listed_assay: has_repeat_genotyper || files.iter().any(|file| file.signature.shows_listed_assay),
        declared_assay,
        has_reference_calls: has_kind(RecordKinds::REFERENCE_CALL),
        shows_merged_assay: files.iter().any(lacks_reference_calls),
        file_hashes: file_hashes.into_iter().take(SAMPLED_FILE_COUNT).collect(),
    })
}

/// Returns the structural classes that `files` cover, and their [`CallSet::spelled_classes`].
fn infer_structural_classes(files: &[&FileFacts<'_>]) -> (ClassSet, ClassSet) {
    let iter_classes = |is_spelled: bool| {
        let files = files.iter().filter(move |file| file.has_only_spelled_variants() == is_spelled);
        files.map(|file| file.list_structural_classes())
    };
    let [typed_classes, spelled_classes] =
        [false, true].map(|is_spelled| iter_classes(is_spelled).fold(ClassSet::NONE, ClassSet::union));
    let is_in_most_files = |&class: &CoverageClass| {
        let has_class = |file: &&&FileFacts<'_>| {
            let min_count = file.person_count.min(MAX_REQUIRED_LONG_INDEL_COUNT).into();
            file.list_structural_classes().contains(class)
                && file.calls.is_some_and(|calls| calls.long_indel_count >= min_count)
        };
        2 * files.iter().filter(has_class).count() > files.len()
    };
    (
        typed_classes.union(spelled_classes.iter().filter(is_in_most_files).collect()),
        spelled_classes.subtract(typed_classes),
    )
}

/// Returns [`CallSet::min_copy_number_length`]. Only a read-depth caller `has_copy_numbers`.
fn infer_resolution(calls: CallStatistics, has_copy_numbers: bool) -> u64 {
    let length = calls.min_copy_number_length.map_or(DEFAULT_BIN_LENGTH, |length| length / 2);
    match calls.copy_number_record_count {
        MIN_RESOLUTION_CALL_COUNT.. => length,
        _ if has_copy_numbers => length.min(DEFAULT_BIN_LENGTH),
        _ => 0,
    }
}

/// Any small variant gives both classes, unless `files` were split by type.
fn infer_small_classes(files: &[&FileFacts<'_>]) -> ClassSet {
    let small_files = || files.iter().filter(|file| file.kinds.contains(RecordKinds::SMALL));
    let is_split = |kind, min_record_count| {
        small_files().all(|file| file.kinds.contains(kind) && !file.kinds.contains(RecordKinds::REFERENCE_BLOCK))
            && small_files().any(|file| file.record_count >= min_record_count)
    };
    if small_files().next().is_none() {
        ClassSet::NONE
    } else if is_split(RecordKinds::ONLY_SNVS, MIN_SNV_FILE_RECORD_COUNT) {
        CoverageClass::Substitution.into()
    } else if is_split(RecordKinds::ONLY_INDELS, MIN_INDEL_FILE_RECORD_COUNT) {
        CoverageClass::ShortIndel.into()
    } else {
        ClassSet::SMALL
    }
}
