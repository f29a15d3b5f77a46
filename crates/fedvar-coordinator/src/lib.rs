//! The coordinator role, which serves the HTTP API.
