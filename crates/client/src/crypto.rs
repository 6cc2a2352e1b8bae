//! The TLS algorithms of clients and nodes.

use rustls::crypto::{CryptoProvider, ring};
use rustls::{CipherSuite, NamedGroup};

/// Prefers the fastest algorithms. The library prefers P-384, which dominates a handshake's CPU time.
pub fn create_crypto_provider() -> CryptoProvider {
    #[allow(deprecated, reason = "the other provider needs more than a C compiler to build")]
    let mut provider = ring::default_provider();
    provider.cipher_suites.sort_by_key(|it| it.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    provider.kx_groups.sort_by_key(|group| group.name() != NamedGroup::X25519);
    provider
}
