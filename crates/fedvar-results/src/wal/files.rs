//! The files of the write-ahead log, named `wal-EPOCH-RANDOM`. Only a later process reads them.
//!
//! A file has [entries](super::entry) of frames as in a segment, with the epoch's ID in place of the segment's.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::manifest::{BitSet, WalEpochId, WalState};
use fedvar_ledger::{ExecutorId, LedgerError, LedgerResult};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use super::entry::{BLOCK_SIZE, create_filler, encode_entry};
use super::former_files::FormerFile;
use super::progress::{self, ProgressFile};
use super::record::Batch;
use crate::directory::{Directory, File};
use crate::store::Store;

const NAME_PREFIX: &str = "wal-";
/// A file is removed as a whole, so it takes batches only until it has this age or size.
const MAX_FILE_AGE: Duration = Duration::from_secs(4);
const MAX_FILE_SIZE: usize = 64 << 20;
/// The filler that a file gets ahead of its entries is as large as those, within these bounds.
const MIN_FILLER_SIZE: usize = 32 << 10;
const MAX_FILLER_SIZE: usize = 1 << 20;
const MAX_GROUP_SIZE: usize = 64;
/// Bounds the memory while the disk hangs.
const MAX_QUEUED_SIZE: usize = 256 << 20;
const PROGRESS_FILE_TIMEOUT: Duration = Duration::from_secs(10);
const PROGRESS_FILE_RETRY_DELAY: Duration = Duration::from_millis(200);

type Write = (Arc<Batch>, (oneshot::Sender<LedgerResult<()>>, OwnedSemaphorePermit));

/// What the files of this process hold.
#[derive(Default)]
struct WrittenContent {
    is_open: bool,
    last_sequence_numbers: BTreeMap<ExecutorId, u64>,
    sites: BitSet,
}

enum Content {
    Written(WrittenContent),
    /// It is read when a survey first needs it.
    Former(Arc<FormerFile>),
}

pub(crate) struct WalFiles {
    contents: Mutex<BTreeMap<String, (WalEpochId, Content)>>,
    progress_file: Arc<ProgressFile>,
    former_progress_files: Mutex<BTreeMap<ExecutorId, Arc<FormerFile>>>,
    /// Cancelled once the progress file is durable.
    has_progress_file: CancellationToken,
    /// One for each byte of the batches that are not synced yet.
    queue_permits: Arc<Semaphore>,
    sender: mpsc::UnboundedSender<Write>,
    receiver: tokio::sync::Mutex<mpsc::UnboundedReceiver<Write>>,
}

pub(super) fn parse_epoch_id(name: &str) -> Option<WalEpochId> {
    WalEpochId::from_str_radix(name.strip_prefix(NAME_PREFIX)?.split_once('-')?.0, 16).ok()
}

fn raise_sequence_numbers(last_numbers: &mut BTreeMap<ExecutorId, u64>, batches: &[Arc<Batch>]) {
    for batch in batches {
        let last_number = last_numbers.entry(batch.id.writer).or_default();
        *last_number = batch.id.sequence_number.max(*last_number);
    }
}

impl WalFiles {
    pub(super) fn open(directory: &dyn Directory) -> io::Result<Self> {
        let sizes = directory.list_files()?;
        let describe_file = |(name, size): (&String, &u64)| {
            Some((name.clone(), (parse_epoch_id(name)?, Content::Former(FormerFile::new(*size).into()))))
        };
        let describe_progress_file =
            |(name, size): (&String, &u64)| Some((progress::parse_name(name)?, FormerFile::new(*size).into()));
        let (sender, receiver) = mpsc::unbounded_channel();
        Ok(Self {
            contents: Mutex::new(sizes.iter().filter_map(describe_file).collect()),
            progress_file: Default::default(),
            former_progress_files: Mutex::new(sizes.iter().filter_map(describe_progress_file).collect()),
            has_progress_file: Default::default(),
            queue_permits: Semaphore::new(MAX_QUEUED_SIZE).into(),
            sender,
            receiver: receiver.into(),
        })
    }

    /// Returns when the progress file exists, or after a timeout, because a disk that takes no writes is still a source.
    pub async fn wait_for_progress_file(&self) {
        let _ = timeout(PROGRESS_FILE_TIMEOUT, self.has_progress_file.cancelled()).await;
    }

