# Monitors read patients' file paths in the status

Found by an independent tester of 0.4. After a file changed, `GET /v1/status` gave a monitor `file "patients/MRN0012345.vcf.gz" changed after its registration`.

The route copied a reader's error. It now applies the redaction of queries, which moved to `fedvar-protocol`. The logs of a changed file and of a rejected
registration had the same paths, and are redacted too.

**Test.** `test_monitor_reads_no_path_in_the_status` in `tests/operations/test_restricted_tokens.py`.
