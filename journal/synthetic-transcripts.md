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
