//! Keeps the allocator's freed memory from taking a worker past the size that `docs/sizing.md` gives it.
//!
//! mimalloc keeps freed memory for 4 s, which saves page faults. Under many annotations that is over 1 GiB
//! (journal/bugs/limits-110-worker-memory-under-annotations.md).

use std::time::Duration;

use mimalloc::sys::mi_option_purge_delay;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// Returns the resident size above which a worker with a cache of `cache_size` bytes returns freed memory at once.
/// It is 90% of the sizing rule, because the memory in use can still grow.
pub fn compute_purge_threshold(cache_size: u64) -> u64 {
    (cache_size + cache_size / 5 + (1 << 30)) / 10 * 9
}

fn read_resident_size() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let size_kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"))?;
    Some(size_kib.trim().parse::<u64>().ok()? << 10)
}

/// Starts a thread that returns freed memory without a delay while the process has over `threshold` resident bytes.
pub fn limit_freed_memory(threshold: u64) -> std::io::Result<()> {
    let usual_delay_ms = mimalloc::option_get(mi_option_purge_delay);
    let check_size = move || {
        loop {
            let is_exceeded = read_resident_size().is_some_and(|size| size > threshold);
            mimalloc::option_set(mi_option_purge_delay, if is_exceeded { 0 } else { usual_delay_ms });
            if is_exceeded {
                mimalloc::collect(true);
            }
            std::thread::sleep(CHECK_INTERVAL);
        }
    };
    std::thread::Builder::new().name("memory".into()).spawn(check_size).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn freed_memory_is_returned_above_the_threshold() {
        const BLOCK_SIZE: usize = 1 << 20;
        let blocks = vec![vec![1u8; BLOCK_SIZE]; 256];
        let peak_size = read_resident_size().unwrap();
        limit_freed_memory(peak_size / 2).unwrap();
        while mimalloc::option_get(mi_option_purge_delay) != 0 {
            std::thread::sleep(CHECK_INTERVAL);
        }
        drop(std::hint::black_box(blocks));
        assert!(read_resident_size().unwrap() < peak_size - 128 * BLOCK_SIZE as u64);
    }
}
