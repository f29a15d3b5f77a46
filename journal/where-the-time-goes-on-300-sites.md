# Where the time goes on 300 sites

**Question.** How does `consortium` run at full size, on 32 cores that do nothing else, and what limits it? The development machine is shared, so only a separate
machine can tell. One machine of 32 cores answers it; more are needed only once that one carries 400 queries/s.
