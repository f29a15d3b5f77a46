//! What registration pins about one variant file.

use std::collections::{BTreeSet, HashMap};

use serde::{Deserialize, Serialize};

use crate::Digest;
use crate::evidence_version::EvidenceVersion;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::coverage::FileContent;
use fedvar_genome::interval::Interval;
use fedvar_genome::interval_link::IntervalLink;
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;

const DATA_EXTENSIONS: [&str; 5] = [".vcf.gz", ".vcf.bgz", ".gvcf.gz", ".gvcf.bgz", ".bcf"];

/// Returns whether a dataset's `prefix` selects the object at `path` as a variant file.
pub fn is_data_path(path: &str) -> bool {
    let path = path.to_ascii_lowercase();
    DATA_EXTENSIONS.iter().any(|extension| path.ends_with(extension))
}

/// The validator that a site reports for an object.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectVersion {
    pub size: u64,
    pub etag: Option<String>,
    pub last_modified: Option<String>,
}

/// An object at a site, at the version that was registered.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PinnedObject {
    /// Relative to the site's URL.
    pub path: String,
    pub version: ObjectVersion,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinnedSummary {
    pub object: PinnedObject,
    /// 0 for versions 1 and 2.
    #[serde(default)]
    pub head_offset: u64,
    pub head_size: u64,
    pub head_digest: Digest,
}

/// The header facts that decoding needs, so that a query never fetches the header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordLayout {
    Vcf,
    /// Dictionary indexes of the keys, where the header declares them.
    Bcf {
        genotype_key: Option<u32>,
        end_key: Option<u32>,
        length_key: Option<u32>,
        allele_count_key: Option<u32>,
        /// For the remaining [`FieldKey`]s, in their order.
        #[serde(default)]
        other_keys: Vec<Option<u32>>,
    },
}

