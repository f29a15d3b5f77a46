//! A node's verified copies of the public files that the catalog pins.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, anyhow, bail, ensure};
use fedvar_people::{ColumnType, ColumnTypes, Hierarchy};
use fedvar_protocol::Digest;
use fedvar_protocol::catalog::{ColumnDeclaration, ColumnDeclarations, PinnedAnnotation, PinnedReference};
use fedvar_protocol::network::is_secure_url;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tempfile::TempDir;
use url::Url;

use crate::ontology::OntologyFile;
use crate::{Annotation, Chain, Identifiers, Reference, ReferenceError};

/// The largest file that a node copies, after decompression.
const MAX_COPY_SIZE: u64 = 32 << 30;

/// How long a loaded file, or a failure to load it, is used before the file is examined again.
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Parsed content, with the file from which it came.
struct Loaded<T> {
    content: Arc<T>,
    /// The path and the modification time, unless the file was copied.
    source: Option<(PathBuf, SystemTime)>,
}

type Load<T> = Shared<BoxFuture<'static, Result<Arc<Loaded<T>>, ReferenceError>>>;

/// A kind of file that the store holds.
trait Content: Sized + Send + Sync + 'static {
    fn parse(path: &Path, url: &str, fetcher: &Fetcher) -> anyhow::Result<Self>;
    fn get_digest(&self) -> Digest;

    /// Content that is read on demand becomes unusable when its file changes.
    fn is_stale(&self) -> bool {
        false
    }
}

impl Content for Reference {
    fn parse(path: &Path, url: &str, fetcher: &Fetcher) -> anyhow::Result<Self> {
        Self::open(path, &fetcher.fetch_file(&format!("{url}.fai")).context("cannot fetch the .fai index")?)
    }

    fn get_digest(&self) -> Digest {
        self.digest()
    }

    fn is_stale(&self) -> bool {
        Reference::is_stale(self)
    }
}

macro_rules! implement_single_file_content {
    ($($content:ty),*) => {$(
        impl Content for $content {
            fn parse(path: &Path, _url: &str, _fetcher: &Fetcher) -> anyhow::Result<Self> {
                Self::open(path)
            }

            fn get_digest(&self) -> Digest {
                self.digest()
            }
        }
    )*};
}

implement_single_file_content!(Annotation, Chain, Identifiers, OntologyFile);

/// Turns a URL into the path of an uncompressed local file.
struct Fetcher {
    cache_directory: PathBuf,
    /// Otherwise it makes new copies.
    reuses_copies: bool,
    /// Holds new copies until their digest is known, so that they replace no verified one.
    download_directory: OnceCell<TempDir>,
}

fn get_copy_directory(cache_directory: &Path, url: &str, digest: Digest) -> PathBuf {
    cache_directory.join(blake3::keyed_hash(&digest, url.as_bytes()).to_hex().as_str())
}

impl Fetcher {
    fn new(cache_directory: PathBuf, reuses_copies: bool) -> Self {
        Self { cache_directory, reuses_copies, download_directory: OnceCell::new() }
    }

    fn fetch_file(&self, url: &str) -> anyhow::Result<PathBuf> {
        let copy_name = blake3::hash(url.as_bytes()).to_string();
        let url = Url::parse(url)?;
        let is_compressed = [".gz", ".bgz"].iter().any(|extension| url.path().ends_with(extension));
        if self.reuses_copies && (is_compressed || url.scheme() != "file") {
            return Ok(self.cache_directory.join(copy_name));
        }
        let mut reader: Box<dyn Read> = match url.scheme() {
            "file" => {
                let path = url.to_file_path().map_err(|()| anyhow!("expected file:///ABSOLUTE_PATH"))?;
                ensure!(fs::metadata(&path)?.is_file(), "it is not a regular file");
                if !is_compressed {
                    return Ok(path);
                }
                Box::new(File::open(path)?)
            }
            _ if is_secure_url(&url) => Box::new(request_file(url)?),
            _ => bail!("expected a file: or https: URL"),
        };
        if is_compressed {
            reader = Box::new(flate2::read::MultiGzDecoder::new(reader));
        }
        fs::create_dir_all(&self.cache_directory)?;
        let directory = TempDir::new_in(&self.cache_directory)?;
        let copy_path = self.download_directory.get_or_init(|| directory).path().join(copy_name);
        let mut copy = File::create(&copy_path)?;
        let size = io::copy(&mut reader.take(MAX_COPY_SIZE + 1), &mut copy)?;
        ensure!(size <= MAX_COPY_SIZE, "the file exceeds the limit of {MAX_COPY_SIZE} bytes");
        Ok(copy_path)
    }

