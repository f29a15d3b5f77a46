# An unknown effect is a possible match

Consequences agreed with `bcftools csq` for 99.8% of SNVs, but wherever the code could not work out an effect, it answered "no match". Testers of 0.4 found that in ten places.
The opposite default has its own fault: a gene with any carried variant would never be "absent". So each unknown needs a bound.

## Transcripts that do not map

Most GENCODE genes have an incomplete coding transcript, and RefSeq marks a transcript for an indel in its UTR. None of these options was built before the choice; they were compared on the cases below.

| Option | Its own exon | Another frame or splice site in shared bases | UTR terms, protein targets | A missense variant in shared bases, for `lof` |
| --- | --- | --- | --- | --- |
| All its coding bases are unmapped | Found | Found | Missed | Inconclusive, in most genes |
| Only those that no placed transcript has | Found | Missed | Missed | Absent |
| Those, and the codons in another frame, by the phases | Found | Found | Missed | Absent |
| Those, and the transcript translated as if it had no gap | Found | Found | Found | Absent |

The last was chosen. It needs no second description of a transcript: the model skips its checks, and is never a main one. It is exact for a transcript that is only incomplete, or whose gap is in a UTR.
After a real gap in the coding sequence its frame is wrong, which adds possible matches; its own bases are unmapped anyway, and shared ones are read in the placed transcript's frame.
A transcript that has both a real gap and another frame in shared bases can still be missed.

As first built, an incomplete transcript's own exon was unmapped too. A tester showed that one common silent SNV there made rare `lof`, and even `splice_donor_variant`, inconclusive, and on the synthetic
hospitals 41 of 41 misses were, against 2 before. A transcript that only lacks its start, and translates without a stop, has a known frame, so its bases now count as placed. Splice terms need no frame.
A further transcript that is marked `pseudo`, as RefSeq marks a coding sequence that is not translated, is not searched. The synthetic genes had that mark for a while; see [synthetic-transcripts](synthetic-transcripts.md).

## Types

The types that a condition implies were a part of the variant filter, which made them both a condition and the rule for coverage. "Only a substitution gives p.Val20Lys" is right for coverage.
As a condition, it hid each deletion of unknown effect. Widening the types would have made files of indels witnesses for a missense change. So the filter has two sets.

## What stays "absent"

| Case | Why |
| --- | --- |
| A protein target beside a splice site SNV, or a deletion of the whole gene | The first changes no codon, and splicing is taken to stay as annotated. The second gives no protein. |
| A missense target beside a symbolic allele | No caller writes a substitution so, and every large cohort has a CNV over most codons. |
| `lof` beside a junction within one intron | It leaves the exons as they are. At first every intronic breakend was here, which [was wrong](bugs/targets-124-translocation-in-an-intron.md). |
| `G34R` beside p.Gly35Arg | The legacy numbering of histones has no mark in the text. Where the residue differs, the target is refused. |

`F5 G1691A` is still read as a protein change if that residue fits. Refusing each target whose letters are bases and fit the `c.` position too would refuse a quarter of names such as `BRAF G469A`.

## Fuzzing

The fuzz target `protein_target` takes any text, transcript and variant through the steps of the planner and the worker, and requires that a variant is found by its own name and terms.
`test_random_targets.py` does the same through a running service, with malformed annotations. The fuzzer found:

- A panic after ten minutes, for a stop after the last residue of an incomplete protein.
- An insertion beside a coding sequence that ends with its exon has a UTR term, and no base of the UTR.
- A frameshift in the last codons can give the same protein, and is then `stop_retained_variant` without touching the stop codon.
- A symbolic allele at a splice site is `intron_variant`, whose bases lacked those sites.
- After a stop codon and an incomplete codon, the last three bases were taken for the stop. Such a stop is now an internal one.

Two kinds of variant lay outside the searched bases; [targets-101](bugs/targets-101-unknown-effect-absent.md) has their fixes.
