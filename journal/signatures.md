# Signatures

An edited exclusion reason passed `verify --expect CHAIN_HASH`, and the report showed it as verified. Putting reasons into the chain would change
released hashes, and would let a corrected spelling change a model's identity. So `verify` and the report now say that reasons and events are not
covered, unless a trusted bundle hash or signature covers them.

The signature is raw Ed25519 over `SHA256SUMS`, because `openssl pkeyutl` checks exactly that. A signature file that `SHA256SUMS` cannot list would
have broken the rule that any changed, missing or extra byte fails verification. So the bundle also lists the signer's public key: with it the
signature must be there and intact, and without it a signature is an extra file. Unsigned bundles are unchanged, so the format stays version 1.
