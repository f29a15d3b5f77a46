# chrM was read on the rCRS although the request said hg19

Found by an independent tester of 0.4. UCSC hg19 has the rCRS position 3243 at 3244. With `assembly: hg19`, also from Beacon and `/vlm/match`, `chrM:3244:A:G` was "absent" beside ten carriers,
wherever REF fits by chance. The same position with `(hg19)` after it was refused.

The alias was resolved to GRCh37 and then forgotten. The planner now keeps the request's own name, and treats it like a statement in the target, which takes precedence. `M` counts as `chrM`.
The reverse was wrong too: `MT:3243` with a stated GRCh37 or its alias was read on a reference with hg19's chrM, and is now refused.

Test: `test_alias_of_the_assembly_states_its_mitochondrial_sequence`.
