# Bug 5701: Behind deploy/haproxy.cfg, an abandoned deletion was committed

- **Found by:** Closing the connection of a `DELETE` while the gateways were paused.
- **Symptom:** The blob was deleted when they resumed, so the request could undo a later upload.
- **Cause:** The file lacked `option abortonclose`, so HAProxy hid the close.
- **Fix:** That option. HAProxy's own 503 now also has `Retry-After`.
- **Test:** `TestLoadBalancerRecipesPassOnTheCloseOfAnAbandonedWrite`, which failed without it.
