# Bug 8247 (fixed): small uploads starved every larger one

- **Found by** a tester of the fix of [8241](bug-8241-small-uploads-wait-behind-paced-groups.md), with `check-gateway-small-uploads-starve-larger`.
- **Symptom.** With the pacer at its floor and 14 clients that upload 250 KB in a loop, an upload of 1 MB got no response in 60 s.
- **Cause.** The priority of small uploads was strict, and they alone exceeded the paced rate.
- **Fix.** Only a quarter of that rate gets the priority. Further small uploads keep their order. A half still starved the larger one, probably because the pacer charges each small write twice its size.
- **Test.** `TestSmallUploadsDoNotStarveAPacedLargerOne`.
- **Cost.** Beyond that quarter, small uploads wait behind the groups of large ones again.
