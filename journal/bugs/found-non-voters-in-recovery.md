# Recovery commands mistook a non-voter or an empty coordinator for a voter

Found by the tester of the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `--force-new-cluster` on a non-voter lost every result and the audit log, which a surviving voter had. | The role was not checked. | It is refused. |
| `replace` of a non-voter added a voter past the check of `--peers`. | The command always added a voter. | It is refused. |
| `declare-lost` at an empty replacement gave 422, "not a member". | It used its own `--peers` as the membership. | It gives 503, so the command tries the next URL. |

**Limit.** A directory does not store its address, so a non-voter's is accepted at a new RPC address. That is the way to use it as the last survivor.

**Cost.** A non-voter that is the last survivor needs a new `--rpc-address`, and `declare-lost` at an empty coordinator gives 503 for a mistyped address too.

**Tests.** The last two of `tests/operations/test_administration.py`.
