# A reader that had finished kept its share of a byte rate

Found by the developer of [guard-23](guard-23-byte-rate-of-one-query.md). A reader's demand is its peak of 10 s, so one that had finished its task kept its share for that long.

A reader now also reports whether it has needed a permit in the last 0.5 s. Without such a need it yields, but only to readers that have one. A
shorter peak would instead make every intermittent query wait for several grants.

Moving shares showed a second bug: a reader that got a larger share computed its saved 0.25 s at the new rate, which another reader had just
used. With a move every second, the site got 116% of its limit. The balance is now settled before the rate changes.

Three counts at caps of 40 and 300, twice each on real processes, got 55 to 78% of the rate before, and get 82 to 88%. Each lasts about 10 s, and
has 90% apart from the moves.

Cost: a share is unused for about 1 s while it moves, and a reader that has yielded has one permit until its next grant. A reader that reads at
least every 0.5 s keeps its share. [limits-108](limits-108-unused-byte-rate.md) gives it work instead.

Tests: `recently_active_reader_yields_its_share_of_a_byte_rate`, `moving_shares_do_not_exceed_max_bytes_per_second`,
`reader_is_idle_half_a_second_after_its_last_read` and `readers_that_report_no_current_need_yield_only_under_a_byte_rate`.
