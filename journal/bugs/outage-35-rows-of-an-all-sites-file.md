# The rows of an all-sites VCF took several times the memory

**Found by** the tester of structural variants, as a regression of count-27. With a missing call on each line of 3 Mb, the peak was 765 MiB in the coordinator and 1,900 MiB in a worker.

**Cause.** A worker built a list of rows for each base, counted five classes there, and sent each base's result.

**Fix.** It sorts one list of positions, counts one class if the files cover all small types alike, and joins equal neighbors. The same query takes 93 and 580 MiB, against 82 and 500 before count-27.

**Cost.** The second pass remains, and makes that query about 2.5 times as slow. Missing counts that differ at each base still take about 100 bytes for each.

**Test.** `baseline_joins_equal_lines_without_alternate_allele` in `fedvar-formats`.
