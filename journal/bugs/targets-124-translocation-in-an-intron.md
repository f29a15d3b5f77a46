# `lof` was "absent" beside a translocation that cuts the gene

Found by an independent tester. An inversion's junction at the same intronic base was related.

## Cause

`lof` read only the coding sequence and its splice sites. A junction within a contig has a span, which overlaps those. A translocation has only its own base. [The first decision](../unknown-effects.md#what-stays-absent) had
accepted that for the cost of reading introns, but balanced translocations in introns are a known cause of disease.

## Fix

| Option | Result |
| --- | --- |
| Plan the whole transcript | Simplest. Every dataset would read and classify all intronic rows, and a gene of over 500 kb would become a batch query. Not built. |
| Plan it if any selected dataset has structural calls | One such dataset would cost all sites, and a waiting query's loci could change between its rounds. Not built. |
| Use only the stored links to mates | No read, but files keep no link for a pair of records, and nothing links to a single breakend. Not built. |
| A task without a hit also searches the unread bases before it, for breakends alone, if its dataset can have any | Chosen. The plan's loci and tasks stay, and its cost counts those bytes. |

A carried breakend from the transcript's start to the end of its coding sequence is related if its mate is on another contig or unknown. So is a mate there that has no record of its own. A junction within one intron stays unrelated,
also if it is long and only one of its records exists. Each breakend becomes a possible interval, so `max_carrier_frequency` leaves out the common ones, which are mostly mobile elements and artifacts.

A second tester found three gaps in this fix, which are closed: GATK-SV's `<CTX>`, whose type is no breakend; a breakend on whose line nobody is called; and a gene with `feature` `cds` or `exon`, whose introns were left out as not being in the target.

**Cost,** for a miss in a gene of 20 exons over 190 kb, with 1,000 people in one joint file and nothing cached, at `843ab3d1` and `fd26332d`:

| Source | Without structural calls, both | With one inversion in the file: before | After |
| --- | --- | --- | --- |
| File | 40 reads, 1.22 MB | The same | 59 reads, 2.03 MB |
| Dataset's summary | 29 reads, 120 kB | The same | 46 reads, 222 kB |

A task cannot know that another exon has a hit, so most tasks of a present gene pay that too. How many real genes have a carried breakend in an intron was not measured; with a caller's unfiltered breakends, it can be many.

The same report showed `transcript_ablation` as "absent" with only a caller of insertions: any structural class supported it. Terms that only a deletion or a duplication has now need a witness of `cnv`.

Tests: `test_translocation_in_an_intron_is_related_to_a_loss_of_function`, `test_translocation_meets_the_other_conditions_of_a_loss_of_function` and `test_caller_of_insertions_is_no_witness_for_a_deleted_transcript`.
