# Coverage belongs to a call set

## Problem

Each file's types came from its own records, from the other files of its people, or from `variant_types`. A declaration gave files of SNVs the deletions of
another caller (absent-50). An empty file's kind changed with a withdrawal, so workers decoded the summary's update state to infer it again, up to 8 MiB
(absent-51). Arrays and imputed data made every unexamined variant "absent". A table of five guesses read a 0 in a targets file (absent-38).

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Who shares a profile | The signature alone; the signature and the kind of caller | The second. Bare headers give an SNV file and a CNV file one signature, and their union is absent-50 again. An empty file beside both covers nothing. |
| INFO keys in the signature | None; all; only SVTYPE | Annotators change all. None was tried first: an empty SNV file took the class of a CNV file that differed only in SVTYPE. |
| Structural classes | Only those shown; any structural call gives `cnv` | The first failed 7 steps of `duplication-as-insertion-outside-region`, whose caller writes duplications as insertions. Only a caller of mobile elements reports no deletions. |
| A stored profile | Always kept; never; while an unchanged file remains | Always would keep `cnv` after all files are filtered to SNVs, a wrong "absent". Each call set stores the 16 lowest hashes of its files. |
| `merged` | In the decoder; at query time | At query time, so that a steward can declare it without a new summary. |
| A file that seems merged, with `max_carrier_frequency` | An inconclusive miss; keep the variant | Kept, like a variant without a frequency. An inconclusive miss would still drop its row beside another hit. |
| Imputation | The program's name; header keys; keys of records | Header keys. Three public test files name `myImputationProgramV3.1`, from the specification's example. Beagle declares IMP also if it only phases, which costs a declaration and no wrong answer. Keys of records would fix that, and are not built. |
| Single-sample `listed` files | Always on target; only with reference calls | The second, or each allele would have the frequency 1. |
| Two people under one name | All sites; sites that both files call | Both, because two panels of one person differ in their loci. A file keeps its 256 SNVs with the lowest hashes. Coordinators must not store genotypes, so they read an unchanged file again to compare it. |
| Leading zeros | An alias for human assemblies; the contig key | The key. A reference's digest includes its keys, so it uses the padded ones, and stored keys are converted when read. |

## Mistakes

A type bit for repeats made "every structural type" false for the filter `SV`, and failed `svlen-without-end`. A call set of only SNVs first lost the
frequency of its one indel; covering all its
lines of the other class then let a withdrawn person's reference call decide a frequency. The rule for files that were split by type decides it again.
