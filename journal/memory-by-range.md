# Memory by genome range

## Problem

Resident data had one copy. After a worker's death its share was read from the sites again, at their caps, while every query that touched
it also read pages. A new worker got its queries before its data.

## Decisions

- **Two copies, by the hash that places tasks.** The two readers with the highest rank for a run hold it. The second is where a hedge and a
  retry already go, so the coordinator needed no table of copies.
- **A site is read once.** The holder of the second copy, and any later successor, asks the other readers first (`FetchSegments`). It reads the
  site only when none has the segment and none is still loading.
- **A warming worker is passed over.** Its pings list the sites whose first copies it still lacks, and their tasks go to the next reader in rank.
- **Data stays with a site's readers.** The design has every worker hold one range of all datasets, and fetch through the readers. That needs
  a second path for confirmations, purges and permits, which are the parts where a mistake is a leak. It was not built. So a variant
  needs one reader of each site, and not one worker.
- **`query.placement=range`** is the step toward it: all summaries have the same runs of 4 Mb, so sites that share their readers share the worker for
  a variant. It is off by default, because that worker then does all of a query's work serially, and all work for a hot gene.
- **A large site has more readers.** Groups had one size, which assumes equal sites. In `consortium` one site has 41% of the resident bytes, so three
  workers held it however many there were. A group now also grows with the site's share of all caps.

## Not built

- More copies of hot ranges.
- A copy that inherits the age of its confirmation. The receiver confirms the summary itself, so it cannot warm up while the site is down.
