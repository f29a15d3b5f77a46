# A failed disk or a flipped bit blocked a replacement

**Found by** the two testers of the result store.

**Symptom.** `coordinator replace` failed each time with "1 segments are not on a majority of the voters yet".

**Causes.** The repair left a damaged copy to its holder, even if that holder's disk had failed. And a frame that was damaged in
the remaining copy could be given up only after an answer of the lost member, whose removal waited for that repair.

**Fix.** Every node tracks which segments each member has to copy. If a member completes none for 10 s, all writable voters copy
those that lack a majority. This also covers a failed disk that was never listed as a holder. `add` does not wait for a segment
that needs an unreachable member, and `remove` [asks for `declare-lost`](loss-7-removal.md), after which it waits for the repair. A loss
that a holder has recorded needs no new answer of every holder.

**Option.** A timeout for each copy would make the third voter copy everything during each long refill.

**Cost.** A stalled holder causes copies beyond the majority, which stay until their segments expire.

**Tests.** `coordinator_with_a_failed_disk_is_replaced` and `replacement_beside_a_flipped_bit_in_the_other_copy_needs_declare_lost`.
