# A change was dropped with a failed rotation

- **Found by:** model tester `service`.
- **Symptom:** `weigh` exited 0, and the weight stayed.
- **Cause:** The fallback epoch ignored the pending changes.
- **Fix:** The epoch is planned again without the rotation, and the last fallback keeps the member edits.
- **Test:** `TestChangeSurvivesARotationThatCannotBePlanned`.
- **Cost and limits:** None known.
- **Second fix:** If no plan was possible at all, the epoch dropped a pending `activate`. It now stays pending, the leader plans again every 5 s, and `--wait` waits for it. `TestActivationSurvivesAnEpochThatCannotBePlanned` fails without that.
