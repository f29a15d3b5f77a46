# The release archive links against glibc 2.17

A binary needs the newest glibc symbol version that its build machine offered: 2.34 for 0.3. Many clusters run CentOS 7 (2.17) or its successor (2.28).

| Option | Result |
| --- | --- |
| A static musl binary | Not built. It ignores `nsswitch.conf`, by which clusters resolve names, and the decoder relies on glibc's vector `memmove`. |
| A container of an old distribution | Not built. It needs a container runtime and an image that no longer gets updates. |
| conda-forge's `sysroot_linux-64` 2.17 with its compiler | Not built. It needs a second package manager. Its loader served as the test. |
| **Zig as compiler and linker, through `cargo-zigbuild`** | Chosen. Two pinned wheels from PyPI, and no root. |

`scripts/build-release` fails if `objdump` shows a later symbol version, or a library outside glibc.

| Build | Highest version | `summarize` under the loader and libraries of 2.17 |
| --- | --- | --- |
| 0.3, with `cargo build` | `GLIBC_2.34` | Does not start |
| The archive of `b06fec51` | `GLIBC_2.17` | Writes a summary |

The archive has 36 MB, and took 56 CPU minutes. It was not run on a kernel of that age, and its speed was not compared.
