//! The native queries that answer a `/g_variants` request.
//!
//! Beacon's `start` is 0-based and its `end` is exclusive, so a span's 1-based end needs no change.

use fedvar_api::filter::RowFilter;
use fedvar_api::query::{QueryKind, QueryRequest};
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::filter::matches_pattern;
use fedvar_genome::interval::MAX_POSITION;
use fedvar_genome::target::parse_variant;
use fedvar_genome::variant_type::{MIN_STRUCTURAL_LENGTH, VariantType};
use fedvar_people::ColumnTypes;

use crate::filters::translate_filters;
use crate::request::{ResultSets, VariantParameters};
use crate::{BeaconError, BeaconRequest, Granularity};

pub struct VariantQueries {
    pub main: QueryRequest,
    /// Counts the carriers of a range, which its record list cannot give.
    pub carriers: Option<QueryRequest>,
}

impl BeaconRequest {
    /// `assemblies` are the registered names, which decide when `assemblyId` can be omitted.
    pub fn translate(&self, assemblies: &[&str], column_types: &ColumnTypes) -> Result<VariantQueries, BeaconError> {
        let parameters = &self.parameters;
        let mut main = QueryRequest {
            assembly: select_assembly(parameters, assemblies)?,
            datasets: (!parameters.datasets.is_empty()).then(|| parameters.datasets.clone()),
            include_datasets: self.get_result_sets() != ResultSets::None,
            people: Some(translate_filters(&self.filters, column_types)?).filter(|people| !people.is_empty()),
            ..translate_target(parameters)?
        };
        let is_boolean = self.granularity.unwrap_or_default() == Granularity::Boolean;
        let has_row_count = main.variant.is_none() && (!is_boolean || main.include_datasets);
        let count = QueryRequest { kind: QueryKind::Count, include_datasets: false, ..main.clone() };
        (main.kind, main.limit) = match (has_row_count, is_boolean) {
            (true, _) => (QueryKind::Records, Some(1)),
            (false, true) => (QueryKind::Exists, None),
            (false, false) => (QueryKind::Count, None),
        };
        main.dataset_limit = self.get_row_limit().filter(|_| has_row_count);
        Ok(VariantQueries { carriers: (has_row_count && !is_boolean).then_some(count), main })
    }

    /// Returns the sequence query of the one variant that a request for alleles at one position most likely means, unless
    /// it is one already. `read_bases` returns a number of reference bases of a contig, from a 0-based start.
    pub fn expand_alleles(&self, read_bases: impl FnOnce(&str, u64, usize) -> Option<String>) -> Option<Self> {
        let parameters = &self.parameters;
        let (&[start], contig) = (&parameters.start[..], get_contig_name(parameters)?) else { return None };
        if parameters.end.iter().any(|&end| Some(end) != start.checked_add(1))
            || translate_target(parameters).ok()?.variant.is_some()
        {
            return None;
        }
        let alternate = parse_bases(parameters.alternate_bases.as_deref())?;
        let pattern = parse_bases(parameters.reference_bases.as_deref());
        let reference = read_bases(contig, start, pattern.as_ref().map_or(1, String::len))?;
        let is_variant = matches_pattern(reference.as_bytes(), pattern.as_deref()) && reference != alternate;
        let parameters = VariantParameters { reference_bases: Some(reference), end: Vec::new(), ..parameters.clone() };
        (is_variant && translate_target(&parameters).ok()?.variant.is_some())
            .then(|| Self { parameters, ..self.clone() })
    }

    /// A Boolean or count response has result sets only if the request asks for them.
    pub(crate) fn get_result_sets(&self) -> ResultSets {
        let is_record = self.granularity == Some(Granularity::Record);
        self.result_sets.unwrap_or(if is_record { ResultSets::Hit } else { ResultSets::None })
    }

    /// Returns the rows of each result set up to the end of the requested page, if the response has rows.
    pub(crate) fn get_row_limit(&self) -> Option<u32> {
        let has_rows = self.granularity == Some(Granularity::Record)
            && matches!(self.get_result_sets(), ResultSets::All | ResultSets::Hit);
        let (offset, page_size) = self.pagination.compute_range();
        has_rows.then(|| offset.saturating_add(page_size).try_into().unwrap_or(u32::MAX))
    }
}

