# Resuming a local cluster with `--tls` undid changes of the catalog

**Found by** a tester who followed up the other testers' leads.

**Symptom.** A cap of 5 was 300 again, and a deleted dataset was back.

**Cause.** The hash of the registered federation includes `uses_tls`, so the launcher registered everything again.

**Fix.** If only that differs, the launcher changes `url` and `ca_file` of the sites that are still at a local site's HTTP URL.
The hash is unchanged, so that a directory of 0.2 is not registered again. Another federation is still registered whole.

**Cost.** None.

**Test.** `resumption_with_tls_keeps_a_lower_cap_and_a_deletion`.
