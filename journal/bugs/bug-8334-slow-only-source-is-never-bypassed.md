# Bug 8334: a standby node never bypassed its only source on a steadily slow link

- **Found by** a tester, at 0699451f, with `hunt-core-slow-only-source-misses-deadline`.
- **Symptom.** The replaced node has an uplink of 5 Mbit/s. With `--slow-source-timeout 30s`, or a deadline of 60 s, 69 of 180 MB had arrived after 122 s. A rebuild takes 5 s.
- **Cause.** A source was slow only in comparison with other sources or with the receiver's own uplink. An only source has no others, and the uplink of a standby node has never been full.
- **Fix.** A late source that has filled its reported uplink gets a trial: one repair at a time, for about 4 s. It is bypassed if a repair restores bytes twice as fast as that link.
  Once a trial has begun, only its result counts. The script's handovers take 10 to 15 s (three runs).
- **Cost.** With equal links, a late lean handover takes 101 to 103 s instead of 96 (five runs of `check-control-equal-links-handover`), and 109 s with 16 shards (one).
  A source whose uplink is mostly taken by reads or other receivers gets no trial.
- **Test.** `TestLateOnlySourceThatFillsItsLinkIsBypassedIfATrialIsFaster`.

| Failed version | Result |
|---|---|
| Bypass until the copy alone slows down | The script failed one run of three, probably because the repair also reads from the slow source. |
| Bypass while copies and taken pairs together keep two thirds of the link's rate | A tester measured 181 and 311 s on equal links. Pairs counted when they were taken, and every free repair took some. |
| One trial at a time, beside the usual rules | 222 s on equal links. The trial starves the copy, so the source seems slow, and more repairs follow. |
| The same, without rate windows during the trial | Still slow in some runs. A trace showed that the source's reported link rate falls too. |

## Remainder (fixed)

- **Found by** a tester, at 3210f981, with `last-check-lost-trial-is-never-repeated`.
- **Symptom.** The receiver's other connections share the source's 5 Mbit/s for the first 15 s. With `--slow-source-timeout 30s`, 43 of 181 MB had arrived after 81 s (two runs), against 10 s for all without that congestion.
- **Cause.** `trialTime` was never reset, so one lost trial was final.
- **Fix.** The next trial follows after three times the duration of all trials so far, and is compared with the source's rate since the last one. That duration includes the rest of the
  trial's pair, which can take minutes.
- **Cost.** On equal links, each lost trial wastes part of one decode. Trials take at most a quarter of the time at first, and 5% after 200 times the length of one.
- **Tests.** `TestLateSourceGetsAnotherTrialAfterCongestion`, `TestLostTrialsTakeAFallingShareOfTheTime`, `TestSourceThatSlowsDownAfterALostTrialIsBypassed`. Only the last one covers a source that slows down.

All runs shared their cores with other tests:

| Delay, in durations of the trials | Brief congestion (limit 75 s) | Equal links (a copy needs 94 s) | Only a slow source |
|---|---|---|---|
| No repetition (earlier runs) | Over 80 s | 101 to 103 s | 10 to 15 s |
| 4 | 66 and 76 s | 106 and 108 s | 10 s, and 41 s beside a build |
| **3** | 56 s, three times | 108 and 112 s | 15 s, three times |

With 16 shards and equal links, one run took 62 s where a copy needs 47 s.
