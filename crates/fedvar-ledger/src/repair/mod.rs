//! Repair of a damaged log or state. Damage to one never discards the other.

pub mod checkpoint;
pub mod local;
pub mod position;
pub mod reinstatement;
pub mod remote;
pub mod salvage;
