# Bug 459: Every seek wrote a warning to nginx's error log

- **Found by:** The model tester `seek`, with `seek-logs-warning`. A regression of the fix of bug 514.
- **Symptom:** `using uninitialized "gimbal_failover" variable`, once per seek.
- **Cause:** The rewrite to `/only-if-cached` preceded the variable's `set`.
- **Fix:** The cache server sets a default.
- **Test:** `TestEdgeLogsNoUninitializedVariableForASeek`.
