# Bug 6061: a gateway that is short of CPU time stops using whole copies

Fixed. A gateway skips the copy of a blob of unknown size if its round trip to the nodes is over 8 ms. It measured that as the time to a reply, which includes its own wait for a core.
So the gateway that could least afford 22 messages per read was the one that sent them, and stayed in that state.

Found on a [tenth of the fleet](../benchmarks/fleet-breakdown.md): the gateway with 43% of steal time read 1,610 copies and made 9,391 fetches of slivers, and the other eleven about 11,500 and 3,800. When the routed
tenth was overloaded, copies fell from 84% of the fetches to 2% within 20 s.

The rule now uses a minimum of that time, which rises by 1 ms a minute. Test: `TestGatewayThatIsShortOfCPUTimeKeepsAskingForCopies`.
