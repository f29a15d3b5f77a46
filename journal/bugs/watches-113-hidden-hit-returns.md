# watches-113: a withdrawal gave a false event for a hit without a count

**Found by** an independent tester of 0.5. In a summary with sites-only files, the withdrawal of any file's owner gave `uncounted_hit` to every watch with such a hit there.

**Cause.** Until the new summary is registered, the dataset hides all evidence without genotypes. The watches stored that version as "no hit", and the next as a first hit.

**Fix.** A watch stores what has vanished at that withdrawal apart from its findings, and it gives no event when the dataset stops hiding.

The first fix kept those hits among the findings. Another tester showed that this silenced a watch: a dataset with a sites-only file without an owner hides for good, and a hit with `max_detail: exists` or a filtered call
comes from genotypes. After the only carrier's withdrawal, the next gave no event (`test_dataset_that_hides_evidence_for_good_reports_a_later_carrier`).

**Cost.** The hit that returns can be a new person's, if the withdrawn person had the earlier one. So the watch has the error `unseen_withdrawal`.

**Test.** `test_hit_that_a_withdrawal_hides_for_a_time_gives_no_event`.
