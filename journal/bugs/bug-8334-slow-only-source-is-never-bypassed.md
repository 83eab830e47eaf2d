# Bug 8334: a standby node never bypassed its only source on a steadily slow link

- **Found by** a tester, at 0699451f, with `hunt-core-slow-only-source-misses-deadline`.
- **Symptom.** The replaced node has an uplink of 5 Mbit/s. With `--slow-source-timeout 30s`, or a deadline of 60 s, 69 of 180 MB had arrived after 122 s. A rebuild takes 5 s.
- **Cause.** A source was slow only in comparison with other sources or with the receiver's own uplink. An only source has no others, and the uplink of a standby node has never been full.
- **Fix.** A late source that fills its reported uplink is bypassed as a trial. The trial ends for good once copies and repairs together have restored less than two thirds of that link's rate, as when the receiver's link is no faster.
  The script's handovers now take 15 to 20 s (four runs). A first version ended the trial when the copy alone slowed down. That failed one run of three, probably because the repair also reads from the slow source.
- **Cost.** With equal links, a late handover loses some time to the trial. That case was not run on real links. A source whose uplink is mostly taken by reads or other receivers is still not bypassed.
- **Test.** `TestLateOnlySourceThatFillsItsLinkIsBypassedWhileThatGains`.
