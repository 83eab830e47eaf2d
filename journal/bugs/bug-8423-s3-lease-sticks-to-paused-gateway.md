# Bug 8423: Without the PostgreSQL replica, one paused gateway fails all S3 reads

- **Found by:** A tester of [bug 7557](bug-7557-s3-former-primary-serves-until-check.md), whose fix caused it, with `check-s3writes-lease-sticks-to-paused-gateway`.
- **Symptom:** The synchronous replica is down, and the first of two gateways is paused. Every request gets 503 from 11 s on, and still after 50 s. Either fault alone fails none.
- **Cause:** A renewal of the lease ends after 5 s, but its client left a silent gateway only after 20 s. So each renewal asked the same one.
- **Fix:** Renewals have a client of their own, which leaves a gateway after 2 s.
- **Test:** `TestLeaseRenewalLeavesASilentGateway`. In the script, all 221 requests succeeded.
- **Cost:** Without the replica, a renewal needs each of its two lookups within 2 s, instead of both within 5 s.
