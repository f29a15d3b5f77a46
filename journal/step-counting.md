# Tracks of a subset of people are counted by cohort

## Problem

A withdrawal that is not yet summarized makes a worker compute a page's tracks from its sets of people. `StepCounter` kept a stack of callabilities for each
person, and moved every person of every change. A change of a gVCF dataset often has thousands. On `consortium`, where one dataset in ten has a withdrawal,
that was 35 to 45% of the workers.

## Options

| Option | Against |
| --- | --- |
| Subtract the withdrawn people from the stored tracks | It helps only withdrawals, and not `people`, `group_by` or the summarizer. |
| Cache each page's tracks | Uncached pages are the cost. |
| **Keep people with equal stacks in one set, and move sets** | A change must be intersected with each cohort that it can split. |

## Result

The share fell to 8% of the workers, and their CPU from 12.8 to 7.4 ms a query (30 sites of `consortium`, one run each without link-time optimization, on a
busy machine, at 100 and 150 queries/s). A seeded test compares the steps with the lowest callability of each person over every interval.
