//! The files of the write-ahead log, named `wal-EPOCH-RANDOM`. Only a later process reads them.
//!
//! A file is a sequence of frames as in a segment, with the epoch's ID in place of the segment's, and a batch in each.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use fedvar_ledger::manifest::{BitSet, WalEpochId, WalState};
use fedvar_ledger::{ExecutorId, LedgerError, LedgerResult};
use fedvar_protocol::codec;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use super::record::{Batch, BatchId};
use crate::directory::{Directory, File};
use crate::segment::frame::{FrameKind, Span, encode_frame, measure_intact_frames, split_frames};
use crate::store::Store;

const NAME_PREFIX: &str = "wal-";
/// A file is removed as a whole, so it takes batches only until it has this age or size.
const MAX_FILE_AGE: Duration = Duration::from_secs(4);
const MAX_FILE_SIZE: u32 = 64 << 20;
const MAX_GROUP_SIZE: usize = 64;

type Write = (Arc<Batch>, oneshot::Sender<LedgerResult<()>>);
type Batches = BTreeMap<BatchId, Arc<Batch>>;

/// What the files of this process hold.
#[derive(Default)]
struct WrittenContent {
    is_open: bool,
    last_sequence_numbers: BTreeMap<ExecutorId, u64>,
    sites: BitSet,
}

enum Content {
    Written(WrittenContent),
    /// A former process wrote this many bytes, which are read when a survey first needs them.
    Former(u64, Arc<OnceCell<Batches>>),
}

pub(crate) struct WalFiles {
    contents: Mutex<BTreeMap<String, (WalEpochId, Content)>>,
    sender: mpsc::UnboundedSender<Write>,
    receiver: tokio::sync::Mutex<mpsc::UnboundedReceiver<Write>>,
}

fn parse_epoch_id(name: &str) -> Option<WalEpochId> {
    WalEpochId::from_str_radix(name.strip_prefix(NAME_PREFIX)?.split_once('-')?.0, 16).ok()
}

/// Skips torn and damaged frames. Their acknowledged records are at the other holders.
fn decode_batches(epoch_id: WalEpochId, bytes: bytes::Bytes) -> LedgerResult<Batches> {
    let (mut batches, mut offset) = (Batches::new(), 0);
    while offset < bytes.len() {
        let size = measure_intact_frames(epoch_id, offset as u32, &bytes[offset..]);
        for frame in split_frames(epoch_id, offset as u32, vec![Span::Frames(bytes.slice(offset..offset + size))]) {
            if !frame.has_kind(FrameKind::WalBatch) {
                return Err(LedgerError::Storage("a later release wrote a file of the write-ahead log".into()));
            }
            let batch: Batch = frame.decode_payload()?;
            batches.insert(batch.id, batch.into());
        }
        offset += size.max(1);
    }
    Ok(batches)
}

impl WalFiles {
    pub(super) fn open(directory: &dyn Directory) -> io::Result<Self> {
        let describe_file = |(name, size): (String, u64)| {
            let epoch_id = parse_epoch_id(&name)?;
            Some((name, (epoch_id, Content::Former(size, Arc::default()))))
        };
        let contents = Mutex::new(directory.list_files()?.into_iter().filter_map(describe_file).collect());
        let (sender, receiver) = mpsc::unbounded_channel();
        Ok(Self { contents, sender, receiver: receiver.into() })
    }

    /// Returns when `batch` is durable.
    pub(super) async fn sync_batch(&self, batch: Arc<Batch>) -> LedgerResult<()> {
        let (reply, receiver) = oneshot::channel();
        let _ = self.sender.send((batch, reply));
        receiver.await.map_err(|_| LedgerError::Unavailable("the result store has stopped".into()))?
    }

    /// Returns whether a file may have a record of one of `sites`.
    pub fn may_have_sites(&self, sites: &BitSet) -> bool {
        self.contents.lock().values().any(|(_, content)| match content {
            Content::Written(written) => written.sites.intersects(sites),
            Content::Former(..) => sites.iter().next().is_some(),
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
    length: u32,
    end_time: Instant,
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
                end_time: Instant::now() + MAX_FILE_AGE,
            });
            let result = store.append_to_file(file, &batches).await;
            close_file(current.take_if(|_| result.is_err()));
            replies.into_iter().for_each(|reply| drop(reply.send(result.clone())));
        }
    }
}

impl Store {
    async fn append_to_file(&self, file: &mut OpenFile, batches: &[Arc<Batch>]) -> LedgerResult<()> {
        let (offset, mut frames) = (file.length, Vec::new());
        for batch in batches {
            file.length +=
                encode_frame(file.epoch_id, file.length, FrameKind::WalBatch, &codec::encode(batch), &mut frames).size;
        }
        self.wal.files.change_content(file, |written| {
            written.is_open = true;
            for batch in batches {
                let last_number = written.last_sequence_numbers.entry(batch.id.writer).or_default();
                *last_number = batch.id.sequence_number.max(*last_number);
                batch.records.iter().for_each(|record| written.sites.insert_all(&record.header.sites));
            }
        });
        let (name, handle) = (file.name.clone(), file.handle.take());
        let append = move |directory: &dyn Directory| {
            let is_new = handle.is_none();
            let handle = handle.map_or_else(|| directory.create_file(&name), Ok)?;
            handle.write_range(offset.into(), &frames)?;
            handle.sync_content()?;
            if is_new {
                directory.sync_names()?;
            }
            Ok(handle)
        };
        file.handle = Some(self.local.run_write(append).await?);
        Ok(())
    }

    /// Returns what former processes have left of epoch `epoch_id`. It can lack any batch, because the disk may be old.
    pub(super) async fn read_former_batches(&self, epoch_id: WalEpochId) -> LedgerResult<Batches> {
        let find_former = |(name, (file_epoch_id, content)): (&String, &(WalEpochId, Content))| match content {
            Content::Former(size, batches) if *file_epoch_id == epoch_id => {
                Some((name.clone(), *size, batches.clone()))
            }
            _ => None,
        };
        let files = Vec::from_iter(self.wal.files.contents.lock().iter().filter_map(find_former));
        let mut batches = Batches::new();
        for (name, size, cell) in files {
            let read_batches = async || {
                let read = move |directory: &dyn Directory| directory.open_file(&name)?.read_range(0, size as usize);
                let bytes = self.local.run_write(read).await?;
                self.local.run_computation(move || decode_batches(epoch_id, bytes)).await?
            };
            batches.extend(cell.get_or_try_init(read_batches).await?.clone());
        }
        Ok(batches)
    }

    /// Removes the files whose records are all committed.
    pub(super) async fn remove_obsolete_wal_files(&self) -> LedgerResult<()> {
        let mut names = Vec::new();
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
                    Content::Former(..) => is_closed,
                };
                names.extend(is_obsolete.then(|| name.clone()));
            }
        }
        for name in names {
            let job_name = name.clone();
            self.local
                .run_write(move |directory| directory.remove_file(&job_name).and_then(|()| directory.sync_names()))
                .await?;
            self.wal.files.contents.lock().remove(&name);
        }
        Ok(())
    }
}