fn get_contig_name(parameters: &VariantParameters) -> Option<&str> {
    parameters.reference_name.as_deref().map(|name| name.strip_prefix("refseq:").unwrap_or(name))
}

fn select_assembly(parameters: &VariantParameters, assemblies: &[&str]) -> Result<String, BeaconError> {
    let variant = parameters.genomic_allele_short_form.as_deref().and_then(|text| parse_variant(text).ok());
    let contig = variant.map(|variant| variant.contig).or(get_contig_name(parameters)).unwrap_or_default();
    let has_accession = |name: &&&str| {
        let accession =
            HumanAssembly::from_name(name).and_then(|assembly| assembly.get_accession(&ContigKey::new(contig)));
        accession.is_some_and(|accession| accession.eq_ignore_ascii_case(contig))
    };
    match (&parameters.assembly_id, assemblies, &assemblies.iter().filter(has_accession).collect::<Vec<_>>()[..]) {
        (Some(name), ..) => Ok(name.clone()),
        (None, &[name], _) | (None, _, &[&name]) => Ok(name.to_owned()),
        _ => Err(BeaconError::invalid(format!("assemblyId is required; the assemblies are {}", assemblies.join(", ")))),
    }
}

/// Returns the bases of an allele. `-` and `.` are the empty allele of a trimmed indel.
fn parse_bases(bases: Option<&str>) -> Option<String> {
    bases.map(|bases| if matches!(bases, "-" | ".") { String::new() } else { bases.to_ascii_uppercase() })
}

/// Returns the native spelling of alleles without wildcards at the 0-based `start`.
fn format_exact_variant(contig: &str, start: u64, filter: &RowFilter) -> Option<String> {
    let is_exact = |bases: &&str| bases.bytes().all(|base| b"ACGT".contains(&base));
    let (reference, alternate) =
        filter.reference.as_deref().filter(is_exact).zip(filter.alternate.as_deref().filter(is_exact))?;
    Some(match reference.is_empty() || alternate.is_empty() {
        true => format!("{contig}:{start}:{reference}:{alternate}"),
        false => format!("{contig}-{}-{reference}-{alternate}", start + 1),
    })
}

fn is_copy_number_loss(name: &str) -> bool {
    matches!(name, "EFO:0030067" | "EFO:0030068" | "EFO:0020073" | "EFO:0030069")
}

/// Files do not state the level of a loss or a gain, so each EFO term stands for all of its direction.
fn translate_variant_type(name: &str) -> &str {
    match name {
        "EFO:0030066" => "CNV",
        name if is_copy_number_loss(name) => "DEL",
        "EFO:0030070" | "EFO:0030071" | "EFO:0030072" | "EFO:0030073" => "DUP",
        name => name,
    }
}

/// Returns whether an allele that is `N` or empty is the placeholder of a structural variant, instead of a pattern.
fn allows_placeholder_alleles(parameters: &VariantParameters) -> bool {
    let Some(type_name) = parameters.variant_type.as_deref().map(translate_variant_type) else { return false };
    let is_small_type = matches!(type_name.parse(), Ok(VariantType::Snv | VariantType::Mnv | VariantType::Indel));
    let alleles = [&parameters.reference_bases, &parameters.alternate_bases].map(Option::as_deref);
    let is_trimmed_indel = matches!(alleles, [Some("-"), Some(_)] | [Some(_), Some("-")]);
    let is_range_or_gene = parameters.end.len() == 1 || parameters.gene_id.is_some();
    parameters.end.len() == 2 || is_range_or_gene && !is_small_type && !is_trimmed_indel
}

