//! The reader against a model site in virtual time, and against real servers.

mod breaker;
mod distance;
mod faults;
mod harness;
mod hedging;
mod model;
mod permits;
mod scheduling;
mod slowness;
mod stalls;
mod withholding;
