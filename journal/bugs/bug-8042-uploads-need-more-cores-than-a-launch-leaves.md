# 8042: uploads need more cores than a launch leaves (open)

**Found** by a developer, with the scenario `uploads` and with a launch on 14 cores that has 5% of uploads.

**Symptom.** `uploads` misses its requirements: under half of the offered bytes are certified, over 1% of the uploads fail, and the p99 ratio was 3.8 at full size.
The launch with uploads has a p99 of 343 ms, against 102 without them and a target of 80.

**Cause.** On links of 50 Mbit/s a write has about 17 KB, and wakes its node about four times. A small upload makes two calls to each of up to 64 nodes.

**Attempts.** [The design entry](../design/uploads-beside-reads.md#cheaper-uploads) has them. None saved a tenth of the CPU time beyond the noise, and half is needed.

**Test.** `TestUploadsBesideALaunchAreStoredAndKeepItsLatency`, an expected failure at a scale of 0.3. At 0.25, which has a seventh more cores per node than the
full scenario, 20 s passed once and failed once beside other load. The full size was not run again after bugs 8040 and 8041.
- **Disconnected clients.** A tester found that the queue of bug 8041 counts HTTP/1 uploads whose clients have closed their sockets, since a gateway cannot tell that from a closed sending side. With one thread, busy cores and 700 reads/s,
  40 such uploads of 8 MB made every upload of 1 KB get 503 for over 45 s, in both runs. No fix was tried, and no test shows this part. A standing queue could cancel such an upload before its quorum.
