# Smaller faults of the page

**Found** by an independent tester of 0.4, in a browser.

**Fixed,** with a test in `tests/page/test_page_conditions.py`: a phone shows a row's change and a contact's site; a protein target's heading has its change; a watch's label submits with Enter;
a watch that is gone leaves its list; and "Two alleles or more" with a variant or a list is refused in the form's words.

**Changed without a test:** a phone shows a row's gene and number; site names wrap, and a warning has them; the padding shows only with a part of a gene; a monitor has no dead links;
an expired session says so; the focus clears the table's header; a watched list shows its first variants; and Recent joins a count and its rows within 60 s.

**Open.** The download of a list names an invalid row by its index, because only the tab knows the rows (`test_download_names_the_row_of_an_error`, expected to fail).
An event names every contact of its site, because it has no dataset. "Show: Synonymous" selects by the most severe term, and the filter by any. The end of a page of Recent can split a search.
