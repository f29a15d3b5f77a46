//! Validated byte-range reads from sites, under permits.
