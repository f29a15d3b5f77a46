//! A call set: the files of one pipeline, which cover the same classes of variant.

use std::fmt;
use std::str::FromStr;

use fedvar_genome::coverage::{FileContent, RecordKinds};
use fedvar_genome::coverage_class::{ClassSet, CoverageClass};
use fedvar_genome::variant_type::{TypeSet, VariantClass};
use serde::{Deserialize, Serialize};

/// A hash of [`CallSet::name`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CallSetId(u64);

impl CallSetId {
    pub fn new(name: &str) -> Self {
        Self(u64::from_le_bytes(
            *blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a digest has 32 bytes"),
        ))
    }
}

/// What it means that a file does not call a variant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Assay {
    /// A variant without a line was examined, and `./.` is a missing call.
    #[default]
    Sequenced,
    /// Only the alleles with a line were examined, as by an array.
    Listed,
    /// As `Sequenced`, but `./.` stands for a file without a line, as after `bcftools merge`.
    Merged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("assay must be sequenced, listed or merged")]
pub struct UnknownAssay;

impl FromStr for Assay {
    type Err = UnknownAssay;

    fn from_str(text: &str) -> Result<Self, UnknownAssay> {
        let mut assays = [Self::Sequenced, Self::Listed, Self::Merged].into_iter();
        assays.find(|assay| assay.to_string().eq_ignore_ascii_case(text)).ok_or(UnknownAssay)
    }
}

impl fmt::Display for Assay {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(["sequenced", "listed", "merged"][*self as usize])
    }
}

/// The profile of a call set. Datasets and their summaries store it by field name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct CallSet {
    pub id: CallSetId,
    pub name: String,
    pub file_count: u32,
    /// The classes that its files show, or have shown.
    pub inferred_classes: ClassSet,
    pub declared_classes: ClassSet,
    /// The structural classes that only long spelled indels among small variants show. They are inferred only while
    /// most files have one.
    pub spelled_classes: ClassSet,
    /// For a caller of only deletions and duplications, the length below which it is taken to see none.
    pub min_copy_number_length: u64,
    pub has_reference_blocks: bool,
    /// One of its files has so many records that a contig without one in any file may not have been called.
    pub has_many_records: bool,
    /// A file shows an array, imputation or a repeat genotyper.
    pub shows_listed_assay: bool,
    /// Version 0.4 has read it, and it has own targets, or lines without an ALT in a summary. Those rules have changed.
    pub needs_new_read: bool,
    /// PLINK has written one of its files.
    pub is_from_plink: bool,
    /// See [`fedvar_genome::call_statistics::CallStatistics::lacks_singletons`]. `None` if they were not counted.
    pub lacks_singletons: Option<bool>,
    pub declared_assay: Option<Assay>,
    /// A file has a line of a variant that one of its people does not carry.
    pub has_reference_calls: bool,
    /// A file of several people has missing calls, and no reference call.
    pub shows_merged_assay: bool,
    /// The lowest hashes of its files' identities, in ascending order.
    pub(crate) file_hashes: Vec<u32>,
}

impl CallSet {
    pub fn get_classes(&self) -> ClassSet {
        self.inferred_classes.union(self.declared_classes)
    }

    /// Returns the types of its classes. Only a caller of mobile elements shows other structural variants without
    /// deletions or duplications, and it sees only insertions.
    fn get_types(&self) -> TypeSet {
        let mut inferred_types = self.inferred_classes.get_types();
        if !self.inferred_classes.contains(CoverageClass::CopyNumber) {
            let insertions = TypeSet::from_iter([VariantClass::LongInsertion, VariantClass::SymbolicInsertion]);
            inferred_types = inferred_types.intersect(TypeSet::SMALL.union(TypeSet::REPEATS).union(insertions));
        }
        inferred_types.union(self.declared_classes.get_types())
    }

    pub fn get_assay(&self) -> Assay {
        let is_listed = self.shows_listed_assay || self.needs_declared_assay();
        self.declared_assay.unwrap_or(if is_listed { Assay::Listed } else { Assay::Sequenced })
    }

    /// Returns whether it counts as [`Assay::Listed`] only because nothing shows or declares that it was sequenced.
    pub fn needs_declared_assay(&self) -> bool {
        let is_doubtful = self.is_from_plink || self.lacks_singletons == Some(true);
        is_doubtful && !self.shows_listed_assay && self.declared_assay.is_none()
    }

    /// Returns the length of the shortest deletion or duplication that it covers.
    pub fn get_min_copy_number_length(&self) -> u64 {
        if self.declared_classes.contains(CoverageClass::CopyNumber) { 0 } else { self.min_copy_number_length }
    }

    /// Returns whether its missing calls can stand for reference calls, and no declaration decides that.
    pub fn may_be_merged(&self) -> bool {
        self.shows_merged_assay && !self.shows_listed_assay && self.declared_assay.is_none()
    }

