# Measurements of earlier versions

The manual has only figures of today's code. These pages were its performance section, and each names its commit.

| Page | Measures |
| --- | --- |
| [The first fast builds of 0.5](measurements/first-builds-of-0.5.md) | 300 and 40 sites, alternated with 0.4 |
| [Peak load](measurements/peak.md) | Unmodified files, with 0.2 and 0.3 |
| [A file for each patient](measurements/hospitals.md) | Peak load on dataset summaries; `fedvar summarize` |
| [Capacity](measurements/capacity.md) | 1.6 PB, thousands of queries a second, and 200 sites; the first, slower build of 0.4 |
| [Faults](measurements/faults.md) | Cut links, lost machines, floods, overload and distance |
| [Stored results](measurements/store.md) | Commits, disk, age and repair |
| [Interfaces](measurements/interfaces.md) | HTTP, Beacon, Python, the command line and the page |
| [Source files](measurements/source-files.md) | A pool of htslib readers and decoding, on version 0.1 |
