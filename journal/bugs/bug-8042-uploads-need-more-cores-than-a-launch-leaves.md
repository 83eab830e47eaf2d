# 8042: uploads need more cores than a launch leaves (open)

**Found** by a developer, with the scenario `uploads` and with a launch on 14 cores that has 5% of uploads.

**Symptom.** `uploads` misses its requirements: under half of the offered bytes are certified, over 1% of the uploads fail, and the p99 ratio was 3.8 at full size.
The launch with uploads has a p99 of 343 ms, against 102 without them and a target of 80.

**Cause.** On links of 50 Mbit/s a write has about 17 KB, and wakes its node about four times. A small upload makes two calls to each of up to 64 nodes.

**Attempts.** [The design entry](../design/uploads-beside-reads.md#cheaper-uploads) has them. None saved a tenth of the CPU time beyond the noise, and half is needed.

**Test.** `TestUploadsBesideALaunchAreStoredAndKeepItsLatency`, an expected failure at a scale of 0.3. At 0.25, which has a seventh more cores per node than the
full scenario, 20 s passed once and failed once beside other load. The full size was not run again after bugs 8040 and 8041.

Uploads of disconnected clients were part of this bug, and are now [bug 8240](bug-8240-disconnected-uploads-refuse-others.md).
