# `--wait` hung beside a full node

- **Found by:** model tester `rotation`.
- **Symptom:** `drain --wait` still ran after 60 s.
- **Cause:** It gave up only if the missing pairs rose.
- **Fix:** It skips nodes that refuse writes, and gives up after 30 s without progress.
- **Test:** `TestWaitEndsBesideANodeThatCannotRepair`.
- **Cost and limits:** None known.
