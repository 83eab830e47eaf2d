# Test of the pacing by idle cores (model-tested)

A model that did not write [the change](../design/pacing-by-idle-share.md) tested it at 8e48343f. That entry has the latency figures.

## Found

- [Bug 8060](../bugs/bug-8060-slow-link-decodes-unconverted-pairs.md): a slow link turned copies into decodes during a conversion to `full`. It is fixed.
- At a quarter of its size, `busy-cores` passed three times the usual p99 in two of three runs. An overdue handover reached seven times, in one run with 11.5% of steal time.

## Held

| Test | Result |
|---|---|
| `lean-slow-receiver-decodes-handover`, `lean-source-restart-decodes-handover`, `core-controller-clock-decodes-handover` | All bytes came from the sources. |
| A source with a tenth of the link rate, in `lean` | Blobs of 6 MiB were all copied. Those of 600 KB took 1.2 network bytes per byte, whole copies included. |
| All sources at that rate, 600 KB | 1.0 network bytes per byte. A third came from symbols, although no link was faster. |
| A node loses its whole copies while it retries lost pairs, beside a broken link | They return in 3 s with 300 lost pairs, and in 16 s with 4,000. With 9,000 failing pairs none returns in 60 s, at 8a09fbe5 neither. |

## The edited tests

| Edit | Verdict |
|---|---|
| The replacement of bug 6181's expected failure, and the new model | As strict. Ported to 8a09fbe5, the work gets 2% of the idle cores, and three tests fail. |
| The burst's measurement 400 ms later; reads at 75% instead of 80%; a tolerance of 15% instead of 10% | Weaker, and unnecessary. All three are restored, and pass. |
| `awaitsSlowLinks` in `TestLateSourceWithSlowLinkLosesItsQueueAndItsFirstAttempts` | As strict for the flag and for lean pairs. The default has its own test. |

The new tests of the pacer, the meter and the shared decode each fail with their change reverted. The tests of `backfill`, and those of the cores in `rpc`, still passed if the pacer got no pacing delay, required rate or pending pairs. Three new tests cover that.

## Not tested

- A CPU quota, and a lost zone under load.
- A whole copy that waits for pending pairs occupies one of the keeper's two workers, so renewals of leases may wait for a whole rebuild.
- A source of d74b435e reports its raw core delay, which a new receiver compares with 1 ms. It may then stay at its minimum or required rate.
  One run each of `handover-cores` with sources and with receivers of d74b435e failed no read, but both were void, and restored only 2 MB.
