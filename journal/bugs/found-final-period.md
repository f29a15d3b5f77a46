# A variant with its sentence's period was "absent"

The tester of the clients pasted `chr1:100:G:A.` for a carried SNV.

**Cause.** `A.` is a single breakend in VCF.

**Fix.** It is read as one only if REF is one base and ALT starts with it. Otherwise the period is dropped. Either way the other meaning
is the query's other reading, which prevents "absent" if it exists. That also covers `G:GT.`, which is ambiguous.

**Cost.** A single breakend with a wrong anchor is at best inconclusive.

**Test.** `final_periods` in `tests/lists/cases.toml`, which gave "absent" without the fix.
