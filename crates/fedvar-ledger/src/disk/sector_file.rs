//! A small value with a checksum, in a file that is overwritten in place and usually not synced.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::LazyLock;

use fedvar_protocol::{Digest, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Each copy is in another physical sector.
const COPY_STRIDE: u64 = 4_096;

/// Returns a value that changes whenever unsynced writes can have been lost.
///
/// That is Linux's boot ID. Where it cannot be read, every start of the process counts as a boot.
pub fn get_boot_id() -> &'static str {
    static BOOT_ID: LazyLock<String> = LazyLock::new(|| read_boot_id(Path::new("/proc/sys/kernel/random/boot_id")));
    &BOOT_ID
}

fn read_boot_id(path: &Path) -> String {
    let boot_id = fs::read_to_string(path).ok().filter(|text| !text.is_empty());
    boot_id.unwrap_or_else(|| rand::random::<u128>().to_string())
}

/// `SIZE` is at most a sector, so that a write is atomic.
///
/// The file has `COPY_COUNT` copies of the value. After a power loss, each is the last synced value or a later one.
pub struct SectorFile<const SIZE: usize, const COPY_COUNT: u64 = 1>(File);

impl<const SIZE: usize, const COPY_COUNT: u64> SectorFile<SIZE, COPY_COUNT> {
    pub fn open(path: &Path) -> io::Result<Self> {
        File::options().read(true).write(true).create(true).truncate(false).open(path).map(Self)
    }

    /// Returns `None` for a new file, or if every copy is damaged.
    pub fn read_value<T: DeserializeOwned>(&self) -> Option<T> {
        (0..COPY_COUNT).find_map(|index| self.read_copy(index))
    }

    fn read_copy<T: DeserializeOwned>(&self, index: u64) -> Option<T> {
        let mut content = [0; SIZE];
        self.0.read_exact_at(&mut content, index * COPY_STRIDE).ok()?;
        let (body, digest): (_, &Digest) = content.split_last_chunk()?;
        (blake3::hash(body) == *digest).then(|| codec::decode_prefix(body).ok())?
    }

    pub fn write_value(&self, value: &impl Serialize) -> io::Result<()> {
        let (mut content, body_size) =
            (codec::encode_after(Vec::with_capacity(SIZE), value), SIZE - size_of::<Digest>());
        assert!(content.len() <= body_size, "a value of {} bytes exceeds the file size {SIZE}", content.len());
        content.resize(body_size, 0);
        content.extend_from_slice(blake3::hash(&content).as_bytes());
        (0..COPY_COUNT).try_for_each(|index| self.0.write_all_at(&content, index * COPY_STRIDE))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}

#[test]
fn missing_or_masked_boot_id_is_never_repeated() {
    for path in ["/nonexistent", "/dev/null"].map(Path::new) {
        assert_ne!(read_boot_id(path), read_boot_id(path));
    }
}
