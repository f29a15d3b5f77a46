# `fedvar carriers` took an accession of GRCh37 for GRCh38, and a 403 named no file

**Found by** an independent tester of 0.4, as two leads.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `NC_000001.10:g.101A>G` named the carriers at that position of a GRCh38 reference. | The command resolved the contig without an assembly. | It checks the accession if the reference is a human one. Without `--reference`, the assembly is unknown. |
| One denied file of a registration gave only "check its credentials". | A denial is an error of the site. | The refusal names the first unread file. |

**Tests.** `test_carriers_refuses_an_accession_of_another_assembly_than_its_reference` and `test_denied_file_is_named`.
