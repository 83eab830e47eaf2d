# Where the time of the full fleet goes

## The question

One machine holds a twentieth of `fleet`: 6 gateways and 50 nodes. It cannot show what grows with the size: 120 gateways that each find the same slow nodes and
fetch the same new blobs, 130,000 connections, and an epoch that must reach 1,220 processes. So, on 1,000 nodes:

1. Do `fleet` and `fleet-routed` keep their "must hold", and on how many cores?
2. Where do the typical read and the slowest 1% spend their time, how far is that from the hardware's limit, and how much of it is the test network's?
3. At what rate does the routed fleet stop keeping them, and what gives way first?

A tenth of the fleet checks the scripts first.
