//! The role that a title gives its column.

use std::sync::LazyLock;

use itertools::Itertools;

use crate::assembly::AssemblySet;
use crate::pattern::{Pattern, declare_patterns};
use crate::role::Role;

/// Each pattern matches a whole title, without its punctuation and without [`DETAILS`].
const TITLES: [(Role, &str); 16] = [
    (Role::Contig, "chr|chrom|chromosome?|contig|seqnames?"),
    (Role::Position, "pos|position(?:vcf)?|bp"),
    (Role::Reference, "ref|reference|refallele|referenceallele(?:vcf)?"),
    (Role::Alternate, "(?:alt|alternate|alternative)(?:allele(?:vcf)?)?"),
    (Role::Locus, "chr(?:om(?:osome)?)?pos(?:ition)?"),
    (Role::Alleles, "refalt"),
    (Role::Allele, "(?:effect|risk|minor|variant|mutant|observed)?allele|tumou?rseqallele[12]"),
    (
        Role::Variant,
        "variants?|variante|variantid|mutation|hgvs(?:[cg]|cdna)?|(?:canonical)?spdi|uploadedvariation\
         |(?:c?dna|coding|nucleotide)change|cdna|rsids?|rs(?:num|code)|(?:snp|marker)(?:id|name)?\
         |(?:rs)?(?:db|av)snp(?:[0-9]*|id|rs|rsid|accession)",
    ),
    (Role::Protein, "protein(?:change|consequence)?|hgvs(?:p|protein)(?:short)?|(?:aa|aminoacid)change"),
    (Role::Gene, "g(?:e?nes?|en)(?:symbol|name|tested|refgene)?|(?:hugo|hgnc)?symbol"),
    (
        Role::Transcript,
        "(?:reported|refseq|reference|ref)?(?:trans[ck]rip?t|isoform|refseq)\
         (?:id|accession|name|version|number|no|nr|used|reported)?",
    ),
    (Role::End, "(?:sv|cnv|chrom)?(?:end|stop)(?:pos|position|coord|coordinate|bp)?"),
    (Role::Svlen, "svlen"),
    (Role::Length, "(?:sv|cnv)?(?:len|length|size)(?:bp)?"),
    (Role::Assembly, "{assembly_key}|grch"),
    (Role::Ignore, "(?:original|previous|legacy){assembly_key}"),
];

/// The output of a program, whose other columns repeat its variant in conventions of their own.
struct StandardLayout {
    required_titles: &'static [&'static str],
    roles: &'static [(&'static str, Role)],
    /// A title that starts with one of these is ignored, unless `roles` has it.
    ignored_prefixes: &'static [&'static str],
}

const STANDARD_LAYOUTS: [StandardLayout; 7] = [
    // An exported answer. An entry without a record has no coordinates.
    StandardLayout {
        required_titles: &["input", "variant", "verdict"],
        roles: &[("variant", Role::Variant)],
        ignored_prefixes: &[""],
    },
    // VCF.
    StandardLayout {
        required_titles: &["chrom", "pos", "id", "ref", "alt"],
        roles: &[("id", Role::Id), ("info", Role::Info)],
        ignored_prefixes: &["qual", "filter"],
    },
    // ClinVar's variant_summary.txt.
    StandardLayout {
        required_titles: &["positionvcf", "referenceallelevcf", "alternateallelevcf"],
        roles: &[
            ("name", Role::Variant),
            ("rs", Role::RsNumber),
            ("referenceallelevcf", Role::Reference),
            ("alternateallelevcf", Role::Alternate),
        ],
        ignored_prefixes: &["start", "stop", "referenceallele", "alternateallele", "phenotype", "otherids"],
    },
    // The download of a search in ClinVar, with one protein change for each isoform.
    StandardLayout {
        required_titles: &["name", "canonicalspdi"],
        roles: &[("name", Role::Variant)],
        ignored_prefixes: &["proteinchange", "condition", "chromosome", "location"],
    },
    // Hail.
    StandardLayout {
        required_titles: &["locus", "alleles"],
        roles: &[("locus", Role::Locus), ("alleles", Role::Alleles), ("rsid", Role::Id)],
        ignored_prefixes: &["info"],
    },
    // VEP.
    StandardLayout {
        required_titles: &["uploadedvariation", "allele"],
        roles: &[],
        ignored_prefixes: &["location", "feature", "aminoacids", "codons", "existingvariation", "extra"],
    },
    // MAF.
    StandardLayout {
        required_titles: &["hugosymbol", "tumorseqallele2"],
        roles: &[],
        ignored_prefixes: &[
            "matchnorm",
            "tumorvalidation",
            "alleffects",
            "allele",
            "aminoacids",
            "codons",
            "existingvariation",
            "context",
        ],
    },
];

static TITLE_PATTERNS: LazyLock<[(Role, Pattern); TITLES.len()]> =
    LazyLock::new(|| TITLES.map(|(role, titles)| (role, Pattern::new(&format!("^(?:{titles})$")))));

