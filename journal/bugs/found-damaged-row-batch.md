# A damaged row batch panicked in the merge

**Found by** a reader of the code.

**Cause.** A batch from a worker was deserialized as bytes, and first decoded in the merge.

**Fix.** The deserialization checks every row and the last position, so a damaged batch is an error of its call.

**Cost.** One more pass over the rows at the coordinator. It was not measured.

**Test.** `appended_batches_preserve_every_field`.
