# Annotating files: batches, resident sums and two plans

## Decision

`fedvar annotate` reads its input twice. The first pass sorts the alleles in temporary files and sends them in batches of 16,000. The second pass writes the output. A batch is a request of its own, with no stored state, so the client repeats it at another coordinator after a failure.

A hit decides a verdict, and an annotation has no related variants. So a coordinator answers a batch in three steps:

1. It sends the small variants of each range of 4 Mb to that range's readers. Each returns one sum for each variant, over all of its datasets with resident counts.
2. The other datasets get tasks that only count. They read each Counts page once, and no carriers.
3. The variants without a hit, and structural ones, get the ordinary lookups of a list in all datasets.

If a site fails in step 2 after step 1 has summed some of its datasets, those variants also take step 3, so no value has a part of a site.
