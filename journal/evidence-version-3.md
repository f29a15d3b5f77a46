# Outdating only the data that new rules can change

**Problem.** Each earlier evidence version outdated everything. Members had just rebuilt their summaries for 0.4, and most of the new rules cannot change a joint-called cohort or a set of genome VCFs.

| Option | Result |
| --- | --- |
| Outdate all data of version 2 | Every summary gives no "absent" until its member has read all files again. |
| Outdate nothing | Arrays and mosaic calls keep their wrong "absent". |
| Outdate all until the service has reviewed each dataset | Simple, but unaffected datasets are inconclusive after the upgrade, and for as long as their site is down. |
| Decide from the stored call sets, and review only the open cases | Chosen. |

`Dataset::get_outdated_types` is a function of the catalog. A call set with a structural class is outdated for structural types. One of PLINK or Strelka, by its name, or with only declared small classes, is outdated for all.
Two facts are not stored, so the leader fetches them: the assembly that the targets state, and a cohort's share of singletons. For a summary it counts carriers in the first Calls pages. For files it takes the samples of `trust_index`,
and four singletons that are a tenth of them show sequencing; otherwise it reads the files. A full read of every cohort would have left the largest datasets inconclusive for hours.

Unaffected inspections and `summarize` states stay reusable, so the next update reads only new files. A summary with a cohort's file is read again at its next update, because its state has no count of singletons.

**What the signatures cannot tell.** A signature is a hash of the header's keys. An all-sites summary shows by its records for each carried allele, and is outdated, as is data with own targets. RGQ in a few lines, an unsplit AD, a wrong REF or `1/1` without an ALT, and a gVCF with variants in a pseudoautosomal region of Y stay as 0.4 summarized them, until `summarize --rebuild`.
Plain VCF files are decoded by each query, so they follow the new rules at once; a BCF file gets the new keys at its next registration.
