# Another person's breakend was taken for a mate's record

**Found by** the tester of structural variants. In a joint file, two people had one recurrent translocation, written from opposite sides and 30 bases apart. The carried mate was "absent" for the first person.

**Cause.** Links were paired within 100 bases, whoever carried them.

**Fix.** A file with several samples pairs only exactly reciprocal positions.

**Cost.** More links for such a file. Two records at exactly reciprocal positions are still assumed to have the same carriers, as the two records of one event do. Comparing calls would need each breakend's genotypes in the scan.

**Test.** `test_nearby_breakend_of_another_person_is_not_the_mate` in `test_structural_calls.py`.
