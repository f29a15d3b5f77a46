# A summary with a million unpaired breakends could not be registered

**Found by** the tester of structural variants. It was a regression of absent-33. The description of 450 genomes with 2,500 one-record translocations each exceeded the 64 MiB of a message. As 1,000 files, they took 890 MiB in each worker.

**Cause.** Every link was in the description, in the catalog and in each worker.

**Fix.** A dataset with over 500,000 links keeps only [ranges of their mates](absent-42-position-of-one-of-too-many-mates.md).

**Cost.** A dataset of files still holds all links while it is registered, and keeps those from the lower breakend of a junction. The state of a summary keeps all links. Removing the links altogether would have brought absent-33 back for datasets of every size.

**Test.** `test_dataset_with_too_many_mates_keeps_their_ranges` in `test_structural_calls.py`.
