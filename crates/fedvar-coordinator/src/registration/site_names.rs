//! Reads the names of a registered dataset's people from its site, to compare them with those of the site's others.
//!
//! The catalog has each dataset's names only under that dataset's key, and after a restore not at all.

use std::collections::{BTreeMap, HashSet};

use fedvar_protocol::Name;
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::dataset::{Dataset, DatasetFiles};
use fedvar_protocol::inspection::{FileDefinition, NameHash, ReadPeople};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tokio::task::spawn_blocking;

use super::active::read_description;
use super::exclusivity::{RestoredNames, iter_site_datasets};
use super::identification::CONCURRENT_READ_COUNT;
use super::readers::SiteReaders;
use super::record::RegistrationRecord;
use crate::error::ApiResult;

/// What a header can take if the record has no size for it.
const DEFAULT_HEADER_SIZE: u64 = 1 << 20;

/// The names of a dataset's people who are not withdrawn.
#[derive(Clone)]
pub struct CountedNames {
    pub names: HashSet<NameHash>,
    /// No query can count a person of the dataset under another name.
    pub is_complete: bool,
}

impl CountedNames {
    pub fn may_contain(&self, name: &NameHash) -> bool {
        !self.is_complete || self.names.contains(name)
    }
}

pub struct NameReader<'a> {
    files: &'a DatasetFiles,
    record: RegistrationRecord,
}

impl<'a> NameReader<'a> {
    /// Returns `None` for a dataset of version 0.1, which stored no record.
    pub async fn new(catalog: &'a Catalog, dataset: &Dataset) -> ApiResult<Option<Self>> {
        let files = &catalog.dataset_files[&dataset.id];
        let bytes = files.registration_record.clone();
        let record = spawn_blocking(move || RegistrationRecord::decode(&bytes)).await?;
        Ok(record.map(|record| Self { files, record }))
    }

    /// Returns the indexes of the files of each list of samples. No header has the `person` of a file.
    fn group_headers(&self) -> Vec<Vec<usize>> {
        let files = self.files.files.iter().enumerate().filter(|(_, file)| file.has_people() && !file.is_one_person);
        let groups = files.map(|(index, file)| (file.sample_list_digest, index)).into_group_map();
        groups.into_values().sorted().collect()
    }

    fn find_header_size(&self, file_index: usize) -> Option<u64> {
        Some(self.record.measurements.get(file_index)?.as_ref()?.header_size)
    }

    /// Returns about the most bytes of files that [`Self::read_names`] reads.
    pub fn estimate_read_size(&self) -> u64 {
        let estimate_size = |index: usize| {
            self.find_header_size(index).unwrap_or(DEFAULT_HEADER_SIZE).min(self.files.files[index].data.version.size)
        };
        self.group_headers().into_iter().map(|indexes| estimate_size(indexes[0])).sum()
    }

    fn is_counted(&self, person_number: u32) -> bool {
        self.files.withdrawn.binary_search(&person_number).is_err()
    }

    /// Reads the header of the first of `file_indexes` that has not changed.
    async fn read_header(&self, readers: &SiteReaders<'_>, file_indexes: Vec<usize>) -> ApiResult<CountedNames> {
        for &index in &file_indexes {
            let (file, header_size) = (&self.files.files[index], self.find_header_size(index));
            let (site, object) = (readers.site.id.clone(), file.data.clone());
            let request = ReadPeople { site, object, header_size, definition: FileDefinition::default() };
            let names = match readers.call_with_retries(&request).await {
                Err(error) if error.code == "invalid_dataset" => continue,
                outcome => outcome?,
            };
            let numbering = &self.files.sample_numberings[&file.sample_list_digest];
            let columns = (0..file.sample_count).zip(names);
            let columns = columns.filter(|(column, _)| self.is_counted(numbering.get_person(*column).0));
            let is_complete = self.record.has_only_header_names;
            return Ok(CountedNames { names: columns.map(|(_, name)| name).collect(), is_complete });
        }
        // No query counts the people of a changed file, unless it reads that file's summary.
        let is_complete = file_indexes.iter().all(|&index| self.files.files[index].summary.is_none());
        Ok(CountedNames { names: HashSet::new(), is_complete })
    }

    /// Returns the names without those of a file that has changed, or has a `person`. Those of a file with a
    /// `sample_prefix` lack it if the record cannot tell.
    pub async fn read_names(&self, readers: &SiteReaders<'_>) -> ApiResult<CountedNames> {
        if let Some(description) = read_description(readers, self.files).await? {
            let is_included = |number: &u32| description.excluded_people.binary_search(number).is_err();
            let people = (0..).zip(&description.people);
            let people = people.filter(|(number, _)| self.is_counted(*number) && is_included(number));
            return Ok(CountedNames { names: people.map(|(_, name)| *name).collect(), is_complete: true });
        }
        let reads = Vec::from_iter(self.group_headers().into_iter().map(|indexes| self.read_header(readers, indexes)));
        let lists: Vec<_> = stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT).try_collect().await?;
        let has_person = self.files.files.iter().any(|file| file.has_people() && file.is_one_person);
        let is_complete = !has_person && lists.iter().all(|list| list.is_complete);
        let pseudonyms: HashSet<_> = self.record.people.iter().collect();
        let is_known =
            |name: &NameHash| pseudonyms.is_empty() || pseudonyms.contains(&self.record.create_pseudonym(name));
        Ok(CountedNames {
            names: lists.into_iter().flat_map(|list| list.names).filter(is_known).collect(),
            is_complete,
        })
    }
}

/// The other datasets of a site whose people are unknown since a restore.
pub struct RestoredDatasets<'a>(Vec<(Name, NameReader<'a>)>);

impl<'a> RestoredDatasets<'a> {
    pub async fn new(catalog: &'a Catalog, dataset: &Dataset) -> ApiResult<Self> {
        let mut datasets = Vec::new();
        for other in Vec::from_iter(iter_site_datasets(catalog, dataset)) {
            let directory = catalog.dataset_files[&other.id].person_directory.as_ref();
            if other.count_people() > 0
                && directory.is_none_or(|directory| directory.is_incomplete)
                && let Some(reader) = NameReader::new(catalog, other).await?
                && reader.record.lacks_people(other)
            {
                datasets.push((other.id.clone(), reader));
            }
        }
        Ok(Self(datasets))
    }

    pub fn estimate_read_size(&self) -> u64 {
        self.0.iter().map(|(_, reader)| reader.estimate_read_size()).sum()
    }

    /// Returns the names in each dataset.
    pub async fn read_names(&self, readers: &SiteReaders<'_>) -> ApiResult<RestoredNames> {
        let mut names = BTreeMap::new();
        for (id, reader) in &self.0 {
            let note = format!(
                "\nThis was a read of the restored dataset {id}, whose names are compared with the added ones. Make \
                 its files readable, or remove it."
            );
            let own_names = reader.read_names(readers).await.map_err(|error| error.append_note(&note))?;
            names.insert(id.clone(), own_names);
        }
        Ok(names)
    }
}
