# `group_by` was partial after a restore

Found by the tester of the catalog. Each site with a sheet without queryable columns was incomplete.

**Cause.** The backup replaces the digest of such a sheet, but the worker verified it.

**Fix.** The worker does not read such a sheet.

**Cost.** A query with `group_by` does not notice a change of that sheet.

**Test.** `test_restored_sheet_without_queryable_columns_allows_group_by`.
