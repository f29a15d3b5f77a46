//! Bodies of the administration routes.

mod assembly;
mod audit;
mod dataset;
mod node;
mod site;
mod site_access;
mod token;

pub use assembly::*;
pub use audit::*;
pub use dataset::*;
pub use node::*;
pub use site::*;
pub use site_access::*;
pub use token::*;
