# Calls at a base, and witnesses

**Problem.** Missing calls were special rows, and six rules decided which row overrode which. Each fix opened another case (absent-54, -55, -58,
-70, count-38, -39). A deletion was "absent" if only its anchor was called, a sole `0/.` gave "absent", and `pass_only` counted failing carriers as reference.

**Decision.** Every file writes into the callability that gVCFs already had. A line without an ALT is a call, and a missing call marks the
affected bases of its line. Within a column, missing wins; among files, called wins. A witness has a genotype at every affected base.

## Options

The costs below are estimates from the encodings. **None was measured**, and neither were the size and the decoding time of the result.

| Question | Option | Outcome |
| --- | --- | --- |
| Which bases decide counts? | All affected ones | Rejected. "Missing at any base" is no function of per-base counts. Rows would need each person's pairs of nearby missing runs, in Counts pages and in every baseline: about 3 times the size for a dense joint file, and over 10 times for 75,000 gVCFs. Carriers always count, so it also raises frequencies in long repeats. |
| | The anchor, as in 0.3 | Rejected. A deletion does not affect it. |
| | The first affected base | Chosen. Blocks hold one more base of callability. A variant can thus have called people and no witness. |
| How do missing calls reach the builder? | A span for each person | Rejected. 32 bytes and two sorts for each missing call; a merged file has one for nearly every person on each line. |
| | Derived from rows when reading | Rejected. A row does not name its files, and the rule needs them. |
| | A span for each set, and a streaming sweep | Chosen. A Calls page refers to the row's set instead of storing it twice. |
| How is a witness found? | From bounds on the per-base counts; from each person only if the bounds do not decide | Chosen. It rarely needs a Calls page. |

Keys show where tracks can be: under small variants with people, and under extra keys for the remaining bases. Other lookups need no read.

## Limits

- A missing call on a structural variant's line marks no bases, and a structural witness needs only POS. An exome caller never covers a whole deletion.
- A dataset is partly covered for missing bases only if it has no hit, because totals answer a hit without its pages.
- A witness is a person, not one of their files. A silent shard would otherwise override a missing call in another.
- In a multi-sample file with blocks, `./.` can mean that an earlier block continues (VCF 4.5), so it overrides nothing.
- A single position follows the rule for regions. It no longer needs a called person because another dataset is uncalled there.
- Only `AC_*` stands for a missing AC. An annotation such as `gnomAD_AC=0` must not hide a variant.
- INFO/CN=1 on a sole `<CNV>` stays a variant: before VCF 4.4, it is a deletion.

## Wrong guess

Missing first overrode called across all columns of a file. The model then disagreed with file summaries, which resolve each column by itself,
for a person with two columns. Such columns now count like files.
