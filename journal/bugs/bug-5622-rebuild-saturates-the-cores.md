# Bug 5622: the start of a zone's rebuild saturates busy cores

- **Status:** open, since only two shortened runs have kept the limit. The second, at `a8f6e91c` for 35 s with 3 GB and seed 29330 on 20 reserved cores of a shared machine, had ratios of 1.83 and 2.22 (p99 44 and 48 ms). The main causes were [bug 5900](bug-5900-all-blobs-at-risk.md) and the unpaced index sync; [the epoch's start](../design/epoch-start.md) has the measurements. The rest of this entry precedes them.
- **Found by** `gimbal-lab bench rebuild`.
- **Symptom.** With reads at 60% of 20 cores, the ratio was 33 in the first 20 s and 5.3 after that. No read failed.
- **Cause.** Not isolated. The cores are full for 3 s while repair is at its minimum rate, probably with the index syncs and handshakes of 132 new owners.
  [The pacer's entry](../design/background-pacing.md) has the trace, and later changes that are not measured.
- **Later measurement** (quiet 32 cores, half the corpus, one run each). p99 was 415 ms in the first 20 s (ratio 18.8) and 101 ms after (4.1).
  Index sync is not the main cost: of the nodes' 43.5 CPU s in the 5 s around the declaration, handshakes took 3.2, all reconcile loops 2.3 and backlog
  measurements 2.2, and no poll function was among the top 60, which end at 1.4. Spreading the epoch's start over 6.4 s instead of 0.8 left two seconds with a p97 above 500 ms.
- **Test.** `TestRebuildOfAZoneKeepsTheLatency`.

**At `0416ac3d`,** `rebuild --scale 0.25` had a ratio of 2.09 on one seed. Two more were void, at 20% steal time. See [the fourth benchmarks](../benchmarks/fourth-benchmarks.md).

**With [pacing by idle cores](../design/pacing-by-idle-share.md),** one run at full size in `lean` had ratios of 1.83 and 1.93. Cores that other programs share were not measured.
Work that cannot meet its deadline no longer yields the cores: a handover with a deadline of 6 s had a ratio of 7.24, in [one run](../reviews/pacing.md) with 11.5% of steal time.
