//! BGZF, TBI, CSI, VCF and BCF decoding, without I/O.
