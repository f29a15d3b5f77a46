# Answers for seqr's network and the GDI portal

**Problem.** Both read Beacon-like responses that have no "unknown". seqr's client keeps only each result set's `resultsCount`, and the portal discards a
record without `frequencyInPopulations`.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A hit without countable carriers | `Unknown` is 1, which is a true lower bound. | `exists: true` with four zeros: seqr would show a miss. One for each uncounted dataset: that can be a person who is already counted. |
| `./1` | Heterozygous, and documented. | `Unknown`: it needs one more field in every row and summary. |
| Handovers | One for the service. | One for each site: 1,200 result sets at 300 sites. |
| A record's frequency | That of its dataset, from the dataset's row plus its baseline. | The consortium's frequency in every result set: the portal would add it up once for each dataset. |
| Off-target carriers | `alleleCount` is the frequency's numerator, and the counts by zygosity are omitted. | Counts that contradict `alleleCount`. |
| Entra ID's groups overage | The JWT is refused with the remedy. | No groups, as before: restricted datasets were silently unconsulted. Asking Microsoft Graph needs a client secret and a directory-wide permission, and follows a URL from a token. |
