# A symbolic query of under 50 bases missed its spelled form

**Found by** the tester of answers. `chr1:1000:N:<DEL> END=1040` was "absent" although that deletion was carried and spelled. So were `<DUP>` and `<INV>`.

**Cause.** A small query was compared with a structural record, but a symbolic query was not compared with a small record.

**Fix.** `VariantMatcher::relate` applies the same rule with the roles exchanged. Blocks, resident keys and hot blocks share that function.

**Cost.** A symbolic query computes the repeat span of each small indel in its interval; not timed. A symbolic query without an end, including each `<INS>`, has no length, and is still related to no small variant.

**Tests.** The rule case `short-symbolic-queries`. The `<INS>` query in `tests/known_bugs/test_other_representations.py` is expected to fail.
