# Bug 5943: the initial guess of the link rate turned whole copies off

- **Found by** the read model at 4% load, in no release.
- **Symptom.** On links of 160 Mbit/s, under 1% of the fetches took a copy, for good.
- **Cause.** One short backlog marks a link as limited, but a sample of its rate needs 20 ms of them. Nodes reported their initial 4 MB/s meanwhile. Gateways then read only slivers, which are too short to correct it.
- **Fix.** A node reports the rate of its standing backlogs so far, and after 20 ms of them that replaces the guess. Reporting no rate until then kept reads from spreading over slow links. Copies rose to 96%, and to 89% with jitter and slow links.
  That is the intended trade, but on such idle links it raises the median fetch from 1 to 11 ms.
- **Test.** `TestUplinkReportsOnlyAMeasuredRate`.
