# Memory while a query waits for a site

**Problem.** A slow site made other users wait for memory: for a coordinator's row buffers (outage-19), and for a worker's group masks (outage-2).

## Rows

A merged row holds the counts of every site. A streaming merge therefore stopped at the slowest site, held its buffer meanwhile, and had to run again without that site to give it up.

| Option | Outcome |
| --- | --- |
| Leases on row buffers, and a second run | The former design. A query lost its buffer, and with it sites, because of another user's query. |
| Drop the buffered rows while a site blocks, and ask for them again | Not built. It reads healthy sites twice, and their data can change in between. |
| Store each site's rows as a waiting query's parts | Not built. Parts are replicated, and an ordinary query does not need its rows after a takeover. |
| **Spill to a local file without a name, and merge once** | Built. A crash leaves nothing to clean up, and giving a site up only omits its batches. |

No query waits for a row buffer: without one it spills earlier. The fallback run and the leases are deleted. The cost is one more write and read of a large result, and a merge that no longer overlaps the reads.
A waiting query's rows are still limited to 32 MiB, because its parts are in the ledger.

## Group masks

| Option | Outcome |
| --- | --- |
| Read first, and take the masks afterwards | Not built. A task decodes as it reads, so it would have to buffer its whole range instead. |
| Sparse sets instead of masks | Not built. It changes the counting kernels, and dense groups cost the same. |
| **Three pools, by how long a site's tasks hold them** | Built. A task that holds the first for 2 s while another site waits starts again in the second, and after 30 s in the third. |

So a fast site never waits for more than one such interval, whatever the number of slow ones; the former overdraft served only one further site. This deviates from the design: a task
still holds its masks during its reads, and can still be restarted. A silent site holds nothing.

The first version could give a preempted task's memory to the same site's next task, which blocked the pool for another 2 s. Its test failed in 7 of 16 runs, by the order of a hash map, and now in none of 16.

## Tests

`tests/engine/spilled_rows.rs`, `site_gets_memory_beside_any_number_of_slow_sites` and `site_gets_memory_beside_any_number_of_hung_sites`.
