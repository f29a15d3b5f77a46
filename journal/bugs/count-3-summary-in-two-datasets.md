# A summary let the same files into a second dataset

**Found by** the tester of answers. After `dataset add lab --manifest M`, a summary of M was accepted as `lab-2`, and every person counted twice.

**Cause.** The check compared paths, and a summary's registration passed none.

**Fix.** A summary holds hashes of each file's size and index with each suffix of its path. The commit of a registration compares those with the files and the summaries of the
site's other datasets, and refuses if the two also share a person. A version 3 summary is compared by its hashes of paths.

**Options.** Hashes of paths alone fail both ways, because they are relative to `--root`: two cohorts can each have `chr1.vcf.gz`, and one file can have two paths.
A first version used only the file's name, and so refused a copy in another directory, which a registration of files accepts.

**Cost.** 16 bytes for each component of a path in the summary and 8 in the catalog. A registration decodes the records of the site's other summaries.

**Test.** `summary_lets_no_file_into_a_second_dataset` in `file_coverage`.

## `person` still let them in

**Found by** the tester of this fix. With `person` in only one of two manifests, the datasets shared no person, and 3 people gave 6 carriers.

**Fix.** Equal sample names in a file's header count like a shared person. The summary and the registration record store a hash of each distinct list, in 16 and 8 bytes.
A version 3 summary has none, and still needs the shared person.

**Options.** Without any condition on people, two small panel files with one name, size and index would be refused.

**Test.** `other_person_name_lets_no_summarized_file_into_a_second_dataset`.

## A summary of version 3 still let them in

**Cause.** It has only hashes of paths, relative to its `--root`. Files that were registered under a longer path, or with `person`, matched nothing.

**Fix.** If either dataset has such a summary, a registration is refused if it adds a person of the other, or a path of which a suffix is one of the other's.
Nothing can tell that from a shared file, and the remedy is the rebuild that the upgrade needs anyway.

**Options.** Comparing all paths and people would block the rebuilt summaries of two such datasets, each by the other's old version. So only additions count.

**Limit.** The same file passes if it has both another `person` and a path that is no suffix or extension of the summary's.

**Test.** `test_files_of_a_summary_of_version_3_enter_no_second_dataset`.
