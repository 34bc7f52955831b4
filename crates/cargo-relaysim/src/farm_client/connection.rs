//! The options and variables with which a command reaches a farm. Tokens are never arguments, which any user can read.

use crate::exit::{CommandError, CommandResult};
use anyhow::Context;
use relaysim_farm::{ClientSecurity, FarmClient, PLAIN_HTTP_VARIABLE, Token, Url};
use std::env;
use std::time::Duration;

/// Outlasts a failover of the ledger. Once the farm has answered, a command retries without limit.
pub const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(60);
pub const TOKEN_VARIABLE: &str = "RELAYSIM_TOKEN";
pub const CA_FILE_VARIABLE: &str = "RELAYSIM_CA_FILE";

#[derive(clap::Args)]
pub struct ConnectionArguments {
    /// The URLs of the farm's coordinators, separated by commas. The token is read from RELAYSIM_TOKEN
    #[arg(long = "farm", alias = "coordinator", value_name = "URL", value_delimiter = ',', required = true)]
    #[arg(env = "RELAYSIM_FARM")]
    pub urls: Vec<Url>,
}

/// Returns the token in the environment variable `name`. An empty variable counts as unset.
pub fn read_token(name: &str) -> CommandResult<Option<Token>> {
    let token = env::var_os(name).filter(|value| !value.is_empty()).map(|value| value.to_string_lossy().parse());
    token.transpose().with_context(|| format!("{name} is invalid")).map_err(CommandError::from_usage)
}

pub fn create_client(urls: &[Url]) -> CommandResult<FarmClient> {
    let token = read_token(TOKEN_VARIABLE)?.with_context(|| format!("set {TOKEN_VARIABLE} to a token of the farm"));
    let ca_certificates = env::var_os(CA_FILE_VARIABLE)
        .map(|path| std::fs::read(&path).with_context(|| format!("cannot read {CA_FILE_VARIABLE} {}", path.display())));
    let ca_certificates = ca_certificates.transpose().map_err(CommandError::from_usage)?;
    let allows_plain_http = env::var_os(PLAIN_HTTP_VARIABLE).is_some_and(|value| value == "1");
    let security = ClientSecurity { ca_certificates, allows_plain_http };
    Ok(FarmClient::new(urls.to_vec(), token.map_err(CommandError::from_usage)?, &security)?)
}
