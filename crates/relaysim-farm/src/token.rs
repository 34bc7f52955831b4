//! The secret that authorizes requests to a farm.

use relaysim_campaign::CampaignError;
use std::fmt;
use std::str::FromStr;

/// A bearer token. Its `Debug` output omits the value.
#[derive(Clone)]
pub struct Token(String);

impl Token {
    /// Creates a token with 122 bits of the operating system's entropy.
    pub fn generate_random() -> Self {
        Self(uuid::Uuid::new_v4().simple().to_string())
    }

    /// Returns the value, which must not be logged.
    pub fn expose_secret(&self) -> &str {
        &self.0
    }

    /// Returns the token that authorizes only `GET path`. It does not reveal this one.
    pub(crate) fn restrict_to_path(&self, path: &str) -> Self {
        let key = blake3::derive_key("relaysim token for one path", self.0.as_bytes());
        Self(blake3::keyed_hash(&key, &Vec::from_iter(percent_encoding::percent_decode_str(path))).to_string())
    }

    /// Compares digests, which takes constant time.
    pub(crate) fn matches_secret(&self, secret: &str) -> bool {
        blake3::hash(self.0.as_bytes()) == blake3::hash(secret.as_bytes())
    }
}

impl FromStr for Token {
    type Err = CampaignError;

    fn from_str(text: &str) -> Result<Self, CampaignError> {
        let text = text.trim();
        if !(1..=1024).contains(&text.len()) || !text.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(CampaignError::InvalidInput("a token must have 1 to 1024 visible ASCII characters".into()));
        }
        Ok(Self(text.to_owned()))
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Token(..)")
    }
}
