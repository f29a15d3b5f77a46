//! Opens each assembly's reference before a query needs it, because verifying a human one takes seconds.

use super::QueryEngine;

impl QueryEngine {
    /// Never returns while the ledger runs.
    pub(super) async fn preload_references(&self) {
        let mut catalogs = self.0.ledger.watch_catalog();
        catalogs.mark_changed();
        let mut attempted_digests = Vec::new();
        while catalogs.changed().await.is_ok() {
            let assemblies = self.0.ledger.get_local_catalog().assemblies.clone();
            for pin in assemblies.values().filter_map(|assembly| assembly.reference.as_ref()) {
                if !attempted_digests.contains(&pin.digest) {
                    attempted_digests.push(pin.digest);
                    // A query tries again, and reports the error.
                    let _ = self.0.references.open_reference(pin).await;
                }
            }
        }
    }
}
