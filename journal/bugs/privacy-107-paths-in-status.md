# Monitors read patients' file paths in the status

Found by an independent tester of 0.4. After a file changed, `GET /v1/status` gave a monitor `file "patients/MRN0012345.vcf.gz" changed after its registration`.

The route copied a reader's error. It now applies the redaction of queries, which moved to `fedvar-protocol`. The logs of a changed file and of a rejected
registration had the same paths, and are redacted too.

**Test.** `test_monitor_reads_no_path_in_the_status` in `tests/operations/test_restricted_tokens.py`.

## The search for markers

`tests/withdrawals/test_planted_markers.py` plants names, paths, alleles, positions and cells, uses the features, and searches every node's files, a backup, the debug logs and other roles' responses.
It has no upgrade. Its only find was the extent of a summary's contig, which is one patient's last position, and which the members' guide lists.

Three leads of the same tester were fixed with it. A repeated title of a transposed sheet, and the second cell of a manifest without titles, were quoted in a stored refusal although they can be names.
The waiting query of a stored token with the user `admin` kept its groups after the token's revocation, because it passed for the configured admin.
