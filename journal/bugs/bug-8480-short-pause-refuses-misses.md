# Bug 8480 (fixed): a pause of half a second refused misses

- **Found by** a tester of the fix of [8243](bug-8243-starved-gateway-closes-its-window.md), at c2655449, with `check-overload-short-pauses`.
- **Symptom.** Under 600 misses a second, five pauses of a gateway for 450 to 530 ms failed 12 to 209 reads. Pauses of 700 ms failed none, and before that fix these did not either.
- **Cause.** `countAge` recognised a pause only from an age of 520 ms, at which a miss is refused. After a slightly shorter one the whole age counted, which left no time to wait for a core or for admission.
- **Fix.** A pause is recognised from 300 ms. The script then failed 1 of about 44,000 reads, with pauses of 280 to 560 ms.
- **Test.** `TestBacklogOfAShortPauseKeepsTimeForAdmission`.
- **Cost.** An overload that starts with a delay of 300 to 520 ms is served for 2 s before late misses are refused.
  In `check-overload-plain-overload`, the median share of attempts without an answer in 1 s was 12% with either build (12 alternating runs each, 2 to 52%).
  On a busier host it was 49% against 16% before, within a spread of 1 to 68% for both (nine runs each).
