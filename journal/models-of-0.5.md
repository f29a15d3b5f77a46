# What the models and fixtures had to learn

The fixes were made in parallel, each with the tests near it. Their first joint run failed about 30 Rust tests and 40 Python cases. Nearly all had a set-up that a new rule refuses, or a model without that rule.

| New rule | Change of the tests | As strict as before? |
| --- | --- | --- |
| Shared names need consent | The harness, the summaries' lab and `test_questions.py` pass `allow_shared_names`. | Yes |
| A withdrawal outlasts its dataset | The rule cases renew a site, and one test reinstates its person first. | Yes |
| A summary of 0.2 has no second dataset at its site | The second dataset is at another site. | Yes |
| A long run is related | Three fixtures avoided runs near their misses, until [calls-124](bugs/calls-124-miss-in-a-run.md) was fixed. | Yes, since they are restored |
| A copy-number witness is called at half of the bases | The people model counts each base. | Yes |
| `trust_index` is uncounted in every region | The test reads the hit from `exists`. | Yes |
| A possibly rare variant | The load driver computes which variants are possibly rare, and requires the reason. | Nearly: it accepts both answers at a site with a rare pair of adjacent common variants |
| An allele without an end reaches 2.5 Mb | `public_files` requires `related_variants` for a region in that reach, and computes the reason of a long run. | Yes. As before, it accepts both answers near a stated possible interval or a listed composite |

The lesson is to run the whole suite after each rule that refuses input, and not only after the last.
