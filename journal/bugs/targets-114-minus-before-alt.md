# `A:-ATC` was answered as an insertion

Found by an independent tester of 0.4. VarScan and mpileup write a deletion so. The parser skipped any run of separators, of which `-` is one, so it searched A>ATC, and answered "absent".

A minus that follows another separator and directly precedes ALT is now refused. `A->G` and `A - G` are still substitutions. Reading it as a deletion was rejected, because `A--G` can be a typing error.

Test: `invalid_variants_have_the_expected_code`.