/// Declares each key once, with its name and its column. A FORMAT key can also be read from INFO.
macro_rules! declare_field_keys {
    ($($(#[$attribute:meta])* $key:ident: $name:literal in $column:ident,)*) => {
        /// The INFO and FORMAT keys that decoding reads. A [`RecordLayout`] is stored in this order.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum FieldKey {
            $($(#[$attribute])* $key,)*
        }

        const FIELD_NAMES: [&str; [$($name),*].len()] = [$($name),*];

        impl FieldKey {
            #[inline]
            pub fn iter_format_keys() -> impl Iterator<Item = Self> {
                [$((stringify!($column) == "FORMAT").then_some(Self::$key)),*].into_iter().flatten()
            }
        }
    };
}

declare_field_keys! {
    Genotype: "GT" in FORMAT,
    End: "END" in INFO,
    Length: "SVLEN" in INFO,
    AlleleCount: "AC" in INFO,
    Type: "SVTYPE" in INFO,
    EndContig: "CHR2" in INFO,
    CopyNumber: "CN" in FORMAT,
    LocalGenotype: "LGT" in FORMAT,
    LocalAlleles: "LAA" in FORMAT,
    GenotypeQuality: "GQ" in FORMAT,
    Depth: "DP" in FORMAT,
    MinDepth: "MIN_DP" in FORMAT,
    AlleleNumber: "AN" in INFO,
    BlockLength: "LEN" in FORMAT,
    /// Hail's list of local alleles, which starts with REF.
    LocalAllelesWithReference: "LA" in FORMAT,
    /// TRGT's name of a tandem repeat.
    RepeatId: "TRID" in INFO,
    MateEnd: "END2" in INFO,
    MatePosition: "POS2" in INFO,
    /// ExpansionHunter's name of a tandem repeat.
    ExpansionId: "REPID" in INFO,
    /// Not read. Stored layouts have an entry for it.
    MateId: "MATEID" in INFO,
    AlleleDepths: "AD" in FORMAT,
    GenotypeProbabilities: "GP" in FORMAT,
    ImputedDosage: "DS" in FORMAT,
    PositionConfidence: "CIPOS" in INFO,
    EndConfidence: "CIEND" in INFO,
    /// Delly's and Manta's lengths of an insertion.
    InsertionLength: "INSLEN" in INFO,
    AssembledInsertionLength: "SVINSLEN" in INFO,
    /// GATK-SV's parts of a complex variant, and the origin of its inserted bases.
    ComplexIntervals: "CPX_INTERVALS" in INFO,
    Source: "SOURCE" in INFO,
    LocalAlleleDepths: "LAD" in FORMAT,
    PhaseSet: "PS" in FORMAT,
    /// GATK's quality of a reference call, and Strelka's quality of any call.
    ReferenceGenotypeQuality: "RGQ" in FORMAT,
    EmpiricalGenotypeQuality: "GQX" in FORMAT,
    /// Strelka's depth at an indel.
    IndelDepth: "DPI" in FORMAT,
    /// The reads that support a structural variant, as Delly, Sniffles and Manta name them.
    VariantPairs: "DV" in FORMAT,
    VariantJunctionReads: "RV" in FORMAT,
    PairedReads: "PR" in FORMAT,
    SplitReads: "SR" in FORMAT,
    /// SVTyper's reads of the ALT.
    AlternateObservations: "AO" in FORMAT,
    /// These three are not read. They are known to count no reads.
    SampleFilter: "FT" in FORMAT,
    PhredLikelihoods: "PL" in FORMAT,
    Likelihoods: "GL" in FORMAT,
    /// Dysgu's name for `MatePosition`.
    EndContigPosition: "CHR2_POS" in INFO,
}

/// In a BCF layout, the keys that start with [`SUBSET_COUNT_PREFIX`] are the `other_keys` from this index on.
const FIRST_SUBSET_COUNT_INDEX: usize = 64;
/// The start of an INFO key that counts the alleles of some people, such as gnomAD's `AC_joint`.
pub const SUBSET_COUNT_PREFIX: &str = "AC_";

impl FieldKey {
    pub const COUNT: usize = FIELD_NAMES.len();

    #[inline(always)]
    pub fn name(self) -> &'static str {
        FIELD_NAMES[self as usize]
    }
}

impl RecordLayout {
    /// `indexes` has the dictionary index of each key's name.
    pub fn from_bcf_dictionary(indexes: &HashMap<&str, u32>) -> Self {
        let [genotype_key, end_key, length_key, allele_count_key, other_keys @ ..] =
            FIELD_NAMES.map(|name| indexes.get(name).copied());
        let mut other_keys = Vec::from(other_keys);
        let count_keys = indexes.iter().filter(|(name, _)| name.starts_with(SUBSET_COUNT_PREFIX));
        let count_keys: BTreeSet<_> = count_keys.map(|(_, &index)| Some(index)).collect();
        if !count_keys.is_empty() {
            other_keys.resize(FIRST_SUBSET_COUNT_INDEX, None);
            other_keys.extend(count_keys);
        }
        Self::Bcf { genotype_key, end_key, length_key, allele_count_key, other_keys }
    }

    /// Returns whether the BCF key with `dictionary_index` starts with [`SUBSET_COUNT_PREFIX`].
    pub fn is_subset_count(&self, dictionary_index: u32) -> bool {
        let Self::Bcf { other_keys, .. } = self else { return false };
        other_keys
            .get(FIRST_SUBSET_COUNT_INDEX..)
            .is_some_and(|keys| keys.binary_search(&Some(dictionary_index)).is_ok())
    }

    /// Returns the dictionary index of `key`, if this is a BCF file that declares it.
    #[inline]
    pub fn get_bcf_key(&self, key: FieldKey) -> Option<u32> {
        let Self::Bcf { genotype_key, end_key, length_key, allele_count_key, other_keys } = self else { return None };
        *[genotype_key, end_key, length_key, allele_count_key].into_iter().chain(other_keys).nth(key as usize)?
    }
}

/// A contig on which a file has at least one record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileContig {
    pub key: ContigKey,
    /// The spelling in the file.
    pub name: String,
    /// The contig's number in the index, which for BCF is also its number in the records.
    pub index_number: u32,
    /// Contains the span of every record, and the interval of each of its rows.
    pub extent: Interval,
    pub compressed_size: u64,
    /// The most bases by which a row ends after the span that the index stores. Index queries extend left by it.
    pub left_margin: u64,
    /// The largest left shift of any record, if every record was scanned.
    pub max_left_shift: Option<u64>,
    /// This entry is for the records of Y inside the region. Its `key` and its `extent` are on X.
    #[serde(default)]
    pub moved_region: Option<PseudoautosomalRegion>,
    /// The long possible intervals of its records.
    #[serde(default)]
    pub interval_links: Box<[IntervalLink]>,
}

impl FileContig {
    /// Converts `interval` to the positions that the file and its index use.
    pub fn to_file_interval(&self, interval: Interval) -> Interval {
        let offset = self.moved_region.map_or(0, |region| region.on_x.start - region.on_y.start);
        Interval::new(interval.start.saturating_sub(offset), interval.end.saturating_sub(offset))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileEntry {
    pub data: PinnedObject,
    pub index: PinnedObject,
    pub index_digest: Digest,
    pub summary: Option<PinnedSummary>,
    pub layout: RecordLayout,
    /// The number of sample columns.
    pub sample_count: u32,
    /// A hash of the people of the columns, and the key of the file's numbering in its dataset.
    pub sample_list_digest: Digest,
    pub contigs: Vec<FileContig>,
    #[serde(default)]
    pub content: FileContent,
    /// `None` in a registration of fedvar 0.3.
    #[serde(default)]
    pub call_set: Option<fedvar_coverage::CallSetId>,
    /// The registration states that all columns are one person.
    #[serde(default)]
    pub is_one_person: bool,
    /// The file has sample columns, but its caller does not genotype.
    #[serde(default)]
    pub lacks_genotypes: bool,
    /// The file's own targets, as a key of [`crate::dataset::DatasetFiles::targets`].
    #[serde(default)]
    pub targets: Option<Digest>,
    /// That of the file's summary, or else of its inspection.
    #[serde(default)]
    pub evidence_version: EvidenceVersion,
}

impl FileEntry {
    /// If false, the file is read as sites-only.
    pub fn has_people(&self) -> bool {
        self.sample_count > 0 && !self.lacks_genotypes
    }

    /// Returns the key of the file's own gaps, which apply whether or not it has targets, in
    /// [`crate::dataset::DatasetFiles::targets`]. It sorts after the keys of
    /// targets, so that a page of a dataset has the same targets with and without gaps.
    pub fn compute_gaps_key(&self) -> Digest {
        let mut key = Digest::from(blake3::hash(self.data.path.as_bytes()));
        key[..8].fill(u8::MAX);
        key
    }

    /// Returns a key for each of [`fedvar_genome::gaps::LIST_TYPES`]. The first is [`Self::compute_gaps_key`], and the
    /// others hold the contigs on which the file has fewer gaps for those types.
    pub fn compute_type_gaps_keys(&self) -> [Digest; 4] {
        let mut keys = [self.compute_gaps_key(); 4];
        (0..).zip(&mut keys).for_each(|(index, key)| key[8] ^= index);
        keys
    }

    pub fn is_single_sample(&self) -> bool {
        self.has_people() && (self.sample_count == 1 || self.is_one_person)
    }
}
