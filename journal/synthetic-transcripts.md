# The synthetic genes' misses for `lof` are rightly inconclusive

**Problem.** Each synthetic gene has a second transcript with whole exons of random sequence, tagged `cds_start_NF`. 0.4 dropped it, because it does not translate. Once such transcripts were searched, every miss for `lof`
was inconclusive, and the generator got `pseudo=true` to hide that. The data had changed to suit the service, and the service might be refusing ordinary questions.

**Measurement.** `fedvar synth --profile hospitals --sites 3 --people-scale 0.05 --scale 0.2`, and one `lof` count for each of the first 60 genes. 44 are present in every run.

| Service | Annotation | Absent | Inconclusive |
| --- | --- | --- | --- |
| 0.4 | of 0.4 | 14 | 2 |
| 0.5 | with `pseudo=true` | 14 | 2 |
| 0.5 | of 0.4 | 0 | 16 |
| 0.5 with three frames, see below | of 0.4 | 0 | 16 |

A script then classified the carried variants in the second transcript of the 16 genes, without the service's library.

| Most severe variant | Genes |
| --- | --- |
| A frameshift, a splice site, or a stop in the annotated frame | 14 |
| A stop only in another frame | 1 |
| Another variant that is no SNV | 1 |

So in 14 of 16, somebody carries a variant that an annotator calls a loss of function on an annotated coding transcript, and 0.4's "absent" was the bug [targets-102](bugs/targets-102-coding-bases-left-out.md).
The synthetic genome has no selection, and about 25 carried variants in a gene's coding bases. Each of the 16 has a variant in them, so none is a gene that must stay absent.

**What failed.** The guess was that silent SNVs caused most of it. A build related a substitution in an unknown frame to `lof` only if it gives a stop in one of the three frames of its strand.
It passed its own test, and changed none of the 16 answers, nor any of 14 with `--sites 1 --people-scale 0.003`. It took 60 lines and can only add "absent", so it was removed.

**Decision.** The service stays, and the generator writes the annotation of 0.4 again. The scenario `classification` therefore reads the second transcript's exons too, and few of its misses are absent.

## Is the rise a fault of the service?

`inconclusive_share.py` then showed 40 of 41 misses as inconclusive, and real annotations have `cds_start_NF` transcripts in many genes. So it was measured again, with `--sites 10 --people-scale 0.009 --scale 0.25`: 423 people, and 43 misses in 320 genes.

| Second transcript | Inconclusive misses |
| --- | --- |
| The generator's: random sequence, in other frames than the main one and with internal stops | 42 |
| Like a real one: tagged `cds_start_NF`, with the main one's later exons, and in 204 genes an open first exon of 90 bases of its own | 3, of which one has a carried loss of function in it |
| None | 2 |

In 34 of the 42, somebody carries a frameshift, a splice site or a stop in the transcript's annotated frame. In 7 more, an SNV gives a stop in another frame, which a transcript with internal stops leaves open. A rule of three frames could decide at most the last one.
The tag costs nothing by itself: an incomplete transcript without an internal stop is read in the frame of its phase.

## Real transcripts

The test data of bcftools 1.16 has Ensembl transcripts with their sequences, of 54 human and mouse genes. They got GENCODE's tags where the start or the end is incomplete. Every coding SNV that is no stop and no splice site in any transcript was
registered, with the SNVs of one person 61 bases apart, and those that made `lof` inconclusive were found by bisection.

| Genes | Such SNVs | Related in a split codon | In an incomplete last codon: before, after | Otherwise |
| --- | --- | --- | --- | --- |
| 30 with only complete transcripts | 155,915 | 177 | 0 | 0 |
| 11 with an incomplete one | 20,751 | 27 | 37, 4 | 2 |

The data did decide one of these. An SNV in the last one or two bases of a `cds_end_NF` transcript was a possible stop whatever it was; it is now one only if those bases can begin a stop codon
(`test_incomplete_last_codon_is_related_to_a_stop_only_if_it_can_become_one`). A split codon stays related, about 1 SNV in 900, because the search for a person's second variant does not cross an intron.
The other 13 genes are refused, because none of their transcripts maps; in 10, the excerpt has only transcripts without a start. Only one of the 11 has a `cds_start_NF` transcript, and no whole real annotation was measured.
