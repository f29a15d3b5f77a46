# A large backup could not be restored

Found by the tester of the operator's tools. `admin backup` wrote 193 MiB for 26 datasets with large BED files, and `admin restore`
called the file truncated.

**Cause.** The reader stopped after 120 MiB of the catalog's frame, because the command sent that frame in one request. The writer had no limit.

**Fix.** The command reads a catalog of any size, and sends it in steps: everything but the datasets, each dataset in chunks of 2 MiB, and
the list of datasets, which the coordinator compares with its catalog. The chunks become the ledger's staged parts, so a step can go to any
coordinator, and one dataset can be larger than a request. `admin backup` reads its download with the same reader before it replaces the file.
The coordinator no longer holds the uncompressed backup in memory.

**Options.** A format with a frame for each dataset would not restore the large backups that already exist, nor a dataset above the limit.
The format is therefore unchanged.

**Cost.** Both commands hold the catalog in memory, encoded and decoded. The coordinator encodes it twice, because its hash comes first.
Each step is an event in the audit log.

**Tests.** `backups::dataset_above_the_size_of_a_request_is_restored` and `backups::truncated_download_does_not_replace_a_backup` fail
with the binary of 0.2.
