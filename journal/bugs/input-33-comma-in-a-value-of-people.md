# A value of `people` was split at its comma

Finder: the tester of answers.

`--people 'race=Asian, White'` and the page answered "absent" for the groups `Asian` and `White`. Beacon's GET refused the value.

Cause: the values had no quoting.

Fix: they are quoted as in CSV, and an unquoted comma before a space is refused. Beacon keeps such a comma in the value. Refusing
commas at registration was rejected, because such values are usual.

Cost: `affected, carrier` must be written without the space.

Test: `test_value_of_people_can_have_a_comma`.

## Line breaks and spaces

The tester of the clients found that this fix made `--people "group=$(cat groups.txt)"` answer "absent" for the first line's value alone,
because only one CSV record was read. The reader also kept a quotation mark after a space, unlike the page. A line break now separates
values, and such a space is removed. Test: `values_of_people_can_follow_line_breaks_and_spaces`.
