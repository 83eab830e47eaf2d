# Bug 6060: a few congested gateways set the p99 of all routed reads

Fixed. The routing client waited four of a gateway's own probe times before it checked a read's progress, and took any answer within 2 s as recovery. It never left a stalled body
of a gateway that answered probes, or an owner that kept refusing. [client-routing.md](../design/client-routing.md#slow-gateways-among-120) has the changes and their figures.

A client that was itself short of CPU time took all gateways for silent, and collapsed under its own hedges.

Tests: `TestFewSlowGatewaysDoNotSetTheTail` and `TestDelayAtAllGatewaysDivertsFewReads` in `client`.
