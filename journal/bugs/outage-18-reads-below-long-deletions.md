# Long deletions made a query read gVCFs many times

**Found by** a tester who followed the leads of earlier testers.

**Symptom.** A query of 1 kb below 2,000 deletions read 2.9 GiB from 190 MB of gVCFs at another site, which ended incomplete.

**Cause.** The second pass read each file once for each start of a deletion.

**Fix.** Positions in one shard that are less than a point read apart share one read. The reported case reads 344 MiB and completes.

**What remains.** The class and the default timeout of a query do not include its second pass, which can read each gVCF about once
between the first deletion and the region.

**Cost.** A shared read that spans more than four windows bypasses the cache.

**Test.** `test_gvcf_reads_below_long_deletions`.
