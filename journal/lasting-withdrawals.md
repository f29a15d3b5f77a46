# Withdrawals that outlast a restore, an earlier validation and a removal

Testers of 0.4 showed each of the three on real processes ([the bug](bugs/privacy-102-withdrawals-that-did-not-hold.md)). The options were compared by reasoning, not by measurements.

## A withdrawal that cannot be applied

| Option | Outcome |
| --- | --- |
| List the dataset as unconsulted | The other datasets would give a final "absent", and a watch would see the count fall and later rise. |
| Withhold only when the registration is refused | A crash or a later request ends a validation without a refusal. |
| Store the unknown names as withdrawn | The next registration would take a misspelled name for a known one, and accept it. |
| Withhold whenever a sheet is unreadable | A mistyped `samples_path` would take a dataset down. |
| **Workers refuse the dataset from the first commit on** | Chosen. Answers are partial and name it, as for a changed file. The site's other datasets are incomplete too. |

## An earlier validation that has read `no`

| Option | Outcome |
| --- | --- |
| Commit a new dataset version for each sheet with a withdrawal | Every weekly registration would purge and reload the resident data twice. |
| Reject the stored registration | A validation within its request's wait is not in the catalog, and most validations end no withdrawal. |
| Read the sheet again before the commit | It leaves a window, and misses a later request with another `samples_path`. |
| **Commit a change without state** | Chosen. Each coordinator remembers its version beside the recent deletions, which already serve slow requests. Only a validation that would end a withdrawal looks at it. |

Two requests can commit their confirmations in the other order than they read their sheets. So a request that meets another's confirmation since its arrival may reinstate nobody, and gets 409.

## A removed dataset

Withdrawing the same names from the site's next dataset would hide the carriers of another cohort that also has a `P1`, and give "absent". Doing it only under the same ID
would miss a renamed dataset. So a match withdraws nobody, and refuses the registration until the sheet decides.