fn translate_target(parameters: &VariantParameters) -> Result<QueryRequest, BeaconError> {
    let VariantParameters { start, end, .. } = parameters;
    if let Some(position) = start.iter().chain(end).find(|&&position| position >= MAX_POSITION) {
        return Err(BeaconError::invalid(format!("position {position} is too large")));
    }
    let mut filter = RowFilter {
        variant_types: parameters.variant_type.as_deref().map(|name| vec![translate_variant_type(name).to_owned()]),
        min_length: parameters.variant_min_length,
        max_length: parameters.variant_max_length,
        reference: parse_bases(parameters.reference_bases.as_deref()),
        alternate: parse_bases(parameters.alternate_bases.as_deref()),
        ..RowFilter::default()
    };
    if let Some(change) = &parameters.aminoacid_change {
        if parameters.gene_id.is_none() {
            return Err(BeaconError::invalid("aminoacidChange requires geneId"));
        }
        filter.protein_change = Some(format!("p.{}", change.strip_prefix("p.").unwrap_or(change)));
    }
    let mut request = QueryRequest::default();
    match (
        &parameters.genomic_allele_short_form,
        &parameters.gene_id,
        get_contig_name(parameters),
        &start[..],
        &end[..],
    ) {
        (Some(hgvs), None, None, [], []) if filter.reference.is_none() && filter.alternate.is_none() => {
            request.variant = Some(hgvs.clone())
        }
        (None, Some(gene), None, [], []) => request.gene = Some(gene.clone()),
        (None, None, Some(contig), &[start], &[] | &[_]) => {
            let reference_end = filter.reference.as_ref().map(|bases| start + bases.len() as u64);
            let is_sequence_query = end.first().is_none_or(|&end| Some(end) == reference_end);
            request.variant = format_exact_variant(contig, start, &filter).filter(|_| is_sequence_query);
            let has_single_base = matches!(filter.reference.as_deref(), Some("A" | "C" | "G" | "T"));
            // With a position, the query checks REF against the reference.
            if request.variant.is_none() && end.first() == Some(&(start + 1)) && has_single_base {
                (filter.min_position, filter.max_position) = (Some(start + 1), Some(start + 1));
            }
            match end.first() {
                _ if request.variant.is_some() => (filter.reference, filter.alternate) = (None, None),
                Some(&end) if end > start => request.region = Some(format!("{contig}:{}-{end}", start + 1)),
                Some(end) => return Err(BeaconError::invalid(format!("end {end} must be greater than start {start}"))),
                None if filter.alternate.is_none() => {
                    return Err(BeaconError::invalid("start without end requires alternateBases"));
                }
                None => {
                    // The region includes the anchor base of a trimmed insertion.
                    request.region = Some(format!("{contig}:{}-{}", start.max(1), start + 1));
                    (filter.min_position, filter.max_position) = (Some(start + 1), Some(start + 1));
                }
            }
        }
        (None, None, Some(contig), &[min_start, start_limit], &[min_end, end_limit]) => {
            if min_start >= start_limit || min_end >= end_limit {
                return Err(BeaconError::invalid(format!(
                    "bracket start {start:?} or end {end:?} is empty; brackets are half-open"
                )));
            }
            // VCF starts an indel or a symbolic allele at its anchor base, and VRS after it.
            let includes_anchor = match parameters.variant_type.as_deref().map(str::parse) {
                None => min_end > min_start,
                Some(variant_type) => {
                    !matches!(variant_type, Ok(VariantType::Snv | VariantType::Mnv | VariantType::Bnd))
                }
            };
            let min_position = (min_start + u64::from(!includes_anchor)).max(1);
            request.region = Some(format!("{contig}:{min_position}-{start_limit}"));
            (filter.min_position, filter.max_position) = (Some(min_position), Some(start_limit));
            (filter.min_end, filter.max_end) = (Some(min_end), Some(end_limit - 1));
        }
        _ => {
            return Err(BeaconError::invalid(
                "expected exactly one of genomicAlleleShortForm, geneId, or referenceName with start and alternateBases, \
                 with one start and one end, or with two of each",
            ));
        }
    }
    if allows_placeholder_alleles(parameters) && matches!(filter.alternate.as_deref(), None | Some("" | "N")) {
        filter.reference.take_if(|bases| matches!(bases.as_str(), "" | "N"));
        filter.alternate.take_if(|_| filter.reference.is_none());
    }
    // `DEL` includes short deletions. A copy-number loss is structural, unless REF, a length or a bracket says otherwise.
    if parameters.variant_type.as_deref().is_some_and(is_copy_number_loss)
        && request.variant.is_none()
        && filter.reference.is_none()
        && filter.max_length.is_none_or(|length| length >= MIN_STRUCTURAL_LENGTH)
        && filter.min_position.zip(filter.max_end).is_none_or(|(start, end)| end >= start + MIN_STRUCTURAL_LENGTH)
    {
        filter.min_length.get_or_insert(MIN_STRUCTURAL_LENGTH);
    }
    request.filter = Some(filter).filter(|filter| *filter != RowFilter::default());
    Ok(request)
}
