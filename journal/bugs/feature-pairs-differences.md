# The differences of `feature_pairs` on further seeds

Eight of the seeds 201 to 260 [differed from the model](absent-71-to-73.md#further-seeds). In none was the service's verdict "absent" where the model's was not.
The guess was that the model's lack of flanks caused six. It caused two.

| Seeds | Cause | Fixed in |
| --- | --- | --- |
| 255, 259 | The model had no flanks of symbolic alleles. | The model |
| 211 | For a region, the model searched only the first six variants of a longer run. The manual did not say which six. | The model and the manual |
| 211, 214, 215, 233, 248 | For a region, people with an unknown value had both a carrier and a related variant. The search for related variants ends at a carrier, so the reasons depended on the division into tasks. | The service, the model and the manual |
| 248 | For a variant, such people had a carrier in one dataset and a filtered call in another. The service judges each dataset, and the manual did not say. | The model and the manual |
| 242 | A partial `all` dropped the reasons of its entries if one was absent at the complete sites. The service also took an entry without a witness for that. The manual has no such rule. | The service and the model |

## Reasons beside `unknown_values`

| Option | Outcome |
| --- | --- |
| Let the model accept both lists | Rejected. One query would have other reasons from files than from a summary. |
| Search for related variants beside a carrier | Rejected. Composites inside a region are never searched without a filter, because their variants are hits. It would add that search to change no verdict. |
| Drop those people's other reasons in a dataset with such a carrier | Chosen for regions. |
| The same for variants | Rejected. `all` does not take `unknown_values` from its entries, so it would become "absent" although a person has one entry and a related variant of the other. |

## A wrong "absent" of `all`

**Found by** reading the code for seed 242; the model has no long possible interval. Those were loaded only for a structural variant without a hit. If one person carried
a deletion, and another an SNV and a breakend whose mate is at that deletion, both entries together were "absent". A combination now loads them beside a hit too, as it
already used the short ones.

## Seeds 301 to 360

With those fixes, 57 of these 60 new seeds equalled the model, with 150 queries each. The other three had four differences, in each of which the service broke the manual.

| Seeds | Difference | Cause |
| --- | --- | --- |
| 339 | A filter for `INS` ignored the flank of a `<DUP>`. With a witness, that was a wrong "absent". | A possible interval was tested with its own type, and a row with every reading of it. |
| 339, 345 | `all` was `filtered` for a present entry. | One dataset had only filtered calls of it. With the same people in one dataset, there was no such reason. |
| 341 | A dataset was absent in a `count`, and inconclusive in `records`. | The read of the positions of rows that start before the region also took the possible intervals between them. |

For `all`, keeping `filtered` would be the more cautious answer. It was dropped because the verdict must not depend on how people are divided into datasets, and a region
with `pass_only` is "absent" beside failing calls too.

## Seeds 361 to 390

26 of 30 equalled the model. The other four were faults of the model.

| Seeds | The model |
| --- | --- |
| 370, 372 | Took an empty file of several people for their gVCF, so that missing small calls applied to structural variants. The first correction also dropped the empty gVCF of one person without targets, and seeds 339 and 357 then differed. |
| 384 | Ignored the members of a composite that are over 24 bases from the query, although the whole contig is one repeat. |
| 389 | Required a verdict for each entry before a dataset was absent for `all`, also if only `unknown_values` was left. |

**A wrong "absent" that both shared.** A gVCF without a structural record writes only the level for small variants, and its call set can still cover deletions. That level is
merged over a person's files, so a block of another caller was a call for a deletion where the first gVCF had none. The model had copied this, so no seed could show it.

| Option | Outcome |
| --- | --- |
| A level for each call set | Rejected. It changes the stored format, for people with small variants from two pipelines. |
| Use the level only for the structural types that all such files of the person cover | Chosen. Such a person is missing even where the first gVCF has a block, which costs a witness and gives no wrong verdict. |

In the end, seeds 301 to 400 equal the model. Only 391 to 400 had not been used for a fix. The rate of differences on new seeds was 3 in 60, 4 in 30 and 0 in 10, so more are likely.
