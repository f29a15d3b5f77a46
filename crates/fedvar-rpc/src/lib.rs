//! Multiplexed calls between nodes.
