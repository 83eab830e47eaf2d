# Bug 8338: an idle gateway called an outage an overload

- **Found by** a tester, with `check-hangs-outage-error-code`. 72f25335 has it too.
- **Symptom.** With three of four nodes down, 4 of 9 sequential reads got the code `overloaded` instead of `unavailable`.
- **Cause.** A read joined the lingering fetch of the previous one, and began its own when that failed. A fetch that starts over 200 ms after its read counted as delayed by load.
- **Fix.** That rule does not apply after a fetch that too few shards answered.
- **Cost.** None.
- **Test.** `TestIdleGatewayCallsAnOutageUnavailable`.
