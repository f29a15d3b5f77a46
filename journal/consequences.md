# Consequences are computed from the reference, as one more predicate on variants

A classification starts with "who carries a loss-of-function variant in this gene" and "has anybody seen p.Val600Glu". `--feature cds` missed every splice site, which
was 6 of 23 such variants in a trial on 1000 Genomes data. The sites' own annotations cannot answer it: they differ in tool, transcript and version, and many files have none.

## Library

| Crate | Lines | Why not |
| --- | --- | --- |
| vareffect 0.6 | 27,000 | The closest: VEP's terms and HGVS, with 6 dependencies. But it reads bases only from its own memory-mapped genome file, through a concrete type. Each node would need a second 3 GB copy beside the pinned reference. It gives one placement, and no bases at which a term can occur, which "absent" needs. |
| mehari 0.49 | 43,000 | Its own transcript database, with RocksDB, actix and wasmtime. |
| hgvs 4.0 | 25,000 | No terms. It depends on PostgreSQL and seqrepo. |
| ferro-hgvs 1.0 | 298,000 | A normalizer of HGVS, with over 50 dependencies, some optional. |

Their manifests and vareffect's reader were read; none was run. Transcript mapping and translation already existed here for `c.` input, so `fedvar-consequence` adds about 1,200 lines.

## Design

| Choice | Rejected | Reason |
| --- | --- | --- |
| A task carries the exons of the transcripts near its region, and the worker translates them on first use | Loading the annotation on each worker; sending the coding bases; listing rows first and excluding the others | The first costs seconds and hundreds of megabytes at a cold start. The second makes each exon's task about 20 times larger. The third needs two passes. None was built. |
| Regions are narrowed to the bases where a term can occur on any coding transcript, but only the main one's are witnesses | One set of bases | A panel that covers only an alternative exon would support "absent". |
| Rows store their five fields as further columns of the chunk | Computing them when a page is rendered | An admin can replace the annotation, and a terminal document never changes. |
| An indel has the terms of its least severe placement, and the others make a miss inconclusive | The left-aligned or the 3' placement | `G\|GT` without one G still has its donor, and a duplication across an acceptor still has the old one. A fixed side also makes the term depend on the strand. |
| Two changes in one codon use the search for composites | A rule for codons | It already groups a person's nearby variants. It does not cross an intron, so in a split codon any second change counts as carried. |
| A protein target is sugar for `gene`, `transcript` and `filter.protein_change` | A fourth form of target | Planning, exports, Beacon and the page already handle a filtered gene. |

One wrong guess: a protein target keeps every term, so it kept `intergenic_variant`, whose bases are the whole contig. Any covered base of the gene was then a witness.
The rule case showed it through `query.regions`. The test that each random variant is found by its own description showed that `p.Ter122=` can be a deletion.

## Agreement with bcftools

`cargo test -p fedvar-consequence bcftools -- --nocapture` compares 100,000 variants in 100 random genes on both strands with `bcftools csq --local-csq` 1.16. 42% are SNVs, and the
rest are indels of 1 to 9 bases. VEP's finer splice terms and `protein_altering_variant` are first mapped to those of bcftools.

| Most severe term | Variants | Explanation |
| --- | --- | --- |
| The same | 97,643 | All SNVs but one. |
| A milder placement | 1,259 | bcftools judges the left-aligned one. Its term is among the possible terms here. |
| A frameshift whose changed codon is a stop | 621 | VEP adds `stop_gained`. Both are `lof`. |
| An indel at the start codon | 190 | Here the edited bases decide whether ATG remains, and a deletion from the UTR into it is `start_lost`, not `coding_sequence`. |
| A deletion at the edge of a UTR exon | 123 | bcftools reports only the UTR, also if the splice site is deleted. |
| An indel at the stop codon | 100 | Here the edited bases decide whether a stop remains, and bases of the UTR shift no frame. |
| An insertion beside an exon | 39 | It changes neither base of the splice site, so it extends the exon. bcftools calls it a splice site variant. |
| An insertion beside a splice region | 24 | It is outside the region's 3 exonic bases. |
| An SNV of a start codon with an intron | 1 | bcftools calls it missense. |

Where both describe a protein, 41,497 are equal. In the other 2, a base of the UTR restores the stop, and bcftools reads another base. Each `hgvs_p` inside an exon also equals a
plain translation of the edited transcript, and each `hgvs_c` of another 20,000 variants parses to its variant again.

## Speed

`cargo run --release -p fedvar-consequence --example predict_speed` takes the same 100,000 variants, of which 58% are indels and 42% coding. On a busy machine, terms and both descriptions
took 52 to 67 ms, and the `lof` filter 32 to 38. Testing an intron's eight sites only near its ends gave a third alone in the runs at a higher load. With a table for codons, they take 45 to 47 ms and 22 to 24.
