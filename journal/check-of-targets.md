# Is a gene or a protein query absent only if nothing carried could be it?

The bugs [targets-101](bugs/targets-101-unknown-effect-absent.md) to targets-112 were checked again after their fixes, at `f7fd795c` unless another commit is named.

## The reproductions

All 24 scripts of the testers of 0.4 hold, and so did their controls. Many accept a refusal or "inconclusive", so the answers behind each such verdict were read.

| Bug | Why its scripts pass |
| --- | --- |
| 101, 102 | `related_variants` beside each carrier of unknown effect. The gene without exon lines is present. |
| 103 | Inconclusive, because the files cannot show the deletion. |
| 104 | Present through `alt_id`, and otherwise `unknown_values`. No sheet is refused. |
| 105 | Three clients refuse hg19's chrM, and `annotate` leaves the value unknown. |
| 106 | Both sequence queries find the indel. The range query is 422, which is Beacon's "inconclusive". |
| 107, 108 | The contradicting row, the brackets and the wrong lengths are refused with their causes. `p.Ter66dup` is answered. |
| 109, 110 | No carrier for unchanged bases. The second gene and the incomplete transcript give `related_variants`. |
| 111 | Each target is present. |
| 112 | The lone typing error is refused, and hidden values give `unknown_values`. [One case has no fix](bugs/targets-112-hidden-and-mistyped-values.md#what-has-no-fix). |

## Each kind of fault

One record at a time was registered, on both strands, on chr1 and chrM, and as a file and as a summary. A deletion, a duplication or an insertion was both spelled and symbolic. All 1,152 verdicts were the expected ones.

| Record | Verdict |
| --- | --- |
| A deletion across a donor, an acceptor, the start or the stop; of an exon; of the gene | Not absent under its name and terms |
| A duplication in an exon, in frame or not, or of an exon; a long insertion | The same |
| An MNV | Not absent for a codon in it; absent for a residue or a donor that it leaves unchanged |
| A stop or an indel in the own exon of an unmappable transcript, or in a gene without exon lines | `lof` is not absent |
| A deletion, a duplication, an insertion or an inversion in an intron; a deletion in a UTR; a missense, in-frame or splice region variant | **`lof` is absent**, and so is a stop elsewhere |

One expectation was wrong at first: a deletion of unknown effect is related to a stop up to 10 codons later, by design.

## Properties and fuzzing

| Check | Seeds | Result |
| --- | --- | --- |
| A variant is found by its own name and terms, a deletion by the name of its coding bases, an MNV by that of each codon, and a long synonymous insertion by each target that selects it | 1,000 each | They hold. The 43rd seed found [targets-119](bugs/targets-119-frameshift-named-start-lost.md). |
| The same through a running service, with malformed annotations | 300 | It holds. |
| Making a transcript unmappable makes no miss absent | 20 on each strand | It holds. |
| Appended text changes a protein target or is refused | 1,000 | It holds. One seed gave `p.Ala213_Ala214delAlaAla`, which only repeats the range; the test's exemption is now exactly that. |
| A tester's naive names of random haplotypes | 8 genes | It found [targets-120](bugs/targets-120-residue-of-shifted-deletion.md) and [targets-121](bugs/targets-121-frameshift-beyond-a-deletion.md), which has what remains. |
| Fuzz target `protein_target`, 600 s on one core | | No panic in 4.6 million inputs at `1196da62`, after 11.0 million before the last fixes. |
| Fuzz target `query_plan`, 600 s on one core | | No panic in 1.5 million inputs at `1196da62`, after 4.9 million. |

## Leads

| Lead | Result |
| --- | --- |
| A deletion in segments that are all `./.`, with a size filter | A wrong "absent": [targets-122](bugs/targets-122-uncalled-segments.md). |
| Pseudoautosomal genes, protein targets, regions and variants on X and Y, with references of full length | 1,216 queries: both builds, Y masked or not, records on either chromosome, and files and summaries. Only a gene that is annotated on Y alone failed: [targets-123](bugs/targets-123-gene-only-on-y.md). |
| `sex_column` under an assembly ID that names no build | Fixed: [targets-113](bugs/targets-113-assembly-id-names-no-build.md#pseudoautosomal-targets), also on a directory that 0.4 wrote. |
| `inframe_insertion` beside an insertion inside a codon | Not absent. |
| Another mitochondrial start codon | `start_retained_variant`. |
| A protein target whose only covered person has lost both copies of the codon | Absent, while the variant is inconclusive. It stays: nobody has that protein, and a region's witness needs only a call at the base. |
| A breakend in an intron, `G34R` and `F5 G1691A` | Unchanged, for [the recorded reasons](unknown-effects.md#what-stays-absent). |
| The whole `mondo.obo` | Not run. |
| SnpEff's names | The tester's 176 were not kept, so SnpEff 5.1 named new deletions and delins across the edges of real coding exons, those of bcftools' test data. Of 2,605 names, 1,528 were absent beside their carrier in 0.4, and **none** is now: 404 are present, 1,951 inconclusive and 250 refused, against 233 in 0.4. |
| A duplication across a donor in a split codon | Fixed with targets-120. In four genes with 700 variants at exon edges each, `ed4577ef` had 12 such "absent", and `843ab3d1` has none. |
| The tester's models of proteins and transcripts, with new seeds | Three annotations with 15,641 queries: no "absent". Six genes with about 19,000 queries: 13, of which four were [calls-127](bugs/calls-127-two-lines-of-one-variant.md). The others are the model's: a residue that stays between a person's two variants, and an insertion in the stop codon that keeps it. |
| A `<DEL>` whose END is before its POS; a symbolic insertion just before an exon, with `feature` and no consequence filter | A tester saw each "absent" once. Not traced. |
