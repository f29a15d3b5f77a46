# `--check` passed while `latest` named an older version

Found by the tester of the operator's tools.

`summarize` publishes a version and then rewrites `latest`. After a kill between the two, `--check` compared the files with the newest version and
passed, while registration followed `latest`. A new patient's variant was "absent".

`--check` now fails unless `latest` names the newest version. Running `summarize` again already repaired it. It costs nothing.

Test: `test_check_fails_while_latest_names_an_older_version`.
