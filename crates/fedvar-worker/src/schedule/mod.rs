//! The threads, queues and memory budgets that order work.

pub(crate) mod decode_pool;
pub(crate) mod group_memory;
pub(crate) mod memory_budget;
pub(crate) mod scan_runtime;
pub(crate) mod thread_priority;
pub(crate) mod turn_queue;
