//! The worker role, which fetches and decodes shards.
