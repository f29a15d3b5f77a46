# Small faults of the command line, the page and Beacon

**Found by** the testers of the clients and of the page. No fix has a cost.

| Showed | Fix | Test |
| --- | --- | --- |
| Three invalid command lines exited with 1. | They are a `UsageError`, which exits with 2. | `test_invalid_options_have_the_usage_exit_code` |
| A gene's download lacked its groups, which belong to its count. | The count has its own buttons. | `test_groups_of_a_region_can_be_downloaded` |
| A budget notice outlived its user. | The wait for a retry ends when its request is aborted. | `test_busy_notice_ends_with_its_user` |
| A new filter kept the table's page. | The page belongs to the filter. | `test_new_filter_shows_the_first_page` |
| Sorting by variant used only the position. | It uses the contig first. | `test_sorting_by_variant_keeps_contigs_apart` |
| After an upload, Search demanded a target. | It answers the file again. | `test_search_repeats_an_upload_with_other_options` |
| Beacon's `/datasets` ignored `filters`. | It refuses them. | `tests/clients/test_beacon.py` |
