//! Replicated catalog, query ledger and result chunks.
