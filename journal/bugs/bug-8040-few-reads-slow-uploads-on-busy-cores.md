# 8040: a few reads slowed uploads 25-fold on cores that another program kept busy

**Found** by a tester of 068318cb, with `uploadcost-busy-cores-slow-uploads`.

**Symptom.** Beside a busy loop on each of three cores and five reads a second, an upload of 40 MB took 12 s instead of 0.45, also with the loops at a niceness of 19.
Through an edge, with one thread in each process, it took 39 and 44 s instead of 0.6. None failed. A test suite on saturated cores meets the same conditions.

**Cause.** Any read turned the pacing of uploads on for a second. The pacer then lowered their rate to its floor, since the cores never became idle.

**Fix.** Each call of a read earns 2 ms of pacing, of which at most a second accumulates. So the pacing is continuous from 500 calls a second, which are about
23 reads that miss the cache. The same uploads now take at most 0.8 s.

**Test.** `TestFewReadsDoNotSlowUploadsOnCoresThatAnotherProgramFills`. The pacer's other tests now send more reads, and have the same bounds.

**Cost.** Uploads do not yield to fewer reads. Beside more, they still fall to the floor whatever keeps the cores busy.
