# A splice acceptor change was read as coordinates

**Found by** the tester of answers, as a regression of this version's list parsers. In a table with the columns `Gene,cDNA`, `c.301-2A>G` was sent without its gene, and got an error.
Beside a contradicting rsID it was not compared, so a carried variant was "absent". As a row's second variant, it was dropped.

**Cause.** The first spelling that matches a cell wins. The one for coordinates came first, and took the cell for contig `c.301`, position 2, A and G. Donor changes have a `+`, which is no separator,
and no shared case had an acceptor SNV in a cell of its own.

**Fix.** `rules.json` lists the bare change before coordinates, for all three clients.

**Cost.** On a contig named `c.301`, a variant must be written with colons.

**Tests.** The four `splice_acceptor_*` cases of `tests/lists/cases.toml`.
