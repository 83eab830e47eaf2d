# Bug 3051: The edge passes on the refusals of a gateway that reaches only a controller

- **Found by:** The model tester `reconnect`, while testing bug 3026. It is the limit that bug 314's journal names.
- **Symptom:** About 100 small reads per run got 503 through the edge beside healthy gateways, although the manual says that another is tried.
- **Cause:** Such a gateway cannot distinguish its isolation from an outage of the nodes until a controller has had time to report them, so it waits 20 s before it answers 502.
- **Fix:** None was built. An earlier 502 makes nginx skip every gateway in an outage of one partition, as bug 3040 showed. The uncounted 403 of bug 3048 could serve here too,
  but would double the attempts of every read in such an outage.
- **Expected failure:** `TestEdgeRepeatsAReadAtAGatewayThatReachesOnlyAController`.
- **How it ended:** `gimbal edge` asks another gateway when one hears no node or fails without a record, and suspends the first if the second succeeds. Test: `TestNoReadFailsWhileOneGatewayDoes`, `TestEdgeReadsThroughTheOnlyGatewayThatReachesTheNodes`.
