//! Reads the names of a registered dataset's people from its site, to compare them with those of the site's others.
//!
//! The catalog has each dataset's names only under that dataset's key, and after a restore not at all.

use std::collections::{BTreeMap, HashSet};

use fedvar_protocol::Name;
use fedvar_protocol::catalog::Catalog;
use fedvar_protocol::dataset::{Dataset, DatasetFiles};
use fedvar_protocol::file::FileEntry;
use fedvar_protocol::inspection::{FileDefinition, NameHash, ReadPeople};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tokio::task::spawn_blocking;

use super::active::read_description;
use super::exclusivity::iter_site_datasets;
use super::identification::CONCURRENT_READ_COUNT;
use super::readers::SiteReaders;
use super::record::RegistrationRecord;
use crate::error::ApiResult;

/// What a header can take if the record has no size for it.
const DEFAULT_HEADER_SIZE: u64 = 1 << 20;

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

    /// Returns one file for each list of samples, with the size of its header. No header has the `person` of a file.
    fn list_headers(&self) -> Vec<(&'a FileEntry, Option<u64>)> {
        let find_header_size = |index: usize| Some(self.record.measurements.get(index)?.as_ref()?.header_size);
        let files = self.files.files.iter().enumerate().filter(|(_, file)| file.has_people() && !file.is_one_person);
        let files = files.unique_by(|(_, file)| file.sample_list_digest);
        files.map(|(index, file)| (file, find_header_size(index))).collect()
    }

    /// Returns about the most bytes of files that [`Self::read_names`] reads.
    pub fn estimate_read_size(&self) -> u64 {
        let estimate_size =
            |(file, size): (&FileEntry, Option<u64>)| size.unwrap_or(DEFAULT_HEADER_SIZE).min(file.data.version.size);
        self.list_headers().into_iter().map(estimate_size).sum()
    }

    /// Returns the distinct names of the people who are not withdrawn, without those of a file that has changed, or
    /// has a `person`. Those of a file with a `sample_prefix` lack it if the record cannot tell.
    pub async fn read_names(&self, readers: &SiteReaders<'_>) -> ApiResult<Vec<NameHash>> {
        let is_counted = |number: &u32| self.files.withdrawn.binary_search(number).is_err();
        if let Some(description) = read_description(readers, self.files).await? {
            let is_included = |number: &u32| description.excluded_people.binary_search(number).is_err();
            let people = (0..).zip(&description.people).filter(|(number, _)| is_counted(number) && is_included(number));
            return Ok(people.map(|(_, name)| *name).collect());
        }
        let read_header = |(file, header_size): (&'a FileEntry, Option<u64>)| async move {
            let (site, object) = (readers.site.id.clone(), file.data.clone());
            let request = ReadPeople { site, object, header_size, definition: FileDefinition::default() };
            let names = match readers.call_with_retries(&request).await {
                Err(error) if error.code == "invalid_dataset" => Vec::new(),
                outcome => outcome?,
            };
            let numbering = &self.files.sample_numberings[&file.sample_list_digest];
            let columns = (0..file.sample_count).zip(names);
            let columns = columns.filter(|(column, _)| is_counted(&numbering.get_person(*column).0));
            ApiResult::Ok(Vec::from_iter(columns.map(|(_, name)| name)))
        };
        let reads = Vec::from_iter(self.list_headers().into_iter().map(read_header));
        let names: Vec<_> = stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT).try_concat().await?;
        let pseudonyms: HashSet<_> = self.record.people.iter().collect();
        let is_known =
            |name: &NameHash| pseudonyms.is_empty() || pseudonyms.contains(&self.record.create_pseudonym(name));
        Ok(names.into_iter().unique().filter(is_known).collect())
    }
}

/// The other datasets of a site whose people are unknown since a restore.
pub struct RestoredDatasets<'a>(Vec<(Name, NameReader<'a>)>);

impl<'a> RestoredDatasets<'a> {
    pub async fn new(catalog: &'a Catalog, dataset: &Dataset) -> ApiResult<Self> {
        let mut datasets = Vec::new();
        for other in Vec::from_iter(iter_site_datasets(catalog, dataset)) {
            let directory = catalog.dataset_files[&other.id].person_directory.as_ref();
            if directory.is_none_or(|directory| directory.is_incomplete)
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
    pub async fn read_names(&self, readers: &SiteReaders<'_>) -> ApiResult<BTreeMap<Name, HashSet<NameHash>>> {
        let mut names = BTreeMap::new();
        for (id, reader) in &self.0 {
            let note = format!(
                "\nThis was a read of the restored dataset {id}, whose names are compared with the added ones. Make \
                 its files readable, or remove it."
            );
            let own_names = reader.read_names(readers).await.map_err(|error| error.append_note(&note))?;
            names.insert(id.clone(), own_names.into_iter().collect());
        }
        Ok(names)
    }
}
