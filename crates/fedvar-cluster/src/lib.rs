//! Launcher of a local cluster of processes.

mod cluster;
mod description;
mod faults;
pub mod federation;
mod layout;
mod nodes;
mod options;
mod ports;
mod process;
mod registration;
mod site_control;

pub use cluster::Cluster;
pub use description::{ClusterDescription, Node, Role};
pub use nix::sys::signal::Signal;
pub use options::ClusterOptions;
pub use ports::PortReservation;
pub use registration::{build_assembly_request, build_dataset_request, build_site_request, register_federation};
pub use site_control::SiteControl;
