//! The metrics that are read from the catalog and the grants at each scrape.

use std::collections::BTreeMap;
use std::fmt;

use fedvar_ledger::Ledger;
use fedvar_protocol::catalog::{Catalog, Role};
use fedvar_protocol::grants::PoolKey;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;

type Samples = BTreeMap<Vec<(&'static str, String)>, u64>;

pub struct CatalogCollector(pub Ledger);

impl fmt::Debug for CatalogCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CatalogCollector")
    }
}

impl Collector for CatalogCollector {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let (catalog, grants) = (self.0.get_local_catalog(), self.0.get_local_grants());
        let [mut pauses, mut used_bytes, mut byte_limits] = <[Samples; 3]>::default();
        for site in catalog.sites.values() {
            let labels = vec![("site", site.id.to_string())];
            if let Some(budget) = grants.pools.get(&PoolKey::for_site(site)).and_then(|pool| pool.daily_budget.as_ref())
            {
                used_bytes.insert(labels.clone(), budget.granted_byte_count);
                byte_limits.insert(labels.clone(), budget.max_byte_count);
            }
            pauses.insert(labels, site.paused.into());
        }
        for (name, help, samples) in [
            ("site_paused", "Whether the site is paused.", pauses),
            ("site_daily_used_bytes", "Bytes that workers have read or reserved today.", used_bytes),
            ("site_daily_limit_bytes", "The site's max_bytes_per_day.", byte_limits),
            ("token_expiry_timestamp_seconds", "When a user's last token expires.", list_token_expiries(&catalog)),
        ] {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (labels, value) in samples {
                family.encode_family(&labels)?.encode_gauge(&(value as i64))?;
            }
        }
        Ok(())
    }
}

/// Researchers are left out, because there are thousands and their expiry needs no operator.
fn list_token_expiries(catalog: &Catalog) -> Samples {
    let mut expiries = Samples::new();
    for token in catalog.tokens.values() {
        let role = match token.principal.role {
            Role::Researcher => continue,
            Role::Steward { .. } => "steward",
            Role::Admin => "admin",
            Role::Monitor => "monitor",
        };
        let expiry =
            expiries.entry(vec![("user", token.principal.user.to_string()), ("role", role.into())]).or_default();
        *expiry = token.expires_at_unix_s.max(*expiry);
    }
    expiries
}
