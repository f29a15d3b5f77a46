# "Search again" dropped the transcript and the padding

**Found** by an independent tester of 0.4. A `c.` change on a stated transcript went from "Present" to "Absent" for another variant.

**Cause.** The form was restored from the typed text and the echo, in which a stated transcript cannot be told from the default.

**Fix.** A query's summary has the submitted `transcript`. `restoreForm` builds the submitted request for the form, for "Wait for these sites" and for a watch.

**Test.** `test_search_again_keeps_the_options_of_another_client`.
