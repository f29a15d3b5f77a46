# Hail's LGT with LA was read as sites-only

**Found by** the tester of answers, as a lead. An ALT that nobody carried was "present", and no ALT had a count.

**Cause.** Only LAA mapped the indexes of LGT. Hail writes LA, which also lists REF.

**Fix.** LA is used where a record has no LAA.

**Cost.** The decoder recognizes one more key. An existing summary of such a file stays sites-only until it is written again.

**Test.** The rule case `local-genotypes-of-hail`.
