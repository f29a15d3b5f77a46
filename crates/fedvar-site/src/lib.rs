//! A byte-range server with a cap, injected latency and faults.
