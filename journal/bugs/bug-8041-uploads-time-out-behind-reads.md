# 8041: uploads were accepted and timed out while reads kept the cores busy

**Found** by a tester of 068318cb, with the scenario `uploads` at a scale of 0.3 over its defined 60 s.

**Symptom.** 76 of 249 uploads timed out after 30 s. The gateways had sent slivers for them all the while, so only 12% of the offered bytes were certified.

**Cause.** Uploads take turns by group, and only their count was limited. Under lasting overload each large one got ever fewer turns.

**Fix.** Once writes have waited 5 s for cores, a gateway estimates how long the uploads that it is sending would delay a new one, from their sizes and its recent
rate. Beyond 10 s it answers 503 `overloaded` with `Retry-After`, before it reads the body. [The design entry](../design/uploads-beside-reads.md#refusing-uploads) has the numbers.

**Tests.** `TestUploadBehindALongQueueIsRefusedBeforeItsBodyOnlyWhileCoresAreYielded` and `TestQueueTimeCountsOnlyTheBytesThatCompeteWithAnUpload`.

**Cost.** A client that would have waited must retry. An upload without a length counts as one group. A queue for slow links, or at an edge, refuses nothing.
