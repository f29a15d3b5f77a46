# Clients hung on a stalled response, or gave up on a slow one

**Found by** the testers of the clients. The command line hung on a coordinator that paused during a download, did not repeat a download,
and could not receive an answer that took over 11 s. Python waited 15 s for a paused download, and slept through a `Retry-After` of
47 minutes. The page waited without end for a stalled body.

**Cause.** Each client's timeouts, probes and retries covered a response's head, and either none or all of its body. Python checked its
deadline only after the last coordinator of a round.

**Fix.** In all three, the timeout applies to the head and then to each chunk, and an upload gets time by its size. The command line and
Python read the body within the retry loop, and ignore a late probe if data has arrived meanwhile. Python checks its deadline before every wait.

Standard output cannot be rewound. A temporary file would make `| head` wait for a whole chromosome, so the command line skips the bytes
that it has written, if their hash is the same.

**Cost.** An export or a backup that fails at every coordinator is repeated for 20 s before the command fails.

**Tests.** The tests of pauses, stalls, the slow link and `Retry-After` in `tests/clients/test_downloads.py`, and `only_an_equal_repetition_continues`.
