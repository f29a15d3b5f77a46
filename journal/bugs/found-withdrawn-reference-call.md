# A withdrawn person's `0/0` gave a stray indel the frequency 1

**Found by** the tester of the fixes for evaluation, with a dataset summary and a withdrawal in the sample sheet.

**Cause.** The rule of [count-18](count-18-stray-call-of-a-split-file.md) looked for a denominator among all people of the summary.

**Fix.** It leaves out the withdrawn ones.

**Cost.** The classes of a row that covers nobody are counted a second time, for the withdrawn people. The time was not measured.

**Test.** `test_reference_call_of_a_withdrawn_person_puts_no_indel_on_target` in `test_denominators.py`.
