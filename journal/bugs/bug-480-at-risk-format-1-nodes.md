# Bug 480: `at-risk` listed readable blobs as unreadable during an upgrade

- **Found by** a model fixer, who reproduced a tester's lead on real processes with `control-at-risk-format-1-nodes`.
- **Symptom.** With three of four nodes on 40aec3d, it listed every blob as unreadable and exited with 0, while reads got 200.
- **Cause.** Those nodes do not know the call, and counted as empty.
- **Fix.** The command fails and names a node to upgrade.
- **Test.** `TestSurveyFailsIfAHolderRunsFormat1` and the script fail without the fix and pass with it.
- **Cost.** `at-risk` is unavailable while a running holder has a program of format 1.