    fn load_content<T: Content>(&self, url: &str, expected_digest: Option<Digest>) -> anyhow::Result<Loaded<T>> {
        let path = self.fetch_file(url)?;
        let modified_at = fs::metadata(&path)?.modified()?;
        let content = T::parse(&path, url, self)?;
        let is_expected = expected_digest.is_none_or(|digest| digest == content.get_digest());
        ensure!(is_expected, "its content changed after it was registered");
        if let Some(directory) = self.download_directory.get() {
            let copy_directory = get_copy_directory(&self.cache_directory, url, content.get_digest());
            fs::create_dir_all(&copy_directory)?;
            for entry in fs::read_dir(directory)? {
                let entry = entry?;
                fs::rename(entry.path(), copy_directory.join(entry.file_name()))?;
            }
        }
        let is_in_place = Url::parse(url)?.to_file_path().is_ok_and(|source_path| source_path == path);
        Ok(Loaded { content: Arc::new(content), source: is_in_place.then_some((path, modified_at)) })
    }
}

fn request_file(url: Url) -> anyhow::Result<reqwest::blocking::Response> {
    let client =
        reqwest::blocking::Client::builder().http1_only().redirect(reqwest::redirect::Policy::none()).build()?;
    let response = client.get(url).send()?;
    ensure!(response.status() == reqwest::StatusCode::OK, "the server returned status {}", response.status());
    Ok(response)
}

/// Loads each digest once, on a blocking thread, however many callers wait for it.
struct Cache<T>(Mutex<HashMap<Digest, (Load<T>, Instant)>>);

impl<T: Content> Cache<T> {
    fn start_load(cache_directory: &Path, url: &str, expected_digest: Option<Digest>) -> Load<T> {
        let (cache_directory, url, location) = (cache_directory.to_owned(), url.to_owned(), url.to_owned());
        let task = tokio::task::spawn_blocking(move || {
            // Version 0.2 kept its copies in `cache_directory` itself. A registration must see the current content.
            let directories = expected_digest
                .map(|digest| [get_copy_directory(&cache_directory, &url, digest), cache_directory.clone()]);
            let load_copy = |directory| Fetcher::new(directory, true).load_content(&url, expected_digest).ok();
            match directories.into_iter().flatten().filter(|directory| directory.exists()).find_map(load_copy) {
                Some(loaded) => Ok(loaded),
                None => Fetcher::new(cache_directory, false).load_content(&url, expected_digest),
            }
        });
        async { Ok(Arc::new(task.await??)) }.map_err(|cause| ReferenceError::new(location, cause)).boxed().shared()
    }

    async fn pin_content(&self, cache_directory: &Path, url: &str) -> Result<Arc<T>, ReferenceError> {
        let load = Self::start_load(cache_directory, url, None);
        let content = load.clone().await?.content.clone();
        self.0.lock().insert(content.get_digest(), (load, Instant::now()));
        Ok(content)
    }

    async fn pin_file(
        &self,
        cache_directory: &Path,
        url: &str,
        validate_content: impl FnOnce(&T) -> anyhow::Result<()>,
    ) -> Result<PinnedAnnotation, ReferenceError> {
        let content = self.pin_content(cache_directory, url).await?;
        validate_content(&content).map_err(|cause| ReferenceError::new(url, cause))?;
        Ok(PinnedAnnotation { url: url.into(), digest: content.get_digest() })
    }

    async fn open_content(&self, cache_directory: &Path, url: &str, digest: Digest) -> Result<Arc<T>, ReferenceError> {
        let load = {
            let start_load = || Self::start_load(cache_directory, url, Some(digest));
            let mut entries = self.0.lock();
            let (load, checked_at) = entries.entry(digest).or_insert_with(|| (start_load(), Instant::now()));
            if matches!(load.peek(), Some(Ok(loaded)) if loaded.content.is_stale()) {
                (*load, *checked_at) = (start_load(), Instant::now());
            } else if checked_at.elapsed() > RECHECK_INTERVAL {
                *checked_at = Instant::now();
                if load.peek().is_some_and(|result| !result.as_ref().is_ok_and(|loaded| is_unmodified(loaded))) {
                    *load = start_load();
                }
            }
            if let Some(Ok(loaded)) = load.peek() {
                return Ok(loaded.content.clone());
            }
            load.clone()
        };
        Ok(load.await?.content.clone())
    }
}

