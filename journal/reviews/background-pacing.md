# Pacing and slow sources (model-tested)

One run each, on real processes. [Bug 5740](../bugs/bug-5740-launch-on-busy-cores.md) was found, and [5622](../bugs/bug-5622-rebuild-saturates-the-cores.md) profiled.

- `launch` for 24 s: p99 33.5 ms and ratio 1.50, against 30.3 ms and 1.35 at `2c4fb63c`.
- Eight handovers of 26 MB under reads ended in 16 to 58 s of an 80 s deadline, and no read failed. The source had 1 Mbit/s (replacement, removal, notice,
  two mixes with `81d8f49`), had 0.1 Mbit/s, was paused for 2.5 s in every 2.8, or fell from 6 to 0.3 Mbit/s. These runs precede the change of bug 5740.
- Not run: `churn`, `no-standby`, `rebuild-node`, and starvation at the minimum rate.
