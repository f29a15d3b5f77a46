//! Finds the junctions of the files that version 0.2 registered, with one scan of their contig.

use std::sync::Arc;
use std::time::Instant;

use fedvar_formats::{Records, coalesce_ranges};
use fedvar_genome::breakend_link::BreakendLink;
use fedvar_protocol::file::FileContig;
use fedvar_protocol::task::TaskError;
use futures::{StreamExt, TryStreamExt, stream};

use super::range_decoder::{DecodeSpec, RangeDecoder};
use super::records::create_spec;
use crate::cache::CacheKey;
use crate::dataset::FilePart;
use crate::source::versions::{DatasetAccess, ObjectKind};
use crate::task::context::TaskContext;

const MAX_CONCURRENT_SCAN_COUNT: usize = 32;
const SCAN_RANGE_SIZE: u64 = 1 << 20;
/// The most compressed bytes that a worker scans for one contig, beyond [`POINT_READ_SIZE`] of each file.
const MAX_SCAN_SIZE: u64 = 128 << 20;
const POINT_READ_SIZE: u64 = 64 << 10;

/// Returns the links within the contig's `unlisted_link_parts`, or `None` if those exceed [`MAX_SCAN_SIZE`]. Like the
/// links in the catalog, the result has no bases or people, and outlives the TTL.
pub(crate) async fn get_unlisted_links(context: &TaskContext) -> Result<Option<Arc<Vec<BreakendLink>>>, TaskError> {
    let (access, parts) = (&context.access, &context.get_contig().unlisted_link_parts);
    let key = CacheKey::UnlistedLinks { contig_number: context.contig_number };
    if let Some(links) = access.find_index(key) {
        return Ok(Some(links));
    }
    let sizes = parts.iter().map(|&part| access.dataset.get_file_contig(part).compressed_size);
    if sizes.map(|size| size.saturating_sub(POINT_READ_SIZE)).sum::<u64>() > MAX_SCAN_SIZE {
        return Ok(None);
    }
    context.record_site_read();
    let parts = parts.clone();
    let load_links = move |access: DatasetAccess| async move {
        let scans = stream::iter(parts).map(|part| scan_part(&access, part));
        let mut links: Vec<_> = scans.buffered(MAX_CONCURRENT_SCAN_COUNT).boxed().try_concat().await?;
        links.sort_unstable();
        links.dedup();
        links.shrink_to_fit();
        Ok(access.store_index(key, size_of_val(&*links), links))
    };
    access.join_load(key, load_links).await.map(Some)
}

async fn scan_part(access: &DatasetAccess, part: FilePart) -> Result<Vec<BreakendLink>, TaskError> {
    let (DatasetAccess { site, dataset }, id) = (access, ObjectKind::Data.identify(part.file_number));
    let (file, contig) = (dataset.get_file(part.file_number), dataset.get_file_contig(part));
    let index = access.get_index(part.file_number).await?;
    let spec = DecodeSpec { keeps_spans: false, measures_spans: true, ..create_spec(dataset, part, &[], u64::MAX) };
    let (spec, registration) = (Arc::new(spec), Some((access, id)));
    let decoder = RangeDecoder { access: site, object: &file.data, index: &index, spec: &spec, registration };
    let ranges = index.query_ranges(contig.index_number, &[contig.to_file_interval(contig.extent).extend_left(1)]);
    let mut links = Vec::new();
    for range in coalesce_ranges(ranges, POINT_READ_SIZE) {
        for range in index.split_range(range, SCAN_RANGE_SIZE) {
            let start_time = Instant::now();
            let outcome = decoder.decode_range(range).await;
            dataset.versions.record_outcome(id, start_time, &outcome);
            let records = outcome.map_err(|error| error.into_task_error(&file.data.path))?;
            links.extend(records.breakend_links.iter().filter_map(|link| resolve_link(link, contig, &records)));
        }
    }
    Ok(links)
}

/// Returns `link` with its mate on `contig`, if it has a junction. The ALT of a moved record has a position on Y.
fn resolve_link(link: &BreakendLink, contig: &FileContig, records: &Records) -> Option<BreakendLink> {
    link.junction_type?;
    let outlines = records.outlines.iter().filter(|outline| outline.span.start == link.position);
    let mate_position = match contig.moved_region {
        None => link.mate_position,
        Some(_) => outlines.map(|outline| outline.junction_end).max().filter(|&end| end > link.position)?,
    };
    Some(BreakendLink { mate_contig: contig.key.clone(), mate_position, ..link.clone() })
}
