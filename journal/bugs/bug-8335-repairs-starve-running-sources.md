# Bug 8335: behind a slow downlink, repairs turned the copies of running sources into decodes

- **Found by** a tester, at 0699451f, with `hunt-core-dead-source-decodes-running-sources`.
- **Symptom.** A node joins over a downlink of 5 Mbit/s, and 3 of its 48 sources die. It decoded 37 pairs where they had 16, and took 430 s. The script failed 2 of 3 runs, on a busy machine.
- **Cause.** By reading: repairs precede copies on the downlink, so running sources seemed stalled after 20 s. Their pairs became more repairs.
- **Fix.** While a repair runs, the time without progress counts only a tenth, unless the source refuses connections or has stalled before. One run then decoded 13 pairs for 12, in 218 s, which alone proves little.
- **Cost.** Beside repairs, a hung source is bypassed after up to 200 s instead of 20.
- **Test.** `TestSourceThatWaitsBehindRepairsIsNotStalled`.
