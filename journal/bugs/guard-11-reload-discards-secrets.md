# A failed load discarded working secrets

Found by the testers of storage and of the operator's tools, and the tester who followed their leads.

## Site secrets

The fallback after a failed load used the same lookup as a cache hit. That lookup hides an entry after SIGHUP, after a refused connection and
after any change of the site, even of its contact, which are the events that start a load. So an empty token file or an outage of STS made a
site incomplete although valid keys were in memory.

The fallback now has its own rule: the previous endpoint, if the access settings are equal and its keys have not expired. Other changes of a
site start no load. A reload is applied without waiting for a read, and `fedvar_reload_successful` is 0 while any site's load fails.

Cost: deleting a secret's file no longer stops its use after two minutes. Pause the site or change its credentials for that.

## The HTTPS certificate

Only `node.pem` was checked for expiry. An expired `tls_certificate` is now refused at a start and at a reload. Only the first certificate
of the chain counts, because a chain can rightly hold an expired cross-signature.

The copy of a reference is in [absent-10-reference-rewritten.md](absent-10-reference-rewritten.md).

## Tests

`test_reload_of_an_invalid_secret_keeps_the_working_one`, `test_keys_come_from_a_private_authority_and_outlast_its_outage` and
`test_coordinator_refuses_an_expired_https_certificate`.
