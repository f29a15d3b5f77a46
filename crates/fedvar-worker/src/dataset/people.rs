//! The people of one contig of a dataset: their strata, and what each stratum covers.

use std::sync::Arc;

use fedvar_evaluate::{
    ContigCoverage, Declarations, FileColumns, FileProfile, Group, SampleNumbering, SampleSet, Strata, StrataBuilder,
};
use fedvar_formats::summary::{PagedSummary, TargetSets};
use fedvar_genome::assembly::HumanAssembly;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::gaps::FileGaps;
use fedvar_genome::interval::Interval;
use fedvar_genome::pseudoautosomal::PseudoautosomalRegion;
use fedvar_genome::variant_type::TypeSet;
use fedvar_protocol::dataset::{Dataset, DatasetFiles};
use fedvar_protocol::file::FileEntry;
use foldhash::HashMap;

/// Each number of copies of a contig that a sex gives, with its people.
pub(crate) type Ploidies = Vec<(u8, SampleSet)>;

pub(crate) struct ContigPeople {
    pub strata: Arc<Strata>,
    pub coverage: ContigCoverage,
    /// The same people in [`Strata::refinement`], and the intervals in which the coverage of both differs.
    pub refinement: Option<(Arc<Self>, Vec<Interval>)>,
    /// Set if `strata` have withdrawn people: one group of all the others.
    pub remaining_people: Option<Arc<[Group]>>,
    /// Set with `remaining_people`.
    pub withdrawn_people: Option<Arc<Group>>,
    /// By file number, for the files with a record on the contig.
    file_columns: Vec<Option<Arc<FileColumns>>>,
}

impl ContigPeople {
    /// Blocks are built from files as they are needed, so their strata simply leave the withdrawn people out.
    pub fn from_files(dataset: &Dataset, files: &DatasetFiles, contig: &ContigKey, ploidies: &Ploidies) -> Self {
        let identify_file = |file: &FileEntry| {
            let has_records = file.contigs.iter().any(|file_contig| file_contig.key == *contig);
            let (content, is_single_sample, targets) = (file.content, file.is_single_sample(), file.targets);
            let samples = file.has_people().then_some((file.sample_list_digest, file.sample_count));
            (
                FileProfile { has_records, content, is_single_sample, targets, call_set: file.call_set },
                samples,
                files.get_file_gaps(file, contig),
            )
        };
        let identities: Vec<_> = files.files.iter().map(identify_file).collect();
        let (mut builder, mut columns_by_identity) = (StrataBuilder::default(), HashMap::default());
        for &(profile, samples, gaps) in &identities {
            let create_gaps = || FileGaps::from_lists(gaps);
            match samples {
                _ if columns_by_identity.insert((profile, samples, gaps), None).is_some() => {}
                Some((digest, column_count)) => {
                    let numbering = &files.sample_numberings[&digest];
                    builder.add_people_with_gaps(
                        profile,
                        &create_gaps(),
                        (0..column_count).map(|column| numbering.get_person(column)),
                    );
                }
                None => builder.add_sites_only_file_with_gaps(profile, &create_gaps()),
            }
        }
        let mut strata = builder.finish(&files.withdrawn.iter().copied().collect());
        if !ploidies.is_empty() {
            strata = strata.divide_by_ploidy(ploidies);
        }
        for (&(profile, samples, _), columns) in &mut columns_by_identity {
            let (numbering, column_count) = match samples {
                _ if !profile.has_records => continue,
                Some((digest, column_count)) => (files.sample_numberings[&digest].clone(), column_count),
                None => (SampleNumbering::Consecutive { first_number: 0 }, 0),
            };
            *columns = Some(Arc::new(FileColumns::new(numbering, column_count, profile, &strata)));
        }
        Self {
            coverage: create_coverage(dataset, contig, &strata, &files.targets),
            strata: Arc::new(strata),
            refinement: None,
            remaining_people: None,
            withdrawn_people: None,
            file_columns: identities.iter().map(|identity| columns_by_identity[identity].clone()).collect(),
        }
    }

