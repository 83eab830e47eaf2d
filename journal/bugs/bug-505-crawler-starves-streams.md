# Bug 505: a throttled crawler starves other clients' streams

**Found by** the model tester `read`, with `read-crawler-starves-other-streams`.

**Symptom.** A viewer that asked for 3% of the capacity got 18% of its rate and 4 resets.

**Cause.** A dominant client's fetches move to the stream class, where they queued with real streams in order of arrival.

**Fix.** They rank behind every stream, and no stream joins one.

**Test.** `TestThrottledCrawlerYieldsToTheStreamsOfOthers`. Test and script fail without the fix. With it the viewer got 99% of its rate and no reset.

**Cost.** The crawler received 11% less in that run.

**Tried and failed.** Ranking them 4 s later. Retries keep such fetches alive for longer than that, so the viewer still got only 28%.
