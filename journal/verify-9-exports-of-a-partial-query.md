# A test of the export limit depended on the machine's load

**Found by** a run of the Python tests at a load average near 270. `test_slow_exports_of_one_user_do_not_block_another` saw 50 accepted exports instead of 10.

| Cause | Reproduced by | Fix |
| --- | --- | --- |
| The query had the default timeout of 10 s and ended as partial. Its exports had no row, and ended at once. | Pausing the workers during the query: 50 exports. | The query has `timeout_s`, and must be complete. |
| The coordinator closes a connection that accepts no byte for 15 s, which frees its export's memory. | 0.5 s between requests: 20 exports. | The test reads each export slowly. It also checks that the limit still holds after the other user's export starts. |

`test_command_line_splits_a_record_list` timed out in the same run, which was not reproduced. It now sets `timeout_s`, and so do two other tests of large answers.

**Cost.** None in the product.
