//! The engine with a real ledger, against workers that answer from a model, on a paused clock.

mod admission;
mod answers;
mod audit;
mod balancing;
mod cluster;
mod early_rows;
mod failures;
mod hot_blocks;
mod lifecycle;
mod limits;
mod model;
mod properties;
mod refusals;
mod restrictions;
mod row_results;
mod saturation;
mod sheets;
mod site_health;
mod spilled_rows;