fn is_unmodified<T>(loaded: &Loaded<T>) -> bool {
    loaded.source.iter().all(|(path, modified_at)| {
        fs::metadata(path).and_then(|metadata| metadata.modified()).is_ok_and(|time| time == *modified_at)
    })
}

/// Opens `file:` URLs in place, and copies `https:` URLs and gzip files to `cache_directory`.
pub struct ReferenceStore {
    cache_directory: PathBuf,
    references: Cache<Reference>,
    annotations: Cache<Annotation>,
    identifiers: Cache<Identifiers>,
    chains: Cache<Chain>,
    ontologies: Cache<OntologyFile>,
}

impl ReferenceStore {
    pub fn new(cache_directory: impl Into<PathBuf>) -> Self {
        Self {
            cache_directory: cache_directory.into(),
            references: Cache(Mutex::default()),
            annotations: Cache(Mutex::default()),
            identifiers: Cache(Mutex::default()),
            chains: Cache(Mutex::default()),
            ontologies: Cache(Mutex::default()),
        }
    }

    /// Reads and validates the current content of `url` and of its `.fai` index.
    pub async fn pin_reference(&self, url: &str) -> Result<PinnedReference, ReferenceError> {
        Ok(self.references.pin_content(&self.cache_directory, url).await?.pin(url))
    }

    pub async fn open_reference(&self, pin: &PinnedReference) -> Result<Arc<Reference>, ReferenceError> {
        self.references.open_content(&self.cache_directory, &pin.url, pin.digest).await
    }

    pub async fn pin_identifiers(&self, url: &str, assembly_id: &str) -> Result<PinnedAnnotation, ReferenceError> {
        self.identifiers.pin_file(&self.cache_directory, url, |content| content.validate(assembly_id)).await
    }

    pub async fn open_identifiers(&self, pin: &PinnedAnnotation) -> Result<Arc<Identifiers>, ReferenceError> {
        self.identifiers.open_content(&self.cache_directory, &pin.url, pin.digest).await
    }

    /// The chain maps from `assembly_id`, whose reference is `reference`.
    pub async fn pin_chain(
        &self,
        url: &str,
        assembly_id: &str,
        reference: &PinnedReference,
    ) -> Result<PinnedAnnotation, ReferenceError> {
        self.chains.pin_file(&self.cache_directory, url, |content| content.validate(assembly_id, reference)).await
    }

    pub async fn open_chain(&self, pin: &PinnedAnnotation) -> Result<Arc<Chain>, ReferenceError> {
        self.chains.open_content(&self.cache_directory, &pin.url, pin.digest).await
    }

    pub async fn pin_ontology(&self, url: &str) -> Result<PinnedAnnotation, ReferenceError> {
        self.ontologies.pin_file(&self.cache_directory, url, |_| Ok(())).await
    }

    /// Loads the ontologies of `declarations`.
    pub async fn open_columns(&self, declarations: &ColumnDeclarations) -> Result<ColumnTypes, ReferenceError> {
        let mut types = ColumnTypes::new();
        for (name, declaration) in declarations {
            let column_type = match &**declaration {
                ColumnDeclaration::Category { values } => ColumnType::Category { values: Some(values.clone()) },
                ColumnDeclaration::Number => ColumnType::Number,
                ColumnDeclaration::PrefixTerms => ColumnType::Terms(Hierarchy::Prefix),
                ColumnDeclaration::OntologyTerms(pin) => {
                    let file = self.ontologies.open_content(&self.cache_directory, &pin.url, pin.digest).await?;
                    ColumnType::Terms(Hierarchy::Ontology(file.ontology.clone()))
                }
            };
            types.insert(name.to_string(), column_type.into());
        }
        Ok(types)
    }

    pub async fn pin_annotation(
        &self,
        url: &str,
        assembly_id: &str,
        reference: Option<&PinnedReference>,
    ) -> Result<PinnedAnnotation, ReferenceError> {
        self.annotations.pin_file(&self.cache_directory, url, |content| content.validate(assembly_id, reference)).await
    }

    pub async fn open_annotation(&self, pin: &PinnedAnnotation) -> Result<Arc<Annotation>, ReferenceError> {
        self.annotations.open_content(&self.cache_directory, &pin.url, pin.digest).await
    }
}
