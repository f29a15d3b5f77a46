# Withdrawn or misdirected credentials

Found by the tester of access control (the key), the tester of storage (the queued reads) and the tester who followed those leads.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A provider's last key kept working after its withdrawal. | An empty key set counted as a failed load, which keeps the old keys. | Any list of keys replaces the old one. A failed load sets `fedvar_reload_successful`. |
| STS at a site with a private authority was unreachable, and a server that `ca_file` refuses got the identity token. | Its client had the system's TLS settings. | An `sts_url` on the site's host uses the site's TLS settings. The report proposed the same origin; the host also covers STS on another port. |
| A site's token could be sent to a proxy without `force`. | The proxy's secret was not bound to an origin. | It is bound to the proxy's. |
| Reads used replaced credentials for 7 s after the acknowledgement. | A read took its endpoint before it waited for a permit. | An attempt compares its settings with the site's before it connects and before it sends, and starts again if they differ. |

Cost: a change of access settings takes one of each queued read's attempts.

## Tests

In `test_credentials.py`: `test_empty_key_set_withdraws_the_provider_key`, `test_keys_come_from_a_private_authority_and_outlast_its_outage`,
`test_secret_of_a_site_goes_to_a_proxy_only_with_force` and `test_queued_reads_use_the_replaced_credentials`.
