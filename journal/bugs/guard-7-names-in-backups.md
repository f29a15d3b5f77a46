# Sample names could be guessed from a backup

Found by the tester of the known issues, who recovered five record numbers from 10,000 candidates in 3 s.

**Cause.** A dataset's record holds the keyed hashes of its people and their key. Entries of 0.1 hold an unkeyed hash of each file's names.

**Fix.** A backup omits the hashes of people and of headers. The digests of sample lists, and that of a sheet which no query reads, get a
random key that is discarded. The format is unchanged. Withdrawals are stored by person number, so they stay.

**After a restore.** Whatever the new cluster can test without a site, the holder of the backup can test too, so the guards use the files.
A file that matches one of a restored dataset is refused without a shared person, unless the registration adds no file; otherwise two datasets
with equal file names would block each other. Removals are counted, and removing over a tenth of the files needs `--replace`.

**Options.** A key from the admin token would need the same fallback after each rotation. Reading the names again fails for `person`
and `sample_prefix`, which are never stored.

**Cost.** A backup copies the catalog in memory. The first registration after a restore does not notice other people in as many files of
the same paths. Paths, their hashes and the hash of a queryable sheet stay in a backup, and so does everything in an earlier one.

**Tests.** `tests/operations/test_backups.py`.
