# A frameshift just after an intact start codon was `start_lost`

Found by the property `deletion_is_found_by_the_name_of_its_coding_bases`, with the 43rd of 150 new seeds. In `...G ATG CTTAGATG GTT`, `c.4_11del` was `start_lost` with `p.Met1?`. It was missing from the count of `lof`,
and alone it made `lof` inconclusive.

## Cause

An indel in a repeat has its least severe placement, because the others disturb a site that is still intact. This deletion can also be written as `c.-1_7del`, and VEP ranks `start_lost` below
`frameshift_variant`. So here the least severe placement was the one that disturbs an intact site.

## Fix

A placement with `start_lost` is not chosen if another one in the coding sequence leaves the start codon. It stays a possible term.

Test: `frameshift_that_can_be_placed_across_the_start_codon_keeps_it`.
