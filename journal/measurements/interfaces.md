# Interfaces

Commit `c05b575` without LTO, on the [`hospitals`](hospitals.md) federation with warm caches. The 32 cores also ran other programs, at a load
average of about 25. Each figure is a median in milliseconds: of 30 runs for the first two rows, and otherwise of 3.

```sh
fedvar cluster up --directory cluster --federation hospitals --coordinator-argument=--user-variants-per-hour=100000000
python3 benchmarks/interfaces.py hospitals    # in a second shell, with the printed FEDVAR_URL and FEDVAR_TOKEN
```

| `count` of | HTTP | Beacon | Python | Command line, with its start | Page, until the answer is in the document |
| --- | ---: | ---: | ---: | ---: | ---: |
| one variant | 6.7 | 6.9 | 6.3 | 21 | 22 |
| a gene's rare variants, by status | 17 | | 17 | 32 | 67 |
| 1,000 variants | 63 | | 88 | 109 | 121 |
| 100,000 variants | 2,118 | | 4,714 | 3,662 | 3,415 |

HTTP only receives the response, which has 100 MB in the last row. The others also parse it.

| The 108,118 rows of chr1 | TSV | VCF | Parquet | JSON |
| --- | ---: | ---: | ---: | ---: |
| HTTP export | 99 | 113 | 131 | 133 |
| Command line, to a file | 125 | 157 | 195 | 176 |

Python gets these rows in 138 ms as a Polars frame, 153 ms as a pandas frame, and 806 ms as dictionaries. The page takes 771 ms from the search
to a table of all of them. It sorts them in 39 ms and filters them in 78 ms; the target is 200 ms for 20,000 rows.
