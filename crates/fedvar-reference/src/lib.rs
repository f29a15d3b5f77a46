//! Reference sequences and gene annotations.
