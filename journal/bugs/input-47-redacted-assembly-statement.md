# Redaction exposed a second assembly statement

**Found by** the tester of the input fixes. `1-5101-A-G ALSO=Smith (GRCh38) c.7A>G ALSO=rs11 GRCh37` was "present", and `assembly_mismatch` after a takeover.

**Cause.** Only one assembly statement of an entry was read, and a notation with another one did not parse, so it was ignored. Redaction removed the first statement, and the takeover read the second.

**Fix.** The statement of each notation after `ALSO=` is read and checked, so the first plan refuses the entry too.

**Cost.** One more copy of each notation's text. A gene that is spelled like an assembly is taken for one after `ALSO=`, as it is in the first notation.

**Test.** `test_redacted_assembly_statement_changes_no_verdict`.
