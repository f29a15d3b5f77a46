# A test counted the bytes of a repeated task

**Found by** a run of the whole suite at a load average of 100. `scan_requests_no_index_window_before_its_shards` measured 2.02 times the file's size, and passed when run alone.

**Probable cause**, from the ratio and the code. The test summed the requested bytes of three workers, and a coordinator repeats a late task at a second worker.
The first guess was the new left margin of count-33, which would have failed every run.

**Fix.** The test has one worker. Its bounds and its data are unchanged.

**Cost.** None in the product. The test no longer spreads its scan over several workers.
