//! The write-ahead log, from which short queries and audit records are acknowledged before Raft has them.
//!
//! A coordinator syncs a batch of records on a write quorum of the epoch's holders, and commits them to segments at its
//! next checkpoint. Whoever needs all queries surveys the holders first. `journal/write-ahead-log.md` has the invariants.

mod append;
mod barrier;
mod checkpoint;
mod entry;
mod epochs;
mod files;
mod former_files;
mod holder;
mod pacing;
mod progress;
mod quorums;
mod record;
mod replies;
mod survey;
mod writer;

use std::io;
use std::sync::Arc;

use fedvar_rpc::Router;

use self::append::AppendBatch;
pub use self::barrier::CatalogCheck;
use self::barrier::{Barrier, ConfirmPosition};
use self::files::WalFiles;
use self::holder::{Holder, ListRecords};
use self::quorums::HolderOrder;
pub(crate) use self::record::{LoggedResult, Record, Selector};
use self::writer::WalWriter;
use crate::directory::Directory;
use crate::segment::remote::add_holder_method;
use crate::store::Store;

pub(crate) struct Wal {
    barrier: Barrier,
    writer: WalWriter,
    holder_order: HolderOrder,
    holder: Holder,
    pub files: WalFiles,
}

impl Wal {
    pub fn open(directory: &dyn Directory) -> io::Result<Self> {
        let (barrier, writer, holder_order, holder) = Default::default();
        Ok(Self { barrier, writer, holder_order, holder, files: WalFiles::open(directory)? })
    }
}

pub(crate) fn start_tasks(store: &Arc<Store>) {
    store.spawn(barrier::run_rounds(store.clone()));
    store.spawn(writer::run_appends(store.clone()));
    store.spawn(checkpoint::run_checkpoints(store.clone()));
    store.spawn(files::create_progress_file(store.clone()));
    store.spawn(files::run_writes(store.clone()));
    store.spawn(epochs::run_epoch_changes(store.clone()));
    store.spawn(epochs::run_trimming(store.clone()));
}

pub(crate) fn add_methods(router: Router, store: &Arc<Store>) -> Router {
    let router = add_holder_method::<ConfirmPosition>(router, store);
    add_holder_method::<ListRecords>(add_holder_method::<AppendBatch>(router, store), store)
}
