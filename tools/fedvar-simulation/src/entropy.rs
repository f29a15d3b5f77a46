//! Seeds the randomness that libraries take from the system: Tokio's `select!`, Raft's election
//! timeouts, `rand::rng()` and the keys of hash maps.

use std::ffi::{c_uint, c_void};
use std::sync::OnceLock;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

static ENTROPY: OnceLock<Mutex<StdRng>> = OnceLock::new();

/// Must be called before any thread or hash map is created.
pub fn seed_system_entropy(seed: u64) {
    assert!(ENTROPY.set(Mutex::new(StdRng::seed_from_u64(seed))).is_ok(), "entropy was drawn before it was seeded");
}

/// Replaces the C library's function in this executable.
///
/// # Safety
/// `buffer` must be valid for writes of `length` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn getrandom(buffer: *mut c_void, length: usize, _flags: c_uint) -> isize {
    let mut entropy = ENTROPY.get_or_init(|| Mutex::new(StdRng::seed_from_u64(0))).lock();
    for offset in 0..length {
        // SAFETY: `offset` is below `length`.
        unsafe { buffer.cast::<u8>().add(offset).write(entropy.random()) };
    }
    length as isize
}
