//! Names the carriers of one variant, from a summary and the headers of its files.

use std::collections::{BTreeMap, HashMap};
use std::ops::ControlFlow;

use anyhow::{Context, Result, ensure};
use fedvar_evaluate::sample_set::SetDecoder;
use fedvar_evaluate::{Block, Detail, Selection, visit_rows};
use fedvar_formats::summary::Section;
use fedvar_genome::allele_spelling::format_alternate;
use fedvar_genome::assembly::resolve_contig;
use fedvar_genome::interval::Interval;
use fedvar_genome::matching::VariantMatcher;
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_genome::target::parse_variant;
use fedvar_genome::variant::Variant;
use fedvar_protocol::evidence_version::EvidenceVersion;
use fedvar_protocol::inspection::NameHash;
use fedvar_reference::Reference;
use rayon::prelude::*;

use super::sources::Source;
use super::withdrawals::VersionWithdrawals;
use super::{DatasetOptions, Invocation};
use crate::assembly::Assembly;
use crate::source_file::read_header;
use crate::storage::ObjectReader;
use crate::version::Version;

/// One person's call of one matching variant.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Carrier {
    /// As a sample sheet names the person.
    pub person: String,
    pub copy_count: u8,
    /// A record that passes FILTER has the call.
    pub is_passing: bool,
    pub contig: String,
    pub variant: Variant,
}

/// Returns the carriers of `variant_text` in `version`, each after the hash of the name that it lacks.
fn find_carriers(version: &Version, assembly: Assembly<'_>, variant_text: &str) -> Result<Vec<(NameHash, Carrier)>> {
    let text = parse_variant(variant_text)?;
    assembly.find_human_assembly().map(|human| resolve_contig(human.name(), text.contig)).transpose()?;
    let (mut texts, base) = (vec![text.clone()], Interval::new(text.get_start(), text.get_start()));
    let regions = assembly.find_human_assembly().into_iter().flat_map(PseudoautosomalRegion::list_regions);
    let mut moved_bases = regions.filter_map(|region| Some((region, region.move_to_x(base)?)));
    // Only a record that ends after a pseudoautosomal region stays on Y.
    let moved_base = moved_bases.next().filter(|_| assembly.resolve_key(text.contig).as_str() == "Y");
    if let Some((_, moved_base)) = moved_base {
        texts.insert(0, text.move_to("X", moved_base.start));
    }
    let mut carriers = Vec::new();
    for (index, text) in texts.iter().enumerate() {
        let key = assembly.resolve_key(text.contig);
        ensure!(assembly.has_contig(&key), "the reference has no contig {:?}", text.contig);
        let sequence = assembly.get_sequence(&key);
        let query = match text.normalize(sequence) {
            // References usually mask that part of Y.
            Err(_) if index > 0 => continue,
            query => query?,
        };
        let min_end = moved_base.filter(|_| index > 0).map_or(0, |(region, _)| region.on_y.end + 1);
        let Some(contig) = version.head.contigs.get(&key) else { continue };
        let other_reading = text.normalize_other_reading(sequence).filter(|other| *other != query);
        let matcher = VariantMatcher::new(&key, &query, other_reading.as_ref(), sequence);
        let pages = contig.index.list_pages(Section::Calls, matcher.get_interval());
        let blocks = pages.map(|page| Ok(Block::new(page.interval, Detail::Calls, version.read_page(&page.location)?)));
        visit_rows(&blocks.collect::<Result<Vec<_>>>()?, Selection::overlapping(matcher.get_interval()), |row| {
            let mut variant = row.key.to_variant();
            if variant.end >= min_end && matcher.matches(&variant) {
                variant.alternate = format_alternate(text.contig, &variant.alternate);
                row.visit_carriers(contig.strata.number_count(), &mut SetDecoder::default(), |call, people| {
                    let (copy_count, is_passing) = (call.get_copy_count(false), call.get_copy_count(true) > 0);
                    people.for_each(|number| {
                        let (person, contig, variant) = (String::new(), text.contig.into(), variant.clone());
                        let carrier = Carrier { person, copy_count, is_passing, contig, variant };
                        carriers.push((version.description.people[number as usize], carrier));
                    });
                })?;
            }
            Ok(ControlFlow::Continue(()))
        })?;
    }
    Ok(carriers)
}

fn list_people(source: &Source) -> Result<Vec<(NameHash, String)>> {
    let definition = &source.definition;
    if let Some(person) = &definition.person {
        return Ok(vec![(definition.identify_person(person), person.trim().into())]);
    }
    let header = ObjectReader::open(&source.location, Some(&source.version)).and_then(|reader| read_header(&reader));
    let prefix = definition.sample_prefix.as_deref().unwrap_or_default();
    let name_person = |name: &str| (definition.identify_person(name), format!("{prefix}{name}").trim().into());
    Ok(header.with_context(|| source.location.describe_read_error())?.sample_names.iter().map(name_person).collect())
}

/// Returns the people of the newest version who carry `variant_text` and have not withdrawn, sorted by name.
pub fn list_carriers(options: &DatasetOptions<'_>, variant_text: &str) -> Result<Vec<Carrier>> {
    let mut invocation = Invocation::new(options)?;
    let version = invocation.directory.open_newest()?;
    let version = version.with_context(|| format!("{} holds no summary", invocation.directory.0))?;
    ensure!(
        version.head.evidence_version >= EvidenceVersion::RELEASE_0_4,
        "{} is outdated; run `fedvar summarize`",
        version.location
    );
    ensure!(
        options.reference.map(Reference::digest) == version.description.reference_digest,
        "--reference must be the one with which {} was made, or omitted if it had none",
        version.location,
    );
    let withdrawals = VersionWithdrawals::new(Some(&version.description), invocation.sheet.take());
    withdrawals.check_sheet()?;
    let mut unnamed_carriers = HashMap::<_, Vec<_>>::new();
    for (hash, carrier) in find_carriers(&version, Assembly(options.reference), variant_text)? {
        if !withdrawals.names.contains(&hash) {
            unnamed_carriers.entry(hash).or_default().push(carrier);
        }
    }
    let mut carriers = BTreeMap::new();
    for sources in invocation.sources.files.chunks(4 * invocation.pool.current_num_threads()) {
        if unnamed_carriers.is_empty() {
            break;
        }
        let people: Result<Vec<_>> = invocation.pool.install(|| sources.par_iter().map(list_people).collect());
        for (hash, name) in people?.into_iter().flatten() {
            carriers.extend(unnamed_carriers.remove(&hash).map(|calls| (name, calls)));
        }
    }
    ensure!(
        unnamed_carriers.is_empty(),
        "{} carriers are in no file of the manifest; pass the manifest of this version, or run `fedvar summarize`",
        unnamed_carriers.len(),
    );
    let name_calls = |(person, calls): (String, Vec<Carrier>)| {
        calls.into_iter().map(move |carrier| Carrier { person: person.clone(), ..carrier })
    };
    Ok(carriers.into_iter().flat_map(name_calls).collect())
}
