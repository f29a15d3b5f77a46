//! Reads the names of a registered dataset's people from the headers of its files, where the catalog lacks their
//! pseudonyms: after a restore, and for the files without genotypes that version 0.3 registered.

use std::collections::HashMap;

use fedvar_protocol::inspection::{FileDefinition, NameHash, ReadPeople};
use fedvar_protocol::person_directory::{FileOwner, Pseudonym};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::active::ActiveRegistration;
use super::definition::FileSource;
use super::readers::SiteReaders;
use super::record::RegistrationRecord;
use super::sources::read_manifest;
use crate::error::ApiResult;

pub const CONCURRENT_READ_COUNT: usize = 256;

#[derive(Default)]
pub struct IdentifiedPeople {
    /// With their person numbers.
    pub numbered_people: Vec<(u32, Pseudonym)>,
    pub file_owners: Vec<FileOwner>,
    /// Some people can have other names, because their file has changed, or the request does not list it.
    pub is_incomplete: bool,
}

impl IdentifiedPeople {
    pub fn iter_pseudonyms(&self) -> impl Iterator<Item = Pseudonym> {
        let owners = self.file_owners.iter().map(|owner| owner.person);
        self.numbered_people.iter().map(|&(_, person)| person).chain(owners)
    }
}

/// The people of the columns of a file, or its owner.
struct FilePeople {
    file_index: usize,
    people: Vec<NameHash>,
    /// The request states the file's `person` and `sample_prefix`, which the catalog does not store.
    is_listed: bool,
}

struct PeopleReader<'a> {
    readers: &'a SiteReaders<'a>,
    active: &'a ActiveRegistration,
    record: &'a RegistrationRecord,
    /// Those of the request, by path.
    definitions: HashMap<String, FileDefinition>,
}

/// `source` is that of the request, which can be invalid. Returns nobody if the catalog has every pseudonym.
pub async fn identify_people(
    readers: &SiteReaders<'_>,
    active: &ActiveRegistration,
    source: &FileSource,
) -> ApiResult<IdentifiedPeople> {
    let Some(record) = &active.record else {
        return Ok(IdentifiedPeople { is_incomplete: true, ..Default::default() });
    };
    let lacks_people = record.lacks_people(&active.dataset);
    if active.files.summary.is_some() {
        return Ok(IdentifiedPeople { is_incomplete: lacks_people, ..Default::default() });
    }
    if !active.people.directory.is_incomplete {
        return Ok(IdentifiedPeople::default());
    }
    // Files with genotypes and one digest have the same people, so one header serves them all.
    let (mut numbered_files, mut owned_files) = (HashMap::<_, Vec<_>>::new(), Vec::new());
    for (index, file) in active.files.files.iter().enumerate() {
        if file.has_people() && lacks_people {
            numbered_files.entry(file.sample_list_digest).or_default().push(index);
        } else if !file.has_people() && (file.sample_count > 0 || file.is_one_person) {
            owned_files.push(vec![index]);
        }
    }
    let groups = numbered_files.into_values().chain(owned_files).collect_vec();
    if groups.is_empty() {
        return Ok(IdentifiedPeople::default());
    }
    let definitions = list_definitions(readers, active, source).await;
    let definitions = definitions.into_iter().map(|file| (file.path.clone(), file)).collect();
    let reader = PeopleReader { readers, active, record, definitions };
    let reads = stream::iter(groups).map(|file_indexes| reader.read_any_file(file_indexes));
    Ok(reader.number_people(reads.buffer_unordered(CONCURRENT_READ_COUNT).try_collect().await?))
}

async fn list_definitions(
    readers: &SiteReaders<'_>,
    active: &ActiveRegistration,
    source: &FileSource,
) -> Vec<FileDefinition> {
    match source {
        FileSource::List(files) => files.clone(),
        FileSource::Manifest(path) => read_manifest(readers, path).await.unwrap_or_default(),
        FileSource::Prefix(prefix) => {
            let paths = active.files.files.iter().map(|file| &file.data.path).filter(|path| path.starts_with(prefix));
            paths.map(|path| FileDefinition { path: path.clone(), ..FileDefinition::default() }).collect()
        }
        FileSource::Summary(_) => Vec::new(),
    }
}

impl PeopleReader<'_> {
    /// Returns the people of the first of `file_indexes` that is readable, and prefers a file of the request.
    async fn read_any_file(&self, mut file_indexes: Vec<usize>) -> ApiResult<Option<FilePeople>> {
        let files = &self.active.files.files;
        file_indexes.sort_by_key(|&index| !self.definitions.contains_key(&files[index].data.path));
        for file_index in file_indexes {
            let file = &files[file_index];
            let definition = self.definitions.get(&file.data.path);
            let (is_listed, definition) = (definition.is_some(), definition.cloned().unwrap_or_default());
            if file.is_one_person && definition.person.is_none() {
                continue;
            }
            if file.sample_count == 0 {
                return Ok(Some(FilePeople {
                    file_index,
                    people: Vec::from_iter(definition.identify_owner()),
                    is_listed,
                }));
            }
            // No header decides the names, so the file can be gone.
            if definition.person.is_some() {
                let people = vec![definition.identify_person(""); file.sample_count as usize];
                return Ok(Some(FilePeople { file_index, people, is_listed }));
            }
            let measurements = self.record.measurements.get(file_index).and_then(Option::as_ref);
            let (site, header_size) = (self.readers.site.id.clone(), measurements.map(|file| file.header_size));
            let request = ReadPeople { site, object: file.data.clone(), header_size, definition };
            match self.readers.call_with_retries(&request).await {
                Ok(people) if people.len() == file.sample_count as usize => {
                    return Ok(Some(FilePeople { file_index, people, is_listed }));
                }
                Err(error) if !matches!(&*error.code, "invalid_dataset" | "site_unavailable") => return Err(error),
                _ => {}
            }
        }
        Ok(None)
    }

    /// `groups` has `None` for files whose people are unknown.
    fn number_people(&self, groups: Vec<Option<FilePeople>>) -> IdentifiedPeople {
        let is_incomplete = groups.iter().any(|group| group.as_ref().is_none_or(|file| !file.is_listed));
        let (mut identified, mut candidates) = (IdentifiedPeople { is_incomplete, ..Default::default() }, Vec::new());
        for FilePeople { file_index, people, is_listed } in groups.into_iter().flatten() {
            let file = &self.active.files.files[file_index];
            let people = people.iter().map(|person| self.record.create_pseudonym(person));
            if file.has_people() {
                let numbering = &self.active.files.sample_numberings[&file.sample_list_digest];
                let numbers = (0..).map(|column| numbering.get_person(column).0);
                candidates.extend(people.zip(numbers.map(|number| (number, is_listed))));
            } else {
                let file_index = Some(file_index as u32);
                identified.file_owners.extend(people.map(|person| FileOwner { person, file_index }));
            }
        }
        for (person, numbers) in candidates.into_iter().into_group_map() {
            // An unlisted file can have had a `sample_prefix`, so its name for a second person shows nothing.
            let is_unique = numbers.iter().map(|(number, _)| number).all_equal();
            let numbers = numbers.into_iter().filter(|&(_, is_listed)| is_listed || is_unique);
            identified.numbered_people.extend(numbers.map(|(number, _)| (number, person)));
        }
        identified
    }
}
