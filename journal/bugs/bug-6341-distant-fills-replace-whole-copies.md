# Bug 6341: fills replace whole copies where they cost more

Fixed. Since `6e073247`, a peer is asked if the others are as slow. That is right when the alternative is slivers, but it also applied when a whole copy would have taken one request. On the full fleet 92% of the misses then
passed two gateways, which took 86 cores instead of 58.

A copy now goes before a peer that adds over 2 ms ([the comparison](../design/copies-before-fills.md)). Test: `TestWholeCopyIsAskedBeforeADistantPeer`.
