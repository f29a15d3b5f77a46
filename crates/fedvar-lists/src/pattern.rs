//! Case-insensitive ASCII regular expressions, in which `{name}` stands for one of [`FRAGMENTS`].

use regex::bytes::{Regex, RegexBuilder};

/// A fragment can use those above it.
const FRAGMENTS: [(&str, &str); 23] = [
    ("{before}", "(?:^|[^a-z0-9])"),
    ("{after}", "(?:$|[^a-z0-9])"),
    (
        "{assembly}",
        "(?:grc[hm] ?3[6-9](?:[.]p[0-9]+)?|hg ?(?:1[89]|3[678])|(?:build|ncbi) ?3[678]|b3[678]|hs37d5|hs38(?:d[h1])?|g1k\
         |assembly(?:19|38)|(?:t2t-)?chm13(?:v2)?|hs1|mm(?:10|39)|gc[af]_000001405[.][0-9]+)",
    ),
    ("{assemblies}", "{assembly}(?: ?/ ?{assembly})?"),
    (
        "{assembly_key}",
        "(?:(?:ref|reference|genome|genomic|ncbi|human|fedvar).?)*(?:assembly|build|genome)\
         (?:.?(?:version|name|build|id|ref|reference))?",
    ),
    ("{number}", "[0-9]+(?:,[0-9]{3})*"),
    ("{bases}", "(?:[acgtn]+(?:[ryswkmbdhv][acgtn]*)?|[ryswkmbdhv][acgtn]*)"),
    ("{accession}", "(?:n[cgtw]_[0-9]+(?:[.][0-9]+)?)"),
    ("{chromosome}", "(?:{accession}|(?:chr)?(?:[01]?[0-9]|2[0-6]|[xy]|xy|mt?|par[12]))"),
    (
        "{contig}",
        "(?:{chromosome}|(?:chr|scaffold|contig|super|lrg)[a-z0-9_.]+|hla-[a-z0-9]+[*][0-9:]+[a-z]?|[a-z.]*[0-9][a-z0-9.]*\
         |[a-z]|un|pt|[ivx]+|ebv|cmv|hbv|kshv|mcv|mito|lambda|phix)",
    ),
    ("{structural}", r"[acgtn]*(?:<[a-z0-9:_*-]+>|[\[\]]{contig}:[0-9]+[\[\]])[acgtn]*"),
    ("{alternate}", "(?:{bases}|{structural}|[.][acgtn]*|[acgtn]+[.]|[*])"),
    ("{separator}", "[-:_/>| ]"),
    ("{identifier}", "rs(?:[2-9]|[0-9]{2,})"),
    (
        "{transcript}",
        "(?:[nx][mr]_[0-9]{1,12}(?:[.][0-9]{1,3})?|ens[a-z]{0,4}t[0-9]{1,12}(?:[.][0-9]{1,3}(?:_[0-9]{1,3}|_par_y)?)?\
         |lrg_[0-9]{1,6}(?:t[0-9]{1,3})?|uc[0-9]{3}[a-z]{3}[.][0-9]{1,3})",
    ),
    ("{gene}", "(?:hgnc:[0-9]+|[a-z][a-z0-9]*(?:[-.][a-z0-9]+)*)"),
    ("{name_separator}", "(?:[ :()]|[,;] )+"),
    ("{bound}", "(?:[-*]?{number}(?:[-+][0-9]+)?|[(][-+*_?0-9]+[)])"),
    (
        "{edit}",
        "[.] ?{bound}(?:_{bound})? ?(?:{bases} ?> ?[acgtn]+\
         |(?:del|dup|inv|ins)(?: ?[acgtn]+|[0-9]+)?(?: ?ins ?[acgtn]+)?|[acgt]*(?:=|\\[[0-9]+\\]))",
    ),
    (
        "{amino_acid}",
        "(?:ala|arg|asn|asp|cys|gln|glu|gly|his|ile|leu|lys|met|phe|pro|sec|ser|ter|thr|trp|tyr|val|xaa|[ac-ik-np-y*])",
    ),
    (
        "{protein_edit}",
        "{amino_acid}[0-9]+(?:_{amino_acid}?[0-9]+)?\
         (?:{amino_acid}|[=?]|%3d| fs|stop|_splice)*(?:-?[0-9]+|\\[[0-9]+\\])?",
    ),
    ("{protein}", "(?:(?:[nx]p_|ensp)[0-9.]+:)?p[.] ?[(\\[]?(?:[?=]|0[?]?|{protein_edit})"),
    (
        "{remarks}",
        "(?:[ ,;(\\[]+(?:het|hom|hemi|(?:hetero|homo|hemi)zygous|mosaic|likely|pathogenic|benign|vus\
         |(?:variant of )?(?:uncertain|unknown) significance)[)\\]]*)*",
    ),
];

/// Declares patterns that are compiled at their first use.
macro_rules! declare_patterns {
    ($($(#[$attribute:meta])* $visibility:vis $name:ident = $source:expr;)*) => {$(
        $(#[$attribute])*
        $visibility static $name: std::sync::LazyLock<$crate::pattern::Pattern> =
            std::sync::LazyLock::new(|| $crate::pattern::Pattern::new($source));
    )*};
}
pub(crate) use declare_patterns;

pub(crate) struct Pattern(Regex);

impl Pattern {
    pub fn new(source: &str) -> Self {
        let source = FRAGMENTS.iter().rfold(source.to_owned(), |source, (name, text)| source.replace(name, text));
        Self(RegexBuilder::new(&source).unicode(false).case_insensitive(true).build().expect("the pattern is valid"))
    }

    pub fn is_match(&self, text: &str) -> bool {
        self.0.is_match(text.as_bytes())
    }

    /// Returns the first `COUNT` groups of the first match. A group that takes no part in it is empty.
    pub fn capture_groups<'a, const COUNT: usize>(&self, text: &'a str) -> Option<[&'a str; COUNT]> {
        // The test is several times faster than a failing capture.
        let captures = self.is_match(text).then(|| self.0.captures(text.as_bytes()))??;
        Some(std::array::from_fn(|index| {
            captures.get(index + 1).and_then(|group| text.get(group.range())).unwrap_or("")
        }))
    }

    pub fn capture_group<'a>(&self, text: &'a str) -> Option<&'a str> {
        self.capture_groups(text).map(|[group]| group)
    }

    pub fn find_matches<'a>(&self, text: &'a str) -> impl Iterator<Item = &'a str> {
        self.0.find_iter(text.as_bytes()).filter_map(|found| text.get(found.range()))
    }

    pub fn remove_matches(&self, text: &str) -> String {
        String::from_utf8_lossy(&self.0.replace_all(text.as_bytes(), &[][..])).into_owned()
    }
}
