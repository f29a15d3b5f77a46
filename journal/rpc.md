# Calls between nodes

## Problem

A query makes one call to each worker that reads one of its sites. At the target of 10,000 queries/s with 8 workers
that is 80,000 streaming calls a second, besides Raft. The messages are the same Rust types that the core logic uses
(tasks, counts, catalog entries).

## Options

| Option | For | Against |
| --- | --- | --- |
| tonic with prost | Streaming, deadlines and flow control exist. Schemas evolve. | Every type is written twice, once in protobuf and once in Rust, with conversions and their error paths. The alternative, postcard inside a `bytes` field, discards the schema and keeps the cost of HTTP/2 headers for each call. |
| One connection for each call, HTTP/1.1 | Simple. | A scan holds thousands of calls open. With mutual TLS each new connection is a handshake. |
| Length-delimited frames with postcard | No second schema. Runs on any `AsyncRead + AsyncWrite`, so turmoil can drive it. | About 600 lines of our own. No schema evolution by itself; see below. |

We chose the third, on the first argument. tonic was not built or timed, so no speed gain over it is claimed.

## Details that matter

- A stream that ends early must never look complete. The end of a stream is an explicit frame, and a closed connection,
  a handler's panic and a response that was too large to send are all errors. The last case needed care: a handler that
  ignores the result of `send` would otherwise end its stream normally with an item missing.
- Each stream has a window of 16 MiB. Without it, a slow reader either blocks the whole connection or buffers without
  bound. The reader returns credit after half a window, so one message is charged at most half a window; charging its
  full size would deadlock when 7 MiB are consumed but unreturned and the next message is 10 MiB.
- Three connections for each peer (control, interactive, bulk) keep a heartbeat from waiting behind rows.
- `TCP_USER_TIMEOUT` is 5 s. Otherwise a healed partition waits for the kernel's retransmission backoff.
- Node certificates carry one fixed name instead of addresses. HTTPS certificates from the same authority lack the
  client-authentication usage, so a site that holds one cannot call a node; a test checks this.

## Evolving the protocol

Postcard encodes fields by their order, so nodes of two releases could misread each other. Raft's messages moved to MessagePack with names.
Tasks and their results are on the critical path. The options for them were compared by argument.

| Option | Verdict |
| --- | --- |
| Field names | Rejected. They would be in every row. An older worker would also ignore a new filter, and give a wrong answer. |
| A new method name for each change | Rejected. A nested field needs a copy of every type above it, and the caller must guess which name the peer knows. |
| A negotiated version, and fields marked with the version that added them | Chosen. The bytes are unchanged. A field that is set cannot be encoded for an older peer, so the call fails. |

The version reaches a field's codec through a thread-local variable, because serde passes no context. A call on a new connection now waits for
the handshake before it is encoded. Nothing detects a changed message whose author forgot the mark.

The handshake also compares the worker's ID for tasks. The address check alone left up to 6 s in which another process could answer.

New Raft commands were first gated on each peer's last status. One stopped coordinator would then have disabled them, and nothing kept an older
release from joining later. The command version is now in the replicated state, and only rises.

No second release with a handshake exists yet. The rolling upgrade test therefore restarts real processes with an injected offset of their versions,
and a test over sockets covers messages that really differ.
