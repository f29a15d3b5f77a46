# A protein change is compared by the protein that it gives

`GENE c.775G>A (p.Asp259Asn)` was "absent" despite hundreds of carriers: the protein change was dropped, and `c.775` was taken on the main
transcript while the report meant another isoform. Every notation of an entry must now agree, and the agreeing transcripts select the variant.

| Choice | Rejected | Reason |
| --- | --- | --- |
| Apply the stated change and the variant to the protein, and compare the results | Format the variant's `p.` and compare the text | Reports differ in the position within a repeat, in `ins` against `dup`, and in the distance to a frameshift's stop. Text would refuse right entries. |
| Another isoform is taken only if a notation confirms it | Taking any on which nothing contradicts | `p.?` would select an arbitrary transcript. |
| A nuclear transcript that does not translate is unmappable | Trusting the annotation's flags | A RefSeq transcript can have bases that the genome lacks without a `Gap`, which shifts every later position. |
| Second coordinates on another chromosome, or with a wrong REF, refuse the entry | Treating them as unresolved | The old clients refused such rows themselves. When the comparison moved to the server, every error of resolution meant "not compared", so `17-101-A-G ALSO=13:101:A:G` was answered. |
| A position that no transcript at the variant has is not compared | Refusing it | `c.20210G>A` is a legacy number that reports still give beside the rsID. |

Two fixtures had coding sequences that cannot translate (random bases, and 16 bases). They were corrected, and their expected values stayed.