    /// Returns when `batch` is durable.
    pub(super) async fn sync_batch(&self, batch: Arc<Batch>) -> LedgerResult<()> {
        let report_backlog =
            |_| LedgerError::Unavailable(format!("{MAX_QUEUED_SIZE} bytes wait for the holder's disk"));
        let permit = self.queue_permits.clone().try_acquire_many_owned(batch.estimate_size() as u32);
        let (reply, receiver) = oneshot::channel();
        let _ = self.sender.send((batch, (reply, permit.map_err(report_backlog)?)));
        receiver.await.map_err(|_| LedgerError::Unavailable("the result store has stopped".into()))?
    }

    pub(super) fn find_former_progress_file(&self, incarnation: ExecutorId) -> Option<Arc<FormerFile>> {
        self.former_progress_files.lock().get(&incarnation).cloned()
    }

    pub(super) fn list_former_files(&self, epoch_id: WalEpochId) -> Vec<(String, Arc<FormerFile>)> {
        let find_former = |(name, (file_epoch_id, content)): (&String, &(WalEpochId, Content))| match content {
            Content::Former(file) if *file_epoch_id == epoch_id => Some((name.clone(), file.clone())),
            _ => None,
        };
        self.contents.lock().iter().filter_map(find_former).collect()
    }

    /// Returns whether a file may have a record of one of `sites`.
    pub fn may_have_sites(&self, sites: &BitSet) -> bool {
        self.contents.lock().values().any(|(_, content)| match content {
            Content::Written(written) => written.sites.intersects(sites),
            Content::Former(_) => sites.iter().next().is_some(),
        })
    }

    fn change_content(&self, file: &OpenFile, change: impl FnOnce(&mut WrittenContent)) {
        let mut contents = self.contents.lock();
        let create_content = || (file.epoch_id, Content::Written(WrittenContent::default()));
        if let (_, Content::Written(written)) = contents.entry(file.name.clone()).or_insert_with(create_content) {
            change(written);
        }
    }
}

struct OpenFile {
    name: String,
    epoch_id: WalEpochId,
    /// `None` until the name is durable.
    handle: Option<Box<dyn File>>,
    /// The end of the entries.
    length: usize,
    /// The end of the durable filler.
    capacity: usize,
    end_time: Instant,
}

/// A holder without a progress file would count as a lost disk after its next restart.
pub(super) async fn create_progress_file(store: Arc<Store>) {
    let mut has_failed = false;
    while let Err(error) = store.unlist_wal_files(Vec::new()).await {
        if !std::mem::replace(&mut has_failed, true) {
            tracing::warn!(%error, "cannot create the progress file of the write-ahead log; this will be retried");
        }
        sleep(PROGRESS_FILE_RETRY_DELAY).await;
    }
    store.wal.files.has_progress_file.cancel();
}

/// Syncs all waiting batches together. After an error, the next ones go to a new file.
pub(super) async fn run_writes(store: Arc<Store>) {
    let files = &store.wal.files;
    let (mut receiver, mut writes, mut current) = (files.receiver.lock().await, Vec::<Write>::new(), None::<OpenFile>);
    let close_file =
        |file: Option<OpenFile>| file.inspect(|file| files.change_content(file, |written| written.is_open = false));
    loop {
        let receive = receiver.recv_many(&mut writes, MAX_GROUP_SIZE);
        match &current {
            Some(file) => drop(timeout_at(file.end_time, receive).await),
            None => drop(receive.await),
        }
        close_file(current.take_if(|file| file.end_time <= Instant::now() || file.length >= MAX_FILE_SIZE));
        while let Some(epoch_id) = writes.first().map(|(batch, _)| batch.epoch_id) {
            let (batches, replies): (Vec<_>, Vec<_>) =
                writes.extract_if(.., |(batch, _)| batch.epoch_id == epoch_id).unzip();
            close_file(current.take_if(|file| file.epoch_id != epoch_id));
            let file = current.get_or_insert_with(|| OpenFile {
                name: format!("{NAME_PREFIX}{epoch_id:016x}-{:016x}", store.ledger.draw_random_number()),
                epoch_id,
                handle: None,
                length: 0,
                capacity: 0,
                end_time: Instant::now() + MAX_FILE_AGE,
            });
            let result = store.append_to_file(file, &batches).await;
            close_file(current.take_if(|_| result.is_err()));
            replies.into_iter().for_each(|(reply, _)| drop(reply.send(result.clone())));
        }
    }
}

