# A symbolic query of under 50 bases missed its spelled form

**Found by** the tester of answers. `chr1:1000:N:<DEL> END=1040` was "absent" although that deletion was carried and spelled. So were `<DUP>` and `<INV>`.

**Cause.** A small query was compared with a structural record, but a symbolic query was not compared with a small record.

**Fix.** `VariantMatcher::relate` applies the same rule with the roles exchanged. Blocks, resident keys and hot blocks share that function.
The first version left out queries without an end, such as each `<INS>`. They count as 50 bases, and so are related to indels of about 25 or more.

**Cost.** A symbolic query computes the repeat span of each small indel in its interval; not timed.

**Tests.** The rule case `short-symbolic-queries`, and `test_symbolic_query_without_an_end_is_related_to_a_short_record`.
