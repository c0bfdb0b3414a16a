# Credentials for nodes that are wiped every week

Status: current

## Problem

A wiped node must rejoin with one file and no operator, so it can keep no key on its disk and ask no
service for one.

## Options

None of the rejected options was built.

| Option | Verdict |
|---|---|
| TLS with a pre-shared key | `crypto/tls` has no external pre-shared keys |
| Anonymous TLS, then a MAC over the channel binding | A protocol of our own, and clients still need a CA |
| The secret file is a PEM CA key | Harder to produce with an ordinary secret store |
| A CA derived from the secret with HKDF | Chosen. Everything after the derivation is standard mutual TLS |

Ed25519 is the easy key to derive, but browsers do not accept it in certificates, so the key is P-256.
`ecdsa.GenerateKey` is not a stable function of its random source. We compute the scalar and sign by
RFC 6979, and a test pins the result, because a change would split a cluster during an upgrade.

The secret yields two authorities. With one, only the extended key usage would separate a
client-facing certificate from a peer's.

## An operator's CA

Checking only the chain would let any certificate of a company-wide CA fetch a snapshot. A host name
does not help, because the accepting side has no name to expect. A peer must therefore have the same
organizational unit as the node itself, and both key usages. `x509.Verify` treats a certificate without
the extension as valid for every usage, so the usages are checked explicitly.

The files are read at each handshake. That needs no watcher, and it follows swapped symbolic links.

## Basic authentication

Checking a password against a SCRAM verifier takes 4,096 PBKDF2 iterations, far more than a read. A
cached salted SHA-256 of the accepted password takes 203 ns and no allocation
(`BenchmarkCachedAuthentication`, one run, 2 shared cores). The entry is bound to the verifier, so a
changed password needs no invalidation.

Once the right password is cached, a wrong one needs no derivation either. Before that, derivations
are limited to 100 per second. Refusing the excess would answer 401 to valid clients after a restart,
so callers wait. Each user holds one position in that queue, and 2,000 connections of one user share
one derivation.

The limit bounds CPU, not guessing: any cache that accepts the right password quickly also tells a
guesser quickly. Guessing has [a limit of its own](default-caveats.md#password-guessing).

## Faults found in the command line

- A script saved with CR line ends was one `--` comment. It ran nothing and exited with status 0.
- In a CSV file with a space after each comma, the space became part of each text value.
- Ctrl-C on a `SELECT` reported a write with an unknown outcome, because the shell left the
  classification to the node.
