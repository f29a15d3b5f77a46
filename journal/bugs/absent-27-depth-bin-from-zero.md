# A mosdepth bin without reads was a target

**Found by** a tester of targets, as a lead. With the output of `mosdepth --quantize 0:4:...` as targets, a locus in a line `0:4` was "absent".

**Cause.** Only the bin `0:1` was known as uncallable, although every bin from 0 includes the bases without reads.

**Fix.** Each name of the form `0:N` excludes its line.

**Cost.** Registered targets change with the next registration. A summary takes a file's own targets at its next update.

**Test.** `depth_bin_that_starts_at_zero_is_excluded`.
