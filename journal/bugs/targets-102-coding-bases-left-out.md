# Coding bases were left out of `lof`

Found by an independent tester of 0.4. A carried stop codon was "absent" in three places: an exon of a second transcript that does not map, a gene with CDS lines and no exon lines,
and a contig on which the regions had only another transcript's exons.

## Cause

Each was a `continue` or a `filter` in the planner. A transcript that could not be placed was dropped unless it was the first, a gene without exons had no transcript, and a contig
without a base that supports "absent" was not searched.

## Fix

- A transcript that does not map is searched as if it had no gap, and gives only possible matches. Every coding base that no transcript with a known frame has is unmapped, so any variant there is possible.
- CDS lines without exon lines are their own exons, so such a gene has hits, and `c.` positions.
- A contig is kept if it has a searched base. The query is refused only if no contig has a required one.

The third fix first gave a partial answer: the merger expected a coverage from the first task of each contig, and this one has no base to measure. The tester's script accepted that
"inconclusive". The test's second half, which expects "absent" without a carrier, showed it.

## Cost

Incomplete coding transcripts are translated too. They do not count toward the limit of 10,000 transcripts. A miss is inconclusive beside any variant in an exon that only a transcript with gaps has.

## Tests

`test_coding_bases_of_an_unmappable_transcript_are_searched`, `test_making_a_transcript_unmappable_makes_no_miss_absent`, `test_gene_without_exon_lines_has_consequences` and
`test_contig_with_only_another_transcript_is_searched`.
