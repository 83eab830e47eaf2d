# Bug 7840: a gateway that starts short of CPU time never reads whole copies

- **Found by** a developer, in the metrics of the [fleet's fourth run](../benchmarks/fleet-breakdown.md#the-fourth-table).
- **Symptom.** 115 of 120 gateways read 14,000 to 24,000 copies, and four read 20 to 928. Those sent 22 requests for a read instead of one, or asked a peer, and two of them collapsed.
- **Cause.** A blob of unknown size skips its copy if the round trip is over 8 ms. The fix of [6061](bug-6061-starved-gateway-stops-using-copies.md) used the minimum of the replies' times, which helps only a gateway that has once been fast.
  A gateway's first replies include its handshakes, so it starts with slivers. If those keep it busy, it never sees a fast reply. This is inferred from the two separate groups and from the code: no counter names the reason, and a throttled gateway
  on one machine does not show it, since it is fast between its pauses.
- **Fix.** If replies take over 8 ms, the gateway asks the kernel for the connection's smallest round trip, which includes no wait for the process. The slowly rising minimum is gone.
- **Test.** `TestGatewayThatIsShortOfCPUTimeKeepsAskingForCopies`, which now uses the replies of mock nodes instead of setting the estimates. Its case "starved since start" fails without the fix.
- **Cost.** One system call per miss while replies take over 8 ms. A TCP proxy between a gateway and distant nodes hides the path, so a large blob can then lose a round trip to a declined copy.
