# Bug 3013: A silent PostgreSQL primary hid its promoted replica

- **Found by:** The model tester `catalog`, with `catalog-silent-primary-blocks-failover`.
- **Symptom:** With both hosts in the URL, 29 of 29 reads in 150 s got 503.
- **Cause:** The connection to the first host used up each query's timeout.
- **Fix:** In a URL with several hosts, `connect_timeout` defaults to 2 s. Reads worked 5 s after the promotion.
- **Test:** `TestSilentFirstHostIsSkipped`.
- **Cost and limits:** A slower server needs an explicit `connect_timeout`.
