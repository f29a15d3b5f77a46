# A summary let the same files into a second dataset

**Found by** the tester of answers. After `dataset add lab --manifest M`, a summary of M was accepted as `lab-2`, and every person counted twice.

**Cause.** The check compared paths, and a summary's registration passed none.

**Fix.** A summary holds hashes of each file's size and index with each suffix of its path. The commit of a registration compares those with the files and the summaries of the
site's other datasets, and refuses if the two also share a person. A version 3 summary is compared by its hashes of paths.

**Options.** Hashes of paths alone fail both ways, because they are relative to `--root`: two cohorts can each have `chr1.vcf.gz`, and one file can have two paths.
A first version used only the file's name, and so refused a copy in another directory, which a registration of files accepts.

**Cost.** 16 bytes for each component of a path in the summary and 8 in the catalog. A registration decodes the records of the site's other summaries.

**Test.** `summary_lets_no_file_into_a_second_dataset` in `file_coverage`.
