# `scripts/test` failed on a fresh Debian 12

**Found by** the review that compiled the list of known bugs of version 0.2.

**Cause.** `scripts/setup` asked for a package `promtool`. Debian 12 has that program in the package `prometheus`.

**Fix.** The script installs `prometheus` if `promtool` is missing.

**Cost.** None: the tests already needed that package.

**Test.** There is no separate one. `scripts/test` runs `scripts/setup`, which shows the bug only on a machine without `promtool`.
