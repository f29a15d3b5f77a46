# The site server

## Problem

`fedvar site` judges promise 3, and 40 copies run beside the cluster in every benchmark. It has to count exactly, send
invalid responses on purpose, and cost little.

## Decisions

**A request loop on `httparse`, not hyper.** hyper drops a handler when its client closes, whereas a read has to keep
its slot. A reset after the latency, and a slot that ends at a chosen write, also need the socket. A hyper version was
not built, so this choice was not made on speed.

**The slot ends just before the last write.** If it ended after the write, a client that has the whole response could
reuse its permit on another connection while the site's thread has not yet run again, and a correct client would be
counted above the cap. The cost: a last part of at most 256 KiB that blocks in the socket is not counted.

**Bandwidth by generalized processor sharing.** A token bucket with a FIFO queue is simpler, but it makes a small
response wait for one part of every large one. By calculation, with 300 responses in progress at 1 Gbit/s and parts of
64 KiB, a 10 kB response waits 157 ms, against 24 ms for an equal share. That difference would have been charged to the
service's p99. A virtual clock gives each response its equal share, with one timer for the link.

**`sendfile` for plain connections.** TLS, computed objects and the corrupt-body fault copy through a buffer. Its gain
by itself was not measured.

**Refusing connections** closes the listener. A bound socket that does not listen keeps the port meanwhile. `cluster up`
reserves its ports in the same way, below the ephemeral range, so that neither a second launcher nor an outgoing
connection takes the port of a node that is down.

## Cost

One site thread, the dev profile, `wrk -t2 -c32` for 2 s, three runs each, on a shared 32-core machine whose load
average was about 80. Resident memory was 22 MB.

| Limit | Range | MB/s | Site CPU for each read |
| --- | --- | --- | --- |
| None | 64 KiB | 1,252 to 1,319 | 27 to 28 µs |
| None | 1 MiB | 1,469 to 1,834 | 352 to 380 µs |
| 1 Gbit/s (125 MB/s) | 64 KiB | 116 to 118 | 42 to 57 µs |
| 1 Gbit/s | 1 MiB | 123 to 127 | 389 to 391 µs |

A site at its full 1 Gbit/s therefore takes 0.05 to 0.1 core. With 64 KiB ranges the link stayed 6% below its limit; a
likely cause is that the closed-loop clients finish together and leave it idle for a round trip.

## Two versions with one ETag

A test that replaces a file with another of the same size failed once. The ETag is the modification time and the size, and both writes fell into one tick of the kernel's
clock. Adding the inode would change the ETag of every registered file, and again after each restore. Instead the site waits 20 ms before it serves a file that is
younger than that, so any later version has a later time. The test is unchanged.
