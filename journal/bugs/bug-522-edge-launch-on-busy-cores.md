# Bug 522: a launch through edges breaks the latency promise, and can fail reads (open)

- **Found by** `gimbal-lab bench gateways-edge --edge --duration 40s`; [the three runs](../benchmarks/format-3-and-edge.md) have the figures.
- **Symptom:** with healthy gateways, the ratio was 10.2 and 4.07 in two runs of three. In the first of those (seed 27202), one slow gateway then caused 86,161 refusals, each within 824 ms, and 2.75% of the reads of those 20 s failed.
  No answer was wrong.
- **Cause:** not traced. The ratio rose with the time that the virtual CPUs waited for their host, and the failing run used 22.8 cores against 19 and 20.2. So the guess is that refusals, the clients' immediate retries and hedges
  sustain each other once the cores are short. It may be the collapse of the edge's prototype, whose explanation in [verifying-edge.md](../design/verifying-edge.md) was never reproduced. The fix of bug 5284 was in this build.
- **Next step:** confine the scenario to fewer cores until it fails every time, and find which tier refuses, and on which limit.
- **Test:** `TestLaunchThroughEdgesKeepsItsLatency` is its expected failure. It asserts only the ratios, at a quarter of the size.
