# The layout of the manual

## Problem

`docs/` had 50,800 words in 39 pages with titles such as queries, questions, targets and results. A researcher had no first page, and the
tables of options and routes were written by hand.

## Options

| Option | Result |
| --- | --- |
| Shorten every page by a third | Rejected. The pages are already terse, and most sentences state a rule or a limit that still holds. |
| Keep measurements of earlier versions in the manual | Rejected. They were 5,400 words, and a reader could not tell which were current. They are [here](earlier-measurements.md) now. |
| Move what only a crate's developer needs beside that crate | Chosen, for about 5,500 words: tuning constants, repair tables and the test tools. That shortens the manual, and not the repository. |
| Generate options with an existing crate for clap | Not tried. Each command would repeat the shared options, which were a third of all help text. |
| Generate options and routes in a test, which fails while the page is outdated | Chosen. It adds about 6,000 words, as `wc` counts tables,, and replaces about 1,200. |

The pages that state rules (verdicts, counts, datasets) were left as they are, because the test models are written from them.