    /// Applies the settings of its dataset. The manifest's assay precedes `assay`, and merged arrays stay arrays.
    pub fn apply_settings(&mut self, assay: Option<Assay>, declared_classes: ClassSet) {
        let applies = |&assay: &Assay| assay != Assay::Merged || !self.shows_listed_assay;
        (self.declared_assay, self.declared_classes) =
            (self.declared_assay.or(assay.filter(applies)), declared_classes);
    }

    /// Keeps the classes that the call set had among `previous_call_sets`, although the files that showed them are gone.
    ///
    /// That needs an unchanged file, because files that were all written again can have been filtered by type.
    pub fn inherit_classes(&mut self, previous_call_sets: &[Self]) {
        for previous in previous_call_sets.iter().filter(|previous| previous.id == self.id) {
            let has_unchanged_file = previous.file_hashes.iter().any(|hash| self.file_hashes.contains(hash));
            if has_unchanged_file && (self.has_reference_blocks || !previous.has_reference_blocks) {
                let classes = previous.inferred_classes.subtract(previous.spelled_classes);
                self.inferred_classes = self.inferred_classes.union(classes);
            }
        }
    }

    /// Returns the content of one of its files, whose records have `kinds`. The person of an empty gVCF is missing.
    pub fn derive_content(&self, kinds: RecordKinds) -> FileContent {
        let mut content = kinds.to_content();
        content.has_reference_blocks |= self.has_reference_blocks && kinds == RecordKinds::default();
        content
    }
}

/// The variants for which one file was examined, wherever it has coverage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileScope {
    /// It covers every variant of these types.
    pub types: TypeSet,
    /// It covers the variants of these types that it has a line of.
    pub listed_types: TypeSet,
    /// The small class that its call set lacks, because it was split by type. It can still have a few such calls.
    pub split_types: TypeSet,
    /// See [`Assay::Merged`].
    pub is_merged: bool,
    /// See [`CallSet::get_min_copy_number_length`].
    pub min_copy_number_length: u64,
}

impl FileScope {
    /// `id` is that of one of `call_sets`, or `None` in data of fedvar 0.3. `variant_types` are the dataset's.
    pub fn new(
        call_sets: &[CallSet],
        variant_types: Option<TypeSet>,
        id: Option<CallSetId>,
        content: FileContent,
    ) -> Self {
        let empty_scope = Self {
            types: TypeSet::NONE,
            listed_types: TypeSet::NONE,
            split_types: TypeSet::NONE,
            is_merged: false,
            min_copy_number_length: 0,
        };
        let Some(id) = id else {
            return Self { types: select_version_0_3_types(variant_types, content), ..empty_scope };
        };
        let Some(call_set) = call_sets.iter().find(|call_set| call_set.id == id) else { return empty_scope };
        let classes = call_set.get_classes();
        let select_types = |types: TypeSet| types.intersect(variant_types.unwrap_or(TypeSet::ALL));
        let types = select_types(call_set.get_types());
        // Files that list only their carriers' alleles would give each allele the frequency 1.
        let lists_noncarriers = call_set.has_reference_calls && !classes.contains(CoverageClass::Repeat);
        match call_set.get_assay() {
            Assay::Listed if lists_noncarriers => Self { listed_types: types, ..empty_scope },
            Assay::Listed => empty_scope,
            assay => {
                let other_classes: ClassSet =
                    ClassSet::SMALL.iter().filter(|&class| !classes.contains(class)).collect();
                let is_split = other_classes != ClassSet::SMALL;
                let split_types = if is_split { select_types(other_classes.get_types()) } else { TypeSet::NONE };
                let min_copy_number_length = call_set.get_min_copy_number_length();
                Self { types, split_types, is_merged: assay == Assay::Merged, min_copy_number_length, ..empty_scope }
            }
        }
    }
}

/// Keeps the counts of the data that fedvar 0.3 registered or summarized, in which declared types can add coverage.
fn select_version_0_3_types(variant_types: Option<TypeSet>, content: FileContent) -> TypeSet {
    use VariantClass::*;
    let select_if = |condition, types| if condition { types } else { TypeSet::NONE };
    let Some(types) = variant_types else {
        return select_if(content.covers_small, TypeSet::SMALL)
            .union(select_if(content.covers_structural, TypeSet::STRUCTURAL));
    };
    let is_other_caller = match content.covers_structural {
        true => types.overlaps(TypeSet::from_iter([Duplication, Inversion, Breakend])),
        false => content.has_blocks(),
    };
    match types.contains(Snv.into()) && !content.covers_small && is_other_caller {
        true => types.intersect(TypeSet::STRUCTURAL),
        false => types,
    }
}
