//! Bearer tokens. The cluster stores only their digests.

use bursa_protocol::{Scope, TokenInfo};

use crate::{Client, ClientError};

const TOKEN_NAME_BYTES_MAX: usize = 64;

/// Returns the text of a new token with 256 random bits.
pub fn generate_token() -> String {
    let [high, low]: [u128; 2] = rand::random();
    format!("bursa_{high:032x}{low:032x}")
}

pub fn get_token_digest(token: &str) -> [u8; 32] {
    let digest = ring::digest::digest(&ring::digest::SHA256, token.as_bytes());
    digest.as_ref().try_into().expect("a SHA-256 digest has 32 bytes")
}

impl Client {
    /// Creates a token and returns its text, which cannot be read again. Fails if `name` is taken.
    pub async fn create_token(&self, name: &str, scope: Scope) -> Result<String, ClientError> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        if !(1..=TOKEN_NAME_BYTES_MAX).contains(&name.len()) || !name.bytes().all(is_allowed) {
            return Err(ClientError::from_invalid_argument(format!(
                "name is {name:?}, but must be 1 to {TOKEN_NAME_BYTES_MAX} ASCII letters, digits, \
                 '-', '_' or '.'"
            )));
        }
        let token = generate_token();
        let info = TokenInfo { name: name.into(), scope, digest: get_token_digest(&token) };
        self.update_map(|map| {
            match map.tokens.iter().find(|existing| existing.name == name) {
                None => map.tokens.push(info.clone()),
                Some(existing) if *existing == info => {}
                Some(_) => return Err(format!("a token named {name:?} already exists")),
            }
            Ok(())
        })
        .await?;
        Ok(token)
    }

    /// Revokes the token named `name`, and returns whether it existed.
    pub async fn revoke_token(&self, name: &str) -> Result<bool, ClientError> {
        let mut existed = false;
        self.update_map(|map| {
            existed |= map.tokens.iter().any(|token| token.name == name);
            map.tokens.retain(|token| token.name != name);
            Ok(())
        })
        .await?;
        Ok(existed)
    }
}
