# Bug 7731: a gateway whose clock is behind starves the other gateways' reads

- **Found by** a tester, at 5ebfcd10, with the script `core-gateway-clock-starves-other-gateways`.
- **Symptom.** One gateway's clock is 1 s behind, and its clients keep the nodes' uplinks full. At another gateway, 30 of 30 uncached reads get 503. With correct clocks, all succeed.
- **Cause.** A node orders its uplink by `rpc.Request.Priority`, which is the read's start by the sender's wall clock. So does a gateway, for fills and edges.
- **Fix.** A keepalive before the request carries the caller's clock, in a field that earlier versions ignore. The receiver moves the priority to within 50 ms of the same age on its own clock.
- **Rejected.** The age alone would let the network's delay reorder reads differently at each node, and a read waits for the last of 22. An offset that the receiver estimates from
  the priorities would mistake the rest of an old read, or a read that yields, for a wrong clock.
- **Test.** `TestGatewayWhoseClockIsBehindStarvesNoOtherGateway`, whose load now has an endpoint with the wrong clock too, and `TestPriorityKeepsItsAgeOnTheReceiversClock`.
- **Cost.** 8 bytes per request, at most once per millisecond and connection, and one reading of the clock at each end. A wrong clock still gains or loses up to 50 ms.
  The calls that precede a connection's handshake, and those of d74b435e, keep their priority.
