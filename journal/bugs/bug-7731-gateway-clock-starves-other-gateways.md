# Bug 7731 (open): a gateway whose clock is behind starves the other gateways' reads

- **Found by** a tester, at 5ebfcd10, with the script `core-gateway-clock-starves-other-gateways`.
- **Symptom.** One gateway's clock is 1 s behind, and its clients keep the nodes' uplinks full. At another gateway, 30 of 30 uncached reads get 503. With correct clocks, all succeed.
- **Cause.** A node orders its uplink by `rpc.Request.Priority`, which is the read's start by the sender's wall clock.
- **Possible fix.** Send the read's age, and let the receiver subtract it from the arrival time; or estimate each connection's clock offset.
- **Test.** `TestGatewayWhoseClockIsBehindStarvesNoOtherGateway`, an expected failure. Its load passes the wrong time as `download.Request.StartTime`.
