//! Writes a new copy of a sealed segment, which replaces this node's copy atomically.

use fedvar_ledger::LedgerResult;
use fedvar_ledger::manifest::{Location, SegmentId};
use fedvar_protocol::codec;

use super::copy::{ErasedRange, LocalCopy, Rewrite};
use super::frame::{Frame, FrameKind, encode_frame};
use super::local::PARTIAL_PREFIX;
use super::reader::FrameCursor;
use crate::store::Store;

/// What a rewrite does with a readable frame.
pub enum FrameAction {
    Keep,
    Erase,
    /// Leaves the frame out, but lets readers and repairs ask the other holders for it.
    MarkLost,
}

#[derive(Default)]
struct Layout {
    /// The offset in the segment after the last kept frame.
    end_offset: u32,
    data_size: u32,
    erased_ranges: Vec<ErasedRange>,
}

impl Layout {
    fn add_frame(&mut self, offset: u32, size: u32) {
        if offset > self.end_offset {
            self.erased_ranges.push(ErasedRange {
                offsets: self.end_offset..offset,
                next_position: self.data_size,
                is_lost: false,
            });
        }
        self.end_offset = offset + size;
        self.data_size += size;
    }

    fn add_lost_range(&mut self, offsets: std::ops::Range<u32>) {
        self.add_frame(offsets.start, 0);
        self.end_offset = offsets.end;
        self.erased_ranges.push(ErasedRange { offsets, next_position: self.data_size, is_lost: true });
    }
}

impl Store {
    /// Applies `choose_action` to each frame, which comes from this node's copy if it is intact
    /// there, and otherwise from any holder that has it.
    pub async fn rewrite_copy(
        &self,
        id: SegmentId,
        length: u32,
        revision: u32,
        choose_action: impl Fn(&Frame) -> LedgerResult<FrameAction>,
    ) -> LedgerResult<()> {
        // The new file can get the name of an obsolete one.
        self.local.remove_obsolete_files(id).await?;
        let name = format!("{PARTIAL_PREFIX}{:016x}", self.ledger.draw_random_number());
        let mut created_names = vec![name.clone()];
        let write = async {
            let (mut cursor, mut layout) = (FrameCursor::new(self, id, length), Layout::default());
            while let Some(frames) = cursor.read_page().await? {
                for offsets in cursor.lost_ranges.drain(..) {
                    tracing::error!(
                        segment = format!("{id:016x}"),
                        ?offsets,
                        "a part of a segment is lost at every holder"
                    );
                    layout.add_lost_range(offsets);
                }
                let (position, mut bytes) = (layout.data_size, Vec::new());
                for frame in frames {
                    let Location { offset, size, .. } = frame.location;
                    match choose_action(&frame)? {
                        FrameAction::Keep => {
                            layout.add_frame(offset, size);
                            bytes.extend_from_slice(&frame.bytes);
                        }
                        FrameAction::Erase => {}
                        FrameAction::MarkLost => layout.add_lost_range(offset..offset + size),
                    }
                }
                self.write_part(&name, position, bytes).await?;
            }
            layout.add_frame(length, 0);
            let (data_size, mut trailer) = (layout.data_size, Vec::new());
            encode_frame(id, data_size, FrameKind::ErasedRanges, &codec::encode(&layout.erased_ranges), &mut trailer);
            let file_size = u64::from(data_size) + trailer.len() as u64;
            self.write_part(&name, data_size, trailer).await?;
            let copy =
                LocalCopy::new(id, Some(Rewrite { revision, data_size }), file_size, self.ledger.estimate_time_ms());
            copy.erased_ranges.get_or_init(|| layout.erased_ranges);
            created_names.push(copy.get_name());
            let (name, new_name) = (name.clone(), copy.get_name());
            self.local
                .run_write(move |directory| {
                    directory.rename_file(&name, &new_name).and_then(|()| directory.sync_names())
                })
                .await?;
            Ok(self.local.replace_copy(id, Some(copy)).await?)
        };
        let result = write.await;
        if result.is_err() {
            self.local.discard_files(id, created_names).await?;
        }
        result
    }

    /// Syncs each part, so that no large sync delays those of Raft, and reads it back.
    async fn write_part(&self, name: &str, position: u32, bytes: Vec<u8>) -> std::io::Result<()> {
        let name = name.to_owned();
        self.metrics.rewritten_byte_count.inc_by(bytes.len() as u64);
        self.local
            .run_write(move |directory| {
                let file = directory.create_file(&name)?;
                file.write_range(position.into(), &bytes)?;
                file.sync_content()?;
                match file.read_range(position.into(), bytes.len())? == bytes {
                    true => Ok(()),
                    false => {
                        Err(std::io::Error::other(format!("file {name} differs from the bytes that were written")))
                    }
                }
            })
            .await
    }
}