declare_patterns! {
    DETAILS = "[(].*|{assembly}|(?:1|one).?(?:based|indexed)|[^a-z0-9(]";
    /// The words in a title's parentheses that leave its role unchanged.
    NEUTRAL_WORDS = "^s[)]|(?:lift(?:ed)?(?:.?over)?|mapped|aligned) to|left.?(?:aligned|normali[sz]ed)|normali[sz]ed\
        |positive|{assembly}|{transcript}|(?:nm|enst) [0-9]|(?:1|one).?(?:based?|index(?:ed)?)|bases?|pairs?|bps?|nt\
        |nucleotides?|inclusive|if available|in|on|of|vcf|hgvs|genom(?:ic|e)|g[.]|gdna|chr(?:om(?:osom(?:al|e))?)?\
        |coord(?:inate)?s?|physical|forward|plus|strand|ref(?:erence|seq)?|human|assembly|version|patch|release|build|grch\
        |ncbi|ucsc|ensembl|dbsnp|hgnc|mane(?: select)?|start|lift(?:ed|over)|{accession}|e[.]g[.].*|{before}[bv][0-9]+|[^a-z]";
    NOTATION_NAME = "^(?:[cp][.]?|cdna|dna|coding|protein)[)]$";
    /// Such a title can also be that of a frequency or of a sample.
    GENOME_TITLE = "^genome(?:id|name)?$";
    VAGUE_ASSEMBLY_TITLE = "(?:build|assembly|grch)(?:number|no|nr|version|used)?$|^hg$|^(?:genome|reference|hg)(?:version|used)$|^refversion$";
    pub(crate) ASSEMBLY_VALUE = "^(?:{assemblies}|1[89]|3[678](?:[.](?:0|p[0-9]+))?|hg ?[0-9]{2}|mm[0-9]{1,2}|grc.*)$";
    START_TITLE = "^(?:chrom)?start(?:pos|position)?$";
    pub(crate) ONE_BASED = "{before}(?:1|one)[ _-]?(?:based?|index(?:ed)?){after}";
    pub(crate) ZERO_BASED = "{before}(?:0|zero)(?:[ _-]?(?:based|indexed)|-(?:base|index|start|origin)){after}|interbase\
        |pos(?:ition)? ?[(]0|^[# ]*half.?open|(?:coord|interval|position).*half.?open|half.?open (?:coord|interval|position)";
}

/// Returns the letters and the digits of `title` in lower case, without an assembly and a suffix in parentheses.
pub(crate) fn normalize_title(title: &str) -> String {
    DETAILS.remove_matches(title).to_ascii_lowercase()
}

pub(crate) fn is_genome_title(title: &str) -> bool {
    GENOME_TITLE.is_match(&normalize_title(title))
}

/// Returns whether a bare `37` under `title` is an assembly.
pub(crate) fn can_title_assemblies(title: &str) -> bool {
    let name = normalize_title(title);
    match find_title_role(title, &name) {
        Some(role) => role == Role::Assembly,
        None => VAGUE_ASSEMBLY_TITLE.is_match(&name) && !name.contains("lift"),
    }
}

/// Returns whether a column can state the assembly or the end of spelled alleles that are queried on `assembly`.
pub fn is_context_column(title: &str, cells: &[String], assembly: &str) -> bool {
    let expected = AssemblySet::from_text(assembly);
    let mentions_other_assembly =
        |text: &str| AssemblySet::from_text(text) | AssemblySet::from_accession(text) | expected != expected;
    let role = find_title_role(title, &normalize_title(title));
    matches!(role, Some(Role::End | Role::Length | Role::Svlen))
        || can_title_assemblies(title)
        || is_genome_title(title) && cells.iter().any(|cell| ASSEMBLY_VALUE.is_match(cell))
        || cells.iter().any(|cell| crate::statements::ASSEMBLY_CELL.is_match(cell))
        || mentions_other_assembly(title)
        || mentions_other_assembly(&cells.join("\n"))
}

fn find_title_role(title: &str, name: &str) -> Option<Role> {
    let role = match START_TITLE.is_match(name) && ONE_BASED.is_match(title) {
        true => Role::Position,
        false => TITLE_PATTERNS.iter().find(|(_, pattern)| pattern.is_match(name))?.0,
    };
    let suffix = title.split_once('(').map_or("", |(_, suffix)| suffix);
    let names_notation = matches!(role, Role::Variant | Role::Protein) && NOTATION_NAME.is_match(suffix);
    let is_exact = names_notation || NEUTRAL_WORDS.remove_matches(suffix).is_empty();
    // Ignoring a transcript or an assembly would change the answer, so any suffix keeps those roles.
    let is_context = matches!(role, Role::Transcript | Role::Assembly);
    (is_exact || is_context).then_some(role).filter(|_| !GENOME_TITLE.is_match(name))
}

pub(crate) fn find_title_roles(titles: &[String]) -> Vec<Option<Role>> {
    let names = titles.iter().map(|title| normalize_title(title)).collect_vec();
    let has_title = |title: &&str| names.iter().any(|name| name == title);
    let layout = STANDARD_LAYOUTS.iter().find(|layout| layout.required_titles.iter().all(has_title));
    let find_layout_role = |name: &str| {
        let role = layout?.roles.iter().find(|(title, _)| *title == name).map(|&(_, role)| role);
        role.or(layout?.ignored_prefixes.iter().any(|prefix| name.starts_with(prefix)).then_some(Role::Ignore))
    };
    let mut roles = titles
        .iter()
        .zip(&names)
        .map(|(title, name)| find_layout_role(name).or_else(|| find_title_role(title, name)))
        .collect_vec();
    // VCF's samples follow INFO and FORMAT.
    if let Some(index) =
        (1..names.len()).find(|&index| roles[index - 1] == Some(Role::Info) && names[index] == "format")
    {
        roles[index..].fill(Some(Role::Ignore));
    }
    roles
}
