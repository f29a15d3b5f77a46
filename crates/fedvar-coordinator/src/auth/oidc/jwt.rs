//! The header and the signature of a JSON Web Token.

use anyhow::{Context, ensure};
use aws_lc_rs::signature::{ECDSA_P521_SHA512_FIXED, UnparsedPublicKey};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use jsonwebtoken::DecodingKey;
use serde::Deserialize;
use serde_json::Value;

#[derive(Deserialize)]
pub struct Header {
    alg: String,
    pub kid: Option<String>,
    /// Extensions that the recipient must understand (RFC 7515, section 4.1.11).
    crit: Option<Value>,
}

pub struct UnverifiedJwt<'a> {
    pub header: Header,
    signed_text: &'a str,
    payload: &'a str,
    signature: &'a str,
}

impl<'a> UnverifiedJwt<'a> {
    pub fn parse(text: &'a str) -> Option<Self> {
        let (signed_text, signature) = text.rsplit_once('.')?;
        let (header, payload) = signed_text.split_once('.')?;
        let header = serde_json::from_slice(&URL_SAFE_NO_PAD.decode(header).ok()?).ok()?;
        Some(Self { header, signed_text, payload, signature })
    }

    /// Returns the claims if the holder of the public `key` has signed them.
    pub fn verify_signature(&self, key: &DecodingKey) -> anyhow::Result<Value> {
        ensure!(self.header.crit.is_none(), "its header has a critical extension");
        let (name, message) = (&self.header.alg, self.signed_text.as_bytes());
        // `jsonwebtoken` has every other algorithm.
        let is_valid = if name == "ES512" {
            let key = UnparsedPublicKey::new(&ECDSA_P521_SHA512_FIXED, key.try_get_as_bytes()?);
            key.verify(message, &URL_SAFE_NO_PAD.decode(self.signature)?).is_ok()
        } else {
            let algorithm = name.parse().ok().filter(|algorithm| key.family().algorithms().contains(algorithm));
            jsonwebtoken::crypto::verify(
                self.signature,
                message,
                key,
                algorithm.context("its alg does not fit its key")?,
            )?
        };
        ensure!(is_valid, "its signature does not match");
        self.decode_claims()
    }

    pub fn decode_claims(&self) -> anyhow::Result<Value> {
        Ok(serde_json::from_slice(&URL_SAFE_NO_PAD.decode(self.payload)?)?)
    }
}
