# The page had two counts of covered people, and showed an old answer as new

**Found by** the tester of the page.

- The headline called the people with a call or an assumed reference "covered", while the site bars included those without a call. It now
  has both numbers where they differ, as in "2 of 3 covered people". The allele frequency has its denominator.
- An answer from Back or a link looked like a new one. It is now marked as earlier. Its time comes from the list of recent queries, at the
  cost of one request, because a document has none and a terminal one must not change.

**Tests.** `test_frequencies_have_their_denominators` and `test_back_shows_the_time_of_an_answer`.
