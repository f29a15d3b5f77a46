# A reference that was rewritten in place gave wrong bases

Found by the tester of storage.

## Symptom and cause

After `cp new.fa reference.fa`, even with equal sequences and another line length, a carried deletion was "absent". A worker kept the open
file for as long as its dataset, and read it at the offsets of the old index. Coordinators did the same for up to a second, and
`summarize` for its whole run.

## Options

| Option | Result |
| --- | --- |
| Check the modification time for each task. | Misses a change during the task, `cp -p` and a damaged sector. |
| Read a private copy. | 3 GB more at every node, and for each `summarize`. |
| Keep a CRC of each 2 kB page, and verify every read. | Chosen, together with the first, which lets a node open the new file before a read fails. |

The checksums are computed first, and the pinned hash then from verified reads, so both describe the same bytes. A failed read fails its
task, and marks the reference as stale. A worker then loads the dataset again. `summarize` stops without a new version.

Cost: 6 MB for a human genome, a second pass over the file when it is opened, and one `fstat` for each task.

## The downloaded copy

A related fault, a part of guard-11: copies were named by their URL, so a refused `PUT` replaced the verified one. They are now named by URL
and digest. The copy of a refused `PUT` stays on the disk.

## Tests

`reference_that_is_rewritten_in_place_changes_no_answer`, `bases_of_a_rewritten_file_are_never_returned` and
`download_of_other_content_keeps_the_pinned_copy`.
