# One call of a lifted dataset counted for two loci

Found by an independent tester of 0.4. A chain maps both copies of a duplication to the one copy of the older assembly. One heterozygous SNV there made `combine: all` of both variants "present".

A block had to be unique only in the source.

| Option | Result |
| --- | --- |
| Compare the lifted entries of one list | Two single queries still count the person at both copies. |
| Require a unique destination | A chain is unique only in its source, so each alternate haplotype or paralog that maps there would stop the lifting of the primary locus. |
| Only the chain with the best score lifts to a base, and none at a tie | Chosen. The other copy's datasets are unconsulted, with the cause. |

A chain now has a second index, by destination, of the same size as the first.

Test: `test_only_the_best_chain_to_a_position_lifts`.
