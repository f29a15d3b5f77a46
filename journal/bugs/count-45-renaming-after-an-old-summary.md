# A withdrawn person returned under a new prefix in the first update after 0.2

**Found by** the tester of the operator's tools. The update refuses default sample names and asks for a `sample_prefix`. With one, the sheet's former name was accepted, and its person was counted.

**Cause.** `list_renamed_people` compared the previous version's files, of which a summary with another state version supplies none.

**Fix.** Version 3 has its paths and the people of each file, but not which belong together. A former file is matched with the files at former paths that gained a name: by shared people,
by an equal number of columns, or because both have several columns and none of its people is left. A file that lost all its people is also renamed if no path is gone.
For an unreleased state version, every vanished person is renamed if such a file gained a name.

**Regression.** The tester of this fix found a plain withdrawal refused beside an unchanged file without samples. Version 3 does not store such a file's `person`, which
therefore looked new. If the previous version has a file without people, files without samples are now left out of the comparison. Files with ungenotyped samples are still compared.

**Cost.** That one update can refuse the line of a withdrawn person whose file was removed, if another file is renamed in it. The message names the line.
Beside a file without samples, it misses a file that loses its sample columns and gets another `person` at once.
The update keeps the file states of version 3 in memory.

**Tests.** `tests/upgrade/test_previous_summary_withdrawals.py`.

**Open.** The tester of that change showed its cost: the withdrawn person's variant became present. `test_renamed_file_that_loses_its_samples` is an expected failure.
