# `ok-to-stop` ignored a partly unreachable node

- **Found by:** model tester `rotation`.
- **Symptom:** After an approved stop, all writes of one gateway got 503.
- **Cause:** The verdict counts only nodes that most gateways miss.
- **Fix:** `CheckStop` counts every node with the flag `unreachable`.
- **Test:** `TestCheckStopCountsANodeThatOneGatewayCannotReach`.
- **Cost and limits:** Failures of different gateways add up, so it can refuse a safe stop.
