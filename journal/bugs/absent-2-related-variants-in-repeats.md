# Related variants were missed in a repeat

**Found by** the tester of real inputs: an indel that freebayes wrote inside a haplotype, and an HGVS deletion with exactly the
coordinates of a symbolic call, were "absent".

**Cause.** Relations compared normalized spans. Left-alignment moves an indel to the start of its repeat, trimming leaves a complex allele
at the end, and a symbolic call stays where it is.

**Fix.** The matcher tries every position of a spelled indel in its repeat, in the query and in the record. A complex or symbolic query reads
left to the start of the repeat. The worker widens each lookup, because it has the reference for lifted datasets too; hot blocks use the
same `get_interval`. An indel of under 50 bases is now also related to a `<DEL>` or `<DUP>` with its span, and a symbolic allele of unknown
type to any structural query at its locus.

**Options.** Widening the locus in the planner would have changed the order by which loci are grouped into tasks.

**Cost.** An indel reads its repeat. The search to the left stops at 10,000 bases and a unit of 1,000. The oracle of `random_datasets` had
assumed that no small variant has a related one, and now asks the matcher.

**Test.** The rule case `related-variants-in-a-repeat`, of which 9 steps fail with the binary of 0.2.
