# Irregular rows, build cells and missing calls in lists

The tester of the clients showed four faults in 0.2.

| Fault | Cause | Fix |
| --- | --- | --- |
| Python dropped a row in another layout. | It emptied the row's only cell. | [Local parsing](input-7-local-list-parsing.md). |
| A second variant had no entry: after "and", under an unknown title, or between ditto marks. | Only the next cell was checked. | [Every cell is](input-2-transcript-column.md). |
| A `Build` of `GRCh 37` or `T2T` was ignored. | Unknown text meant "not stated". | More spellings are known. Other text with a digit is the row's error, unless it is the query's assembly. |
| The page marked `./.` as "not carried". | A missing call counted as reference. | The mark needs a full call of every sample. |

**Cost.** None beyond that of the linked fixes.

**Tests.** `ditto_marks`, `second_variant_columns`, `assembly_column` and `test_page_does_not_mark_an_allele_without_a_call_as_uncarried`
failed without the fixes. `rows_in_another_layout` was added after its fix.