impl Store {
    async fn append_to_file(&self, file: &mut OpenFile, batches: &[Arc<Batch>]) -> LedgerResult<()> {
        let (offset, entry) = (file.length, encode_entry(file.epoch_id, file.length, batches));
        file.length += entry.len();
        // An entry needs filler after it too, because the end of the file does not show where the entries end.
        let has_room = file.length + BLOCK_SIZE <= file.capacity;
        let (filler_offset, filler_size) = (file.capacity, file.length.clamp(MIN_FILLER_SIZE, MAX_FILLER_SIZE));
        if file.length + filler_size / 2 > file.capacity {
            file.capacity = file.length + filler_size;
        }
        self.wal.files.change_content(file, |written| {
            written.is_open = true;
            raise_sequence_numbers(&mut written.last_sequence_numbers, batches);
            let records = batches.iter().flat_map(|batch| &batch.records);
            records.for_each(|record| written.sites.insert_all(&record.header.sites));
        });
        let (name, handle, capacity) = (file.name.clone(), file.handle.take(), file.capacity);
        let (progress_file, incarnation) = (self.wal.files.progress_file.clone(), self.ledger.get_executor_id());
        let append = move |directory: &dyn Directory| {
            let is_new = handle.is_none();
            let handle = handle.map_or_else(|| directory.create_file(&name), Ok)?;
            handle.write_range(filler_offset as u64, &create_filler(capacity - filler_offset))?;
            // A new file counts only once it is listed.
            if !has_room && !is_new {
                handle.sync_content()?;
            }
            handle.write_range(offset as u64, &entry)?;
            handle.sync_content()?;
            if is_new {
                directory.sync_names()?;
                progress_file.change_file_names(directory, incarnation, |names| names.extend([name]))?;
            }
            Ok(handle)
        };
        file.handle = Some(self.local.run_write(append).await?);
        Ok(())
    }

    /// Replaces the progress file by one without `names`.
    async fn unlist_wal_files(&self, names: Vec<String>) -> io::Result<()> {
        let (progress_file, incarnation) = (self.wal.files.progress_file.clone(), self.ledger.get_executor_id());
        let unlist = move |directory: &dyn Directory| {
            progress_file
                .change_file_names(directory, incarnation, |listed| listed.retain(|name| !names.contains(name)))
        };
        self.local.run_write(unlist).await
    }

    /// Removes the files whose records are all committed. One that cannot be removed does not keep the others.
    pub(super) async fn remove_obsolete_wal_files(&self) -> LedgerResult<()> {
        let (mut names, mut surveyed_names, mut result) = (Vec::new(), Vec::new(), Ok(()));
        // No later epoch can have a former process once this one is registered.
        let incarnation = self.ledger.read_manifest().header.holders.get(self.ledger.get_rpc_address()).copied();
        {
            // No file of a later epoch can appear while this is locked.
            let contents = self.wal.files.contents.lock();
            let Some(epoch) = self.find_confirmed_epoch() else { return Ok(()) };
            for (name, (epoch_id, content)) in contents.iter() {
                let is_closed = *epoch_id != epoch.id || epoch.state == WalState::Closed;
                let is_checkpointed = |(writer, number): (&ExecutorId, &u64)| epoch.is_checkpointed(*writer, *number);
                let is_obsolete = match content {
                    Content::Written(written) if written.is_open => false,
                    Content::Written(written) => is_closed || written.last_sequence_numbers.iter().all(is_checkpointed),
                    Content::Former(_) => is_closed,
                };
                names.extend(is_obsolete.then(|| name.clone()));
                surveyed_names.extend((is_obsolete && !is_closed).then(|| name.clone()));
            }
            let mut former_ids = Vec::from_iter(self.wal.files.former_progress_files.lock().keys().copied());
            let is_holder = |id| epoch.state != WalState::Closed && epoch.holders.iter().any(|(_, other)| *other == id);
            former_ids.retain(|id| incarnation == Some(self.ledger.get_executor_id()) && !is_holder(*id));
            names.extend(former_ids.into_iter().map(progress::format_name));
        }
        // No survey looks for a file of a closed epoch, so a full disk does not keep that.
        if !names.is_empty()
            && let Err(error) = self.unlist_wal_files(names.clone()).await
        {
            names.retain(|name| !surveyed_names.contains(name));
            result = Err(LedgerError::Storage(format!("the progress file: {error}")));
        }
        for name in names {
            let job_name = name.clone();
            let remove =
                move |directory: &dyn Directory| directory.remove_file(&job_name).and_then(|()| directory.sync_names());
            if let Err(error) = self.local.run_write(remove).await {
                result = Err(LedgerError::Storage(format!("{name}: {error}")));
                continue;
            }
            self.wal.files.contents.lock().remove(&name);
            self.wal.files.former_progress_files.lock().retain(|id, _| progress::parse_name(&name) != Some(*id));
        }
        result
    }
}
