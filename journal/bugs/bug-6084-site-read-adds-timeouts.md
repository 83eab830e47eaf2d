# Bug 6084: the refusal of a site's read took several seconds

- **Symptom.** With five of seven nodes paused, reads of a site got 503 after up to 1.56 s. In virtual time, the last of five concurrent first reads took 4 s.
- **Cause.** The manifest's check, the file's read and the reference's check each had 0.8 s. After a failed load of a manifest, the waiting reads repeated it one after another.
- **Fix.** The three share one deadline, which excludes only the manifest's load. The waiting reads share a load's timeout or refusal.
- **Cost.** A first read that needs all three from a gateway fits only up to a round trip of about 250 ms, by calculation. Beyond that, it gets 503, and its retry finds the results.
- **Test.** `TestSiteReadIsRefusedWithinOneSecond`.
