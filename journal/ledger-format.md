# The encoding of the ledger

## Problem

Format 1 stored every value in postcard, which encodes fields by their order. Each new field of a site, a dataset or a command needed a
migration of the log, the state and the backups, and version 0.2 adds many. A follower of another release could also misread an entry
without an error.

## Options

This table was written after the change. The alternatives were not built or timed.

| Option | Verdict |
| --- | --- |
| Postcard, with a migration for each change | Rejected. Every change needs a frozen copy of the types, and a forgotten one is found only on a user's disk. |
| Postcard with fields marked by version, as in [task messages](rpc.md#evolving-the-protocol) | Rejected. A connection has one version, but a store holds values of every release, so each value would need its own. |
| Protocol Buffers | Rejected. Every type, openraft's included, would be written twice. |
| JSON | Rejected. It has no byte strings, and the grant table has structs as map keys. |
| MessagePack with field names | Chosen. The serde types stay, a new field needs only `#[serde(default)]`, and unknown fields are ignored. CBOR would do the same. |

## Cost

Names make small values much larger: a log ID with small numbers takes 34 bytes, and 3 in postcard. That is acceptable because finished queries
left the ledger in the same release, and a batch of them is one entry. The encoding's own share of a commit was not measured.

## Migration

Each value of format 1 is decoded with a frozen copy of its type and encoded with names, which the current type reads. Catalog changes
stay as they are, because their digests identify them. Their first byte tells the formats apart: a variant index in postcard, and a map marker in MessagePack.
