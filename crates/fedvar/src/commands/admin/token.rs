//! `fedvar admin token`.

use anyhow::Result;
use fedvar_api::admin::{RoleName, TokenList, TokenRequest};
use fedvar_client::Client;

use super::{OutputFormat, format_api_name, format_optional};
use crate::output::parse_api_name;
use crate::table::format_table;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Prints a new token. It cannot be shown again.
    Create {
        user: String,
        /// researcher, steward, admin or monitor.
        #[arg(long, default_value = "researcher", value_parser = parse_api_name::<RoleName>)]
        role: RoleName,
        /// The site of a steward.
        #[arg(long)]
        site: Option<String>,
        /// The user's groups, separated by commas.
        #[arg(long, value_delimiter = ',', value_name = "GROUP")]
        groups: Vec<String>,
        /// The token's lifetime [default: 90].
        #[arg(long, value_name = "DAYS")]
        expires_in_days: Option<f64>,
    },
    /// Lists the tokens, without their secrets.
    List,
    /// Revokes a token at every coordinator.
    Revoke {
        /// The ID that `list` shows.
        #[arg(required_unless_present = "user", conflicts_with = "user")]
        id: Option<String>,
        /// Revokes all tokens of this user. A later holder of the name cannot read the user's queries.
        #[arg(long)]
        user: Option<String>,
    },
}

fn format_tokens(list: TokenList) -> String {
    let rows = list.tokens.into_iter().map(|token| {
        let identity = token.identity;
        let (role, site) = (format_api_name(identity.role), format_optional(identity.site));
        vec![token.id, identity.user, role, site, identity.groups.join(","), token.expires_at]
    });
    format_table(&["ID", "USER", "ROLE", "SITE", "GROUPS", "EXPIRES"], rows)
}

pub async fn run(client: &Client, action: Action, format: OutputFormat) -> Result<()> {
    match action {
        Action::Create { user, role, site, groups, expires_in_days } => {
            let expires_in_s = expires_in_days.map(|day_count| (day_count * 86_400.0).ceil() as u64);
            let created = client.create_token(&TokenRequest { user, role, site, groups, expires_in_s }).await?;
            format.print_document(created, |created| created.token + "\n")
        }
        Action::List => format.print_document(client.get_collection("tokens").await?, format_tokens),
        Action::Revoke { user: Some(user), .. } => Ok(client.delete_resource("users", &user).await?),
        Action::Revoke { id, .. } => Ok(client.delete_resource("tokens", &id.unwrap_or_default()).await?),
    }
}
