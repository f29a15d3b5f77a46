//! Synthetic federations, expected answers and load generation.