    /// `remaining_strata` replace those of `summary`: see [`fedvar_formats::summary::derive_remaining_strata`].
    pub fn from_summary(
        dataset: &Dataset,
        files: &DatasetFiles,
        contig: &ContigKey,
        summary: &PagedSummary,
        remaining_strata: Option<Strata>,
        ploidies: &Ploidies,
    ) -> Self {
        let stored_strata = summary.contigs.get(contig).map_or(&summary.other_strata, |contig| &contig.strata);
        let mut strata = remaining_strata.map_or_else(|| stored_strata.clone(), Arc::new);
        if !ploidies.is_empty() {
            let mut divided_strata = strata.divide_by_ploidy(ploidies);
            divided_strata.is_refined = true;
            strata = divided_strata.into();
        }
        Self::from_strata(dataset, files, contig, &summary.targets, strata)
    }

    fn from_strata(
        dataset: &Dataset,
        files: &DatasetFiles,
        contig: &ContigKey,
        targets: &TargetSets,
        strata: Arc<Strata>,
    ) -> Self {
        let (mut remaining_people, mut withdrawn_people) = (None, None);
        if !files.withdrawn.is_empty() {
            let mut people = strata.select_people(|_| true);
            let withdrawn: SampleSet = files.withdrawn.iter().copied().collect();
            people.remove_all(&withdrawn);
            remaining_people = Some(Group::new(people, &strata)).filter(|group| !group.is_everybody(&strata));
            withdrawn_people = remaining_people.is_some().then(|| Arc::new(Group::new(withdrawn, &strata)));
        }
        let refinement = strata.refinement.as_ref().map(|refinement| {
            let people = Self::from_strata(dataset, files, contig, targets, refinement.strata.clone());
            (people.into(), refinement.intervals[usize::from(dataset.targets.is_some())].clone())
        });
        Self {
            coverage: create_coverage(dataset, contig, &strata, targets),
            refinement,
            strata,
            remaining_people: remaining_people.map(|group| [group.with_withdrawn(withdrawn_people.clone())].into()),
            withdrawn_people,
            file_columns: Vec::new(),
        }
    }

    /// # Panics
    /// If the file has no record on the contig.
    pub fn get_file_columns(&self, file_number: u32) -> &FileColumns {
        self.file_columns[file_number as usize].as_deref().expect("the file has a record on the contig")
    }
}

fn create_coverage(
    dataset: &Dataset,
    contig: &ContigKey,
    strata: &Strata,
    file_targets: &TargetSets,
) -> ContigCoverage {
    let declarations = Declarations {
        targets: dataset.targets.as_ref().map(|targets| targets.get(contig).map_or(&[][..], Vec::as_slice)),
        variant_types: dataset.variant_types.as_deref().map(TypeSet::from_declared_types),
        call_sets: &dataset.call_sets,
        gaps: &dataset.contigs[contig].gaps,
        has_only_carriers: dataset.has_only_carriers(),
        is_mitochondrial: contig.is_mitochondrial(),
    };
    let find_targets = |digest: &_| file_targets.get(digest)?.get(contig);
    let named_build = HumanAssembly::from_name(&dataset.assembly);
    let regions = named_build.or(dataset.declared_build).into_iter().flat_map(PseudoautosomalRegion::list_regions);
    // The records of these regions on Y have moved to X, unless the assembly's ID names no build.
    let select_interval = |region: PseudoautosomalRegion| match contig.as_str() {
        "X" => Some(region.on_x),
        "Y" => named_build.is_none().then_some(region.on_y),
        _ => None,
    };
    ContigCoverage::new(strata, declarations, |digest| find_targets(digest).map_or(&[], Vec::as_slice))
        .with_ploidies(strata, regions.filter_map(select_interval).collect())
}
