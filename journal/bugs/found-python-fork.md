# Forked Python processes got each other's answers

**Found by** the tester of the clients: with `multiprocessing.Pool`, 7 of 8 calls returned another variant's document.

**Cause.** The children inherited the client's open connection. All wrote to it, and each read whichever response came next.

**Fix.** `Transport` has one connection pool for each process ID. A child keeps the inherited pool without touching it, because clearing it
takes locks that another thread can have held at the fork. It costs one connection for each process.

**Test.** `test_forked_process_opens_its_own_connection`.
