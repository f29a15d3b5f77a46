# Files with thousands of contigs exhausted the nodes' memory

Found by the tester of answers. 800 gVCFs of 22 kB, each with a block on the 3,366 contigs of GRCh38, took 2.7 GiB at the coordinator.

**Cause.** A registration holds about 1 KiB for each pair of a file and a contig, and the catalog keeps 300 bytes. Admission counted 1 KiB a file.

**Fix.** The pairs are limited for a dataset, a site and the catalog, and the refusal names `summarize`. Files are inspected in a shuffled order, so
the first 64 show whether the whole list is far too large. Validations reserve their estimated pairs from one budget, and wait for each other.
A file's previous inspection is dropped when its result arrives. A dataset can keep its size, so that a withdrawal is never refused.

**Measured** at the limit of 297 such files, in the dev profile: a peak of 1,146 MiB at the coordinator, 1,739 MiB after a second registration and
a backup, and 1,017 MiB at a worker with a cache of 64 MiB.

**Options.** Packing the contigs of an entry would save at most a third: the surveys of a validation and the copies of the commit remain. It was not tried.
A validation that waits for memory ends its calls first, because an unread stream would hold the worker's memory.

**Cost.** A dataset without a summary has at most 297 such gVCFs, or 40,000 files of 25 contigs. A pair takes as much memory as before.
A large registration can wait for as long as another one scans.

**Tests.** `tests/datasets/test_file_contigs.py`, and the tests of `registration::file_contigs`.

## The memory before a refusal depended on the load

**Found by** the test of the refusal, which failed on a loaded machine with a peak of 581 MiB.

**Cause.** Up to 160 files were inspected at once, and the refusal waited for the slowest of the 64 sampled ones. Every other result was kept meanwhile.

**Fix.** Once the results so far are far above the limit, the batches without a sampled file wait for the sample.

**Test.** `test_gvcfs_with_all_contigs_of_grch38_are_refused_before_they_take_memory`, unchanged.

## Failed attempt to lift the limit

A gVCF kept the surveys of only its 128 largest contigs, a worker bounded the contigs that it inspects at once, and the limit was 3,000,000. With 800 such gVCFs,
the coordinator then peaked at 2,185 MiB, and a worker with a cache of 64 MiB at 1,671 MiB, where 1,088 is documented. With 290 files they took 897 and 991 MiB.
The attempt was undone: a worker's loaded definition alone takes about 450 bytes for each pair. Equal entries would have to be shared in the catalog's
encoding and at the workers, and real gVCFs differ in each contig's compressed size. That was not tried, so the limit is still open.

## The memory grew while no test measured it

The expected failure that asked for 512 KiB a file was deleted when the limit came. A new test showed that the memory has more than doubled since:

| Release | Peak at the coordinator with 100 such gVCFs |
| --- | --- |
| 0.3 | 506 MiB |
| 0.4 | 1,018 MiB |
| 0.5 | 1,225 MiB, and 3,009 MiB at the limit of 297 in the dev profile |

The likely cause is that each contig's survey has more fields, and is stored with their names. About 60% of the peak is there before the commit begins, so no single copy explains it. It was not reduced.
Lowering the limit would refuse datasets that 0.4 accepts. The sizing page had no figure, and now has this one.

**Test.** `test_memory_of_files_with_many_contigs` allows 5 KiB for each pair, where 40 files take 3.7 to 3.9. It guards the documented figure, and is far from the former 0.15 KiB.
