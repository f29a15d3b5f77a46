//! The assemblies that a text names.

use std::ops::{BitAnd, BitOr, BitOrAssign};
use std::sync::LazyLock;

use crate::pattern::{Pattern, declare_patterns};

/// What precedes the number of a build.
const BUILD_PREFIX: &str = "(?:(?:grch|ncbi|build|assembly|genome)(?:.?version)?[ _:=(-]*|pos(?:ition)? ?[(])v?";

struct Assembly {
    name: &'static str,
    words: &'static str,
    /// The RefSeq accessions of its chromosomes, after `NC_0000`.
    accessions: Option<&'static str>,
    contig_lengths: &'static str,
}

const ASSEMBLIES: [Assembly; 6] = [
    Assembly {
        name: "GRCh37",
        words: "(?:{build}37|hg[ _-]?37|(?:hg|build|assembly)[ _-]?19|gcf_000001405[.](?:1[3-9]|2[0-5])\
            |gca_000001405[.](?:[1-9]|1[0-4]))(?:$|[^0-9x%])|hs37d5|{before}(?:b37|g1k){after}",
        accessions: Some(
            "(?:14|21)[.]8|(?:05|11|15|16|18|19|24)[.]9|(?:01|08|10|13|17|20|22|23)[.]10|(?:02|03|04|06|09|12)[.]11|07[.]13",
        ),
        contig_lengths: "249250621|243199373|198022430|191154276|180915260|171115067|159138663|146364022|141213431\
            |135534747|135006516|133851895|115169878|107349540|102531392|90354753|81195210|78077248|59128983|63025520\
            |48129895|51304566|155270560|59373566",
    },
    Assembly {
        name: "GRCh38",
        words: "(?:{build}38|hg[ _-]?38|gcf_000001405[.](?:2[6-9]|3[0-9]|40)|gca_000001405[.](?:1[5-9]|2[0-9]))\
            (?:$|[^0-9x%])|{before}(?:b38|hs38(?:d[h1])?){after}",
        accessions: Some(
            "(?:14|21)[.]9|(?:05|11|15|16|18|19|24)[.]10|(?:01|08|10|13|17|20|22|23)[.]11|(?:02|03|04|06|09|12)[.]12|07[.]14",
        ),
        contig_lengths: "248956422|242193529|198295559|190214555|181538259|170805979|159345973|145138636|138394717\
            |133797422|135086622|133275309|114364328|107043718|101991189|90338345|83257441|80373285|58617616|64444167\
            |46709983|50818468|156040895|57227415",
    },
    Assembly {
        name: "NCBI36",
        words: "(?:{build}36|hg[ _-]?36|(?:hg|build)[ _-]?18)(?:$|[^0-9x%])|{before}b36{after}",
        accessions: None,
        contig_lengths: "247249719",
    },
    Assembly { name: "T2T-CHM13", words: "chm13|{before}hs1{after}", accessions: None, contig_lengths: "248387328" },
    Assembly { name: "GRCm38", words: "grcm38|{before}mm10{after}", accessions: None, contig_lengths: "195471971" },
    Assembly { name: "GRCm39", words: "grcm39|{before}mm39{after}", accessions: None, contig_lengths: "195154279" },
];

/// One optional pattern for each of [`ASSEMBLIES`].
type Patterns = LazyLock<Vec<Option<Pattern>>>;

fn compile_patterns(get_source: fn(&Assembly) -> Option<String>) -> Vec<Option<Pattern>> {
    ASSEMBLIES.iter().map(|assembly| Some(Pattern::new(&get_source(assembly)?))).collect()
}

static WORDS: Patterns =
    LazyLock::new(|| compile_patterns(|assembly| Some(assembly.words.replace("{build}", BUILD_PREFIX))));
static ACCESSIONS: Patterns =
    LazyLock::new(|| compile_patterns(|assembly| Some(format!("nc_0000(?:{}){{after}}", assembly.accessions?))));
static CONTIG_LENGTHS: Patterns =
    LazyLock::new(|| compile_patterns(|assembly| Some(format!("length=(?:{}){{after}}", assembly.contig_lengths))));

declare_patterns! {
    MITOCHONDRIAL_LENGTH = "(?:^|\n)##contig=<ID=(?:chr)?MT?,[^\n]*length=(16569|16571){after}";
}

/// Returns the mitochondrial sequence whose length a VCF header states. UCSC hg19's has other positions than the rCRS.
pub(crate) fn find_mitochondrial_accession(content: &str) -> Option<&'static str> {
    let length = MITOCHONDRIAL_LENGTH.capture_group(content)?;
    Some(if length == "16571" { "NC_001807.4" } else { "NC_012920.1" })
}

/// One bit for each of [`ASSEMBLIES`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct AssemblySet(u8);

impl AssemblySet {
    pub fn from_text(text: &str) -> Self {
        Self::find_matches(&WORDS, text)
    }

    pub fn from_accession(text: &str) -> Self {
        Self::find_matches(&ACCESSIONS, if text.contains('_') { text } else { "" })
    }

    pub fn from_contig_header(line: &str) -> Self {
        let fields = line.strip_prefix("##contig=").unwrap_or_default();
        Self::find_matches(&CONTIG_LENGTHS, fields) | Self::from_accession(fields)
    }

    fn find_matches(patterns: &Patterns, text: &str) -> Self {
        if text.is_empty() {
            return Self::default();
        }
        let matches = patterns.iter().map(|pattern| pattern.as_ref().is_some_and(|pattern| pattern.is_match(text)));
        Self(matches.enumerate().map(|(index, is_match)| u8::from(is_match) << index).sum())
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Returns `other` if this set is empty.
    pub fn or(self, other: Self) -> Self {
        if self.is_empty() { other } else { self }
    }

    pub fn list_names(self) -> impl Iterator<Item = &'static str> {
        (0..ASSEMBLIES.len()).filter(move |index| self.0 >> index & 1 == 1).map(|index| ASSEMBLIES[index].name)
    }
}

impl BitOr for AssemblySet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for AssemblySet {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl BitAnd for AssemblySet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}
