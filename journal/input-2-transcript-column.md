# A transcript column or a second variant was ignored

The tester of the clients got "absent" on the MANE transcript for tables that stated another one, and for only the first of two
columns titled `Variant`.

**Cause.** The layout took the first column with `NM_` or `ENST`, and only beside a bare change. No title meant "transcript", and
no code looked at the unused columns. Python emptied a transcript column whose title it did not know.

**Fix.** Each row's transcript comes from its variant's cell and titled columns, then from its other cells, then from the list's
notes. A conflict is the row's error. The gene is sent with the transcript, so the query checks that they agree. Every other cell
is checked for a second variant. The alleles beside an rsID were dropped too, and are now sent as `rs12:C:T`.

**Options.** Answering both of `Variant 1` and `Variant 2` needs a transcript and a gene for each; the documented refusal stays.
Refusing every table with two notations would refuse most laboratory exports, so titled ones are taken for one variant, unchecked.

**Wrong guesses.** The first version took `Other names` for a second variant, and refused an rsID beside untitled coordinates.

**Cost.** A gene symbol that the annotation lacks is now an error beside a valid transcript. A pasted line with two notations is an error.

**Tests.** From `gene_beside_transcript` to `ditto_marks`. The cases are in `tests/lists/cases.toml`, which `shared_cases_give_the_expected_entries` and `tests/interfaces/test_lists.py` run. They failed on 0.2.
