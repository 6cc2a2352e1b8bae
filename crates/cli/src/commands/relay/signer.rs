//! The symmetric signatures of the Standard Webhooks specification.

use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context as _, anyhow};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ring::hmac;

const SECRET_PREFIX: &str = "whsec_";
const SECRET_LENGTHS: RangeInclusive<usize> = 24..=64;

/// Has several keys while a secret is rotated.
pub struct Signer(Vec<hmac::Key>);

pub fn generate_secret() -> String {
    format!("{SECRET_PREFIX}{}", STANDARD.encode(rand::random::<[u8; 32]>()))
}

impl Signer {
    /// No error quotes the file's contents, or its path, which could be a misplaced secret.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read_to_string(path).context("cannot read --secret-file")?;
        Self::parse(&text).ok_or_else(|| {
            anyhow!(
                "each line of --secret-file must be {SECRET_PREFIX} followed by the base64 of {} \
                 to {} bytes",
                SECRET_LENGTHS.start(),
                SECRET_LENGTHS.end()
            )
        })
    }

    fn parse(text: &str) -> Option<Self> {
        let parse_key = |secret: &str| {
            let bytes = STANDARD.decode(secret.strip_prefix(SECRET_PREFIX)?).ok()?;
            SECRET_LENGTHS.contains(&bytes.len()).then(|| hmac::Key::new(hmac::HMAC_SHA256, &bytes))
        };
        let keys: Vec<_> = text.split_whitespace().map(parse_key).collect::<Option<_>>()?;
        (!keys.is_empty()).then_some(Self(keys))
    }

    /// Returns the value of the header `webhook-signature`.
    pub fn sign_message(&self, id: &str, unix_seconds: u64, body: &[u8]) -> String {
        let signatures = self.0.iter().map(|key| {
            let mut context = hmac::Context::with_key(key);
            context.update(format!("{id}.{unix_seconds}.").as_bytes());
            context.update(body);
            format!("v1,{}", STANDARD.encode(context.sign()))
        });
        Vec::from_iter(signatures).join(" ")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_well_formed_secrets_are_accepted() {
        let create_secret = |length| format!("{SECRET_PREFIX}{}", STANDARD.encode(vec![7; length]));
        let signer = Signer::parse(&format!("{}\r\n{}\n", create_secret(24), create_secret(64)));
        assert_eq!(signer.unwrap().sign_message("a", 1, b"{}").matches("v1,").count(), 2);
        assert!(Signer::parse(&generate_secret()).is_some());
        let without_prefix = STANDARD.encode([7; 32]);
        for text in ["\n", "whsec_!", &without_prefix, &create_secret(23), &create_secret(65)] {
            assert!(Signer::parse(text).is_none(), "{text:?}");
        }
    }
}
