# A repeated file option kept only its last value

**Found** by an independent tester of 0.4. `--variants-file a --variants-file b` answered only `b`, and gave "absent".

**Cause.** `args_override_self` was set for the whole command line.

**Fix.** A repeated option is a usage error, and `--columns` adds up. The nodes, `cluster`, `synth`, `bench` and `history` keep the override, because launchers append options to their defaults; removing it there stopped every test cluster with a changed worker count.

A union of files was rejected: an entry's row number would no longer name one row.

**Test.** `test_repeated_file_option_is_refused` and `test_repeated_columns_add_up` in `tests/clients/test_lost_input.py`.
