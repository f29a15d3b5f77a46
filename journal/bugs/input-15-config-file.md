# `--config` sent its token as a variant, or was ignored

**Found by** the tester who followed the leads on the operator's tools.

**Cause.** The file's options were appended to the arguments, so after `--` they were variants, and reached the audit log. Also, the first
parse ignores errors because the file can hold a required option, but that was set after `Command::build`, so `dataset add` did not get it.

**Fix.** The options are inserted before `--`, and errors are ignored before the build. It costs nothing. A token that was sent this way
is in the audit log, and should be revoked.

**Tests.** `test_config_options_precede_the_separator` and `test_config_file_sets_a_required_option`.
