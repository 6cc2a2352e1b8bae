# `rotate-ca` checked the wrong purpose of a CA

- **Found by:** a model.
- **Showed as:** It accepted a CA that is limited to `clientAuth`, which locked out Python and Node.js, and refused one that is limited to `serverAuth`.
- **Cause:** It verified the chain as a client's. The TLS library also ignores every key usage, and most of a root.
- **Fix:** The chain is verified as a server's, and `chain_checks.rs` adds what OpenSSL checks. See [certificate checks](../certificate-checks.md).
- **Cost:** None.
- **Test:** `a_defect_that_openssl_refuses_is_refused_at_every_level`, `a_ca_that_is_limited_to_servers_is_accepted_at_every_level` and `name_constraints_apply_to_the_email_address_of_a_subject`.
