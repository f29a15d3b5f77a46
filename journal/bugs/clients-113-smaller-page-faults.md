# Smaller faults of the page

**Found** by an independent tester of 0.4, in a browser.

| Fault | Cause | Fix |
| --- | --- | --- |
| A download said `variants[23]` for row 25 | Only the tab knows the rows. | The page rewrites the labels of TSV and JSON. Parquet keeps the index, which is that of its own row. |
| An event named every contact of its site | It had no dataset, although the counts are stored by dataset. | An event has the `datasets` that rose. The page and the command line show their contacts, or else the site's, as an answer does. |
| "Show: Synonymous" had 21 rows where the filter gives 24 | A row has only its most severe term, and the splice region outranks a synonymous change. | Such a row is synonymous if its `hgvs_p` ends with `=`. A list of all terms in each row would cost every query for one control. |
| The 100th query split a search in Recent | The count was on the next page. | The oldest record list waits for that page. |
| A restart split a search | Recent joined a count and its rows within 5 s. | It allows 60 s. |

The others were omissions: columns on a phone, site names, a protein target's heading, the padding beside a whole gene, an advice, a watched list's variants, a monitor's links, an expired session, the focus under a header, and Enter in a label.

**Test.** `tests/page/test_page_details.py`, `tests/page/test_page_conditions.py`, and `test_event_has_the_contact_of_the_dataset_with_the_new_carrier`.
