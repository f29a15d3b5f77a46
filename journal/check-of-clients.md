# The check of the clients

| Requirement | Result |
| --- | --- |
| The tester's 25 scripts of 0.4 hold | 24 do. `option_errors_name_another_cause` [rejects a right answer](bugs/clients-112-misleading-output.md), which a second reader confirmed. |
| Each fault of the page has a test in a browser | `tests/page/test_page_conditions.py`, `test_page_details.py` and `test_page_sign_in.py`. |
| One table of cases runs through every client | `tests/clients/test_client_agreement.py` has 31 cases, a lifted dataset among them. `test_cases_have_every_option` compares their fields with the API's schema, so a new option fails it. |
| No option is silently ignored | A new tester still found three on the page, and two options of the command line without an effect. All now apply, are refused, or give a warning. |
| One detector of assemblies | `fedvar-lists`. Python only chooses which columns of a frame it gets. |

## The leads of 0.4's reports

| Lead | Outcome |
| --- | --- |
| Zeros for an inconclusive allele; a frame's or a BED file's assembly; the mode of a replaced file | Fixed with [clients-104](bugs/clients-104-annotation-zeros.md), [105](bugs/clients-105-stated-assembly.md) and [116](bugs/clients-116-annotated-bcf.md). |
| Five untitled columns | A wrong "absent": [clients-122](bugs/clients-122-untitled-row-number.md). |
| A position in `genomicAlleleShortForm` | A wrong count: [clients-121](bugs/clients-121-beacon-counts.md). |
| `Result.datasets` | Added. |
| `fedvar carriers` prints 2 copies for a male's `1/1` | It prints the call, and knows no sexes. The manual says so. |
| A panel has no result set for a variant outside its targets | It is uncovered, and `info` names it. Nothing is shown as a miss. |
| MAF without HGVS or rsIDs is refused | The error names the option. The manual promised too much. |

Not tried: a real spreadsheet program, and the real seqr and GDI portal.
