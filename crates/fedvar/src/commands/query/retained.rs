//! The queries that the service retains for the user.

use anyhow::Result;
use fedvar_client::Client;

use crate::table::format_table;

pub async fn format_recent_queries(client: &Client, limit: u32, is_json: bool) -> Result<String> {
    let list = client.list_queries(limit).await?;
    if is_json {
        return Ok(serde_json::to_string_pretty(&list)? + "\n");
    }
    let rows = list.queries.into_iter().map(|summary| {
        let [state, kind] =
            [format!("{:?}", summary.state), format!("{:?}", summary.query.kind)].map(|name| name.to_lowercase());
        let target = format!("{} ({})", summary.query.get_target_name(), summary.query.assembly);
        vec![summary.id, summary.submitted_at, state, kind, target, summary.row_count.to_string()]
    });
    Ok(format_table(&["ID", "SUBMITTED", "STATE", "KIND", "TARGET", "ROWS"], rows))
}
