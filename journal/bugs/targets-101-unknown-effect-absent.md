# A protein target was "absent" beside a variant whose effect is unknown

Found by an independent tester of 0.4. Of the 176 protein names that SnpEff gave to deletions with an intronic end, 97 were "absent" beside their carrier. So were the
names of a whole-exon `<DEL>`, of a `<DUP>` in an exon, and of a change of two bases inside a longer MNV.

## Cause

`may_meet_condition` listed the cases in which a variant may match, and everything else was "no match". A variant without a protein edit fell through.
A second cause was behind it: the types that a condition implies were put into the variant filter, so for a missense target no deletion reached the consequences at all.

## Fix

- An `Effect` has the bases whose effect is unknown. If they overlap the target's codons, the variant is possible; a symbolic one only if the target can change the protein's length.
  An allele that contains the whole transcript has a known effect.
- The part of an MNV or a complex allele in the target's codons is tested alone, with its change of length before, in or after that part.
- The implied types now decide only what a file must cover.
- The same mistake was in the terms. A deletion across an edge can be `frameshift_variant`, a gain `inframe_insertion`, a `<CNV>` whatever a loss or a gain is,
  and an in-frame indel inside a codon has the term that bcftools and SnpEff give it.

The alternatives are in [unknown-effects](../unknown-effects.md).

## Tests

`unknown_effects.rs` of `fedvar-consequence`, with the properties `deletion_is_found_by_the_name_of_its_coding_bases` and `mnv_is_found_by_its_own_name_and_by_that_of_each_codon`, and
`test_variant_of_unknown_effect_is_related_to_a_protein_target`.

## Variants that the filter did not read

The filter classified two more kinds of variant rightly, but they were outside the bases that it reads ([fuzz-1](fuzz-1-bases-that-a-filter-does-not-read.md)).

A symbolic insertion just before an exon has its only base in the intron. That base is now read. Extending every interval instead changed the echoed `regions` of `p.Asp2`, which a rule case showed.

A tester then found that `feature: cds` or `exon` cut that base off again, so `frameshift_variant` was "absent" beside an `<INS:ME:ALU>`. A default `padding` of 1 fixed that, but not a stated `padding: 0`, or a
`region` that starts with the exon. Adding the base to the regions would have counted the acceptor's SNVs for `lof`, which that user has excluded. Making the next base a part of a symbolic insertion's span
would have changed every region query and each stored summary. So the filter now tells the *target intervals* from the bases that it reads: the base before a region is read, and only a symbolic insertion counts there,
as related. The default of 1 is gone (`test_symbolic_insertion_before_an_exon_is_related_to_its_feature`).

A frameshift can keep residues before the first that changes, and only 10 were searched.

| Option | Result |
| --- | --- |
| Read all earlier coding bases | Exact. Each query for a stop would read half a gene in place of 33 bases, and any imprecise call there would make it inconclusive. |
| Read from the exon's start | Misses a repeat that an intron interrupts, which is the reported case. |
| Find the longest run of residues before the target that any other frame of the transcript also gives, and add 18 | Chosen. One pass over the transcript at planning. |

It is exact for each deletion, each exact duplication, and each insertion of up to 50 bases. The fuzz target no longer exempts either kind.

## Long insertions

That left an insertion of over 50 bases that encodes the next 18 or more residues with other codons, and then shifts the frame or has a stop. No distance bounds it, and no dataset stores its longest allele.
So the first option is now used too, without its second fault: the earlier coding bases are *remote*. They are read, and a record there is judged by its own effect, but they are outside the target intervals.
Possible intervals and the search for composites apply only to the target intervals, which are those of the third option, and are what the echo shows. An imprecise call or a variable repeat in an early exon
thus changes no answer.

As first built, the search kept each whole tile that overlapped a target interval. A tester put a variable repeat earlier in the same exon, and a stop that had been absent at once was inconclusive after 11 s of CPU.
The tiles and the edges are now those of the target intervals (`test_variable_repeat_in_earlier_bases_of_the_exon_leaves_a_target_absent`).

The same mistake was in two more places: `stop_retained_variant`, and a position such as `p.His90`, which an in-frame insertion with a stop can change from any distance.

An insertion that encodes the whole rest of a mutated protein agrees with any target, such as `p.Ser313del`. Its own name is another, so such targets read no remote bases.

Tests: `frameshift_after_a_long_synonymous_insertion_is_found_by_its_name`, the property `synonymous_insertion_is_searched_by_each_target_that_can_select_it`, and
`test_long_insertion_that_repeats_the_next_residues_is_found_by_its_name`, on both strands and in the mitochondrion.

### Cost

Such a target has one task for each earlier coding exon and dataset, in place of one or two: at most as many as the gene's `lof`. Missense changes and in-frame indels are unchanged.

A gene of 20 exons, 5 kb apart, in a file of 500 people with an SNV every 40 bases, with `cache_ttl_s` 0:

| `count` of | Plain file, before | After | Summary, before | After |
| --- | --- | --- | --- | --- |
| A missense change | 2 reads, 519 kB | The same | 2 reads, 8 kB | The same |
| A stop in exon 10 | 2 reads, 519 kB | 8 reads, 1,692 kB | 2 reads, 8 kB | 7 reads, 28 kB |
| A stop in exon 20 | 2 reads, 540 kB | 18 reads, 3,536 kB | 2 reads, 8 kB | 12 reads, 49 kB |
| `lof` | 18 reads, 3,526 kB | The same | 13 reads, 57 kB | The same |

A dataset that stored its longest inserted allele could bound the remote bases, and most would need few. That changes the catalog's entries, and helps no dataset until it is read again, so it was not built.
