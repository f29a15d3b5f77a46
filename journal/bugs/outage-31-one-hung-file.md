# One hung file made a site's other files unreadable

Found by the tester of the core: at a cap of 40, 13 of 16 queries of a healthy file were partial while another file hung. At a cap of 300,
one query of the hung file was enough: 14 s later the site counted as silent.

## Cause

A file counted as faulty only when its request ended, after 30 s. Until then its reads, their hedges and the probes, which requested the
latest path, all spent permits on it. Nothing was answered, so the site was paced and given up as silent. Hung scans also filled the bulk window.

## Fix

`schedule/stalls.rs` tracks each file's requests since its last response.

- With a quarter of the permits unanswered, a file gets no hedge, and once it is overdue no further read. Its reads wait, so a slow file stays readable.
- The probe then requests `fedvar-probe`. If that hangs too, or more than two files hold half of the permits, the rules of a silent site apply as before.
- Once the site has answered another path, the file gets one retry at once, and then paced ones. They are no part of the site's silence, leave the
  bulk window, and fail the waiting reads after 30 s. The status names the file.

Three versions failed the tests. Holding one permit of every burst for the probe slowed healthy bursts. A limit that ignored whether another
file had answered withdrew reads at a saturated site. A response head that reset the file's state let a hung body be retried without pacing.

Cost: a file whose hung requests are never answered is read again after about 15 s at a cap of 40, and after up to 90 s if they took most permits.
A site that hangs on its files but answers 404 was no longer silent; see [outage-34](outage-34-site-that-answers-only-the-probe.md).

Tests: `stalls` in `fedvar-storage`. The reported cases have 0 of 40 and 0 of 2 partial answers, with 14 and 10 hung requests in place of 34 and 32.

For small caps and several hung files, see [outage-32](outage-32-healthy-file-beside-hung-files.md).
