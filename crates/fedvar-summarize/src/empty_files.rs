//! Infers the kinds of a summary's empty files again, after a withdrawal that the summary lacks.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use fedvar_evaluate::{Declarations, FileProfile, SampleSet, Strata, StrataBuilder};
use fedvar_formats::summary::{PagedSummary, has_known_people};
use fedvar_genome::coverage::FileContent;
use fedvar_genome::gaps::FileGaps;
use fedvar_genome::variant_type::TypeSet;
use fedvar_protocol::file_coverage::CoverageResolver;

use crate::state::decode_files;

/// Returns whether a sites-only file, or a person who is not `withdrawn`, has a profile without records on any contig.
pub fn has_empty_file(summary: &PagedSummary, withdrawn: &SampleSet) -> bool {
    let (other_strata, all_strata) = (&*summary.other_strata, summary.contigs.values().map(|contig| &*contig.strata));
    let has_match = |profiles: &[FileProfile], profile: &FileProfile, has_records: bool| {
        let expected = (has_records, profile.content, profile.targets);
        profiles.iter().any(|other| (other.has_records, other.content, other.targets) == expected)
    };
    let has_empty_profile = |profile: &FileProfile| {
        let select_people = |strata: &Strata, has_records| {
            strata.select_people(|stratum| has_match(strata.get_profiles(stratum), profile, has_records))
        };
        let mut people = select_people(other_strata, false);
        people.remove_all(withdrawn);
        all_strata.clone().all(|strata| {
            people.remove_all(&select_people(strata, true));
            !people.is_empty()
        })
    };
    let is_empty_sites_only =
        |profile| !all_strata.clone().any(|strata| has_match(strata.sites_only_profiles(), profile, true));
    let profiles =
        (0..other_strata.person_counts().len() as u32).flat_map(|stratum| other_strata.get_profiles(stratum));
    BTreeSet::from_iter(profiles).into_iter().any(has_empty_profile)
        || other_strata.sites_only_profiles().iter().any(is_empty_sites_only)
}

/// Returns an argument for [`Strata::add_gaps`] that uncovers each empty file that covers less without the files of
/// the `withdrawn` people, or `None` if no file does. `state` is the update state of `summary`.
pub fn derive_empty_file_gaps(
    summary: &PagedSummary,
    state: &[u8],
    withdrawn: &SampleSet,
    declared_types: Option<TypeSet>,
) -> Result<Option<Strata>> {
    let files = decode_files(state)?;
    let has_valid_people =
        files.iter().all(|file| has_known_people(&file.numbering, file.column_count, summary.number_count));
    ensure!(has_valid_people, "a file has a person number that the summary lacks");
    let stored_people = summary.other_strata.select_people(|_| true);
    let [stored_contents, contents] = [&SampleSet::default(), withdrawn].map(|withdrawn| {
        let mut resolver = CoverageResolver::default();
        for (index, file) in files.iter().enumerate().filter(|(_, file)| !file.is_withdrawn) {
            let mut outline = file.create_outline();
            // Kinds do not depend on the positions of records.
            (outline.distributions, outline.mixed_distributions) = Default::default();
            resolver.add_file(index, outline, |person| !stored_people.contains(person) || withdrawn.contains(person));
        }
        resolver.resolve_coverage(&[], |_| None).contents
    });
    let declarations = Declarations { variant_types: declared_types, ..Declarations::default() };
    let derive_gaps = |(&index, &content): (&usize, &FileContent)| {
        let stored = stored_contents[&index];
        let [stored_types, types] = [stored, content]
            .map(|content| declarations.select_types(&FileProfile { content, ..files[index].get_profile(None) }));
        let becomes_gvcf = content.has_reference_blocks && !stored.has_reference_blocks;
        let mut gaps = FileGaps::for_whole_contig();
        if !becomes_gvcf && types.overlaps(stored_types.intersect(TypeSet::STRUCTURAL)) {
            gaps.structural.clear();
        }
        (becomes_gvcf || !types.contains(stored_types)).then_some((index, gaps))
    };
    let file_gaps = BTreeMap::from_iter(contents.iter().filter_map(derive_gaps));
    if file_gaps.is_empty() {
        return Ok(None);
    }
    let mut builder = StrataBuilder::default();
    for (index, file) in files.iter().enumerate() {
        let mut profile = file.get_profile(None);
        profile.content = stored_contents.get(&index).copied().unwrap_or(profile.content);
        let gaps = file_gaps.get(&index).unwrap_or(FileGaps::NONE);
        match file.column_count {
            0 => builder.add_sites_only_file_with_gaps(profile, gaps),
            _ => builder.add_people_with_gaps(profile, gaps, file.iter_people()),
        }
    }
    Ok(Some(builder.finish(withdrawn)))
}
