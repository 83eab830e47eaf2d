# Bug 503: overload by streams is not refused

**Found by** the model tester `read`, with `read-stream-overload-not-refused`.

**Symptom.** One address with 1,000 downloads got 3,550 started and 2,815 reset. Another address's viewer got 17% of its rate and 5 resets.

**Cause.** A stream was admitted for its first stripe alone. Its later fetches were never refused, read up to 32 MiB ahead, and queued at the nodes in order of arrival.

**Fix.** A new stream is refused while one stripe per outstanding fetch takes over 1.5 s, the heaviest address first; no stripe is fetched for it. A stream's read-ahead
shrinks while its fetches take over 1 s. Each fetch ranks later at the nodes by what its address has in flight, and a fill passes that rank on.

**Test.** `TestStreamOverloadRefusesTheHeaviestAddressAndResetsNoStream`. Test and script fail without the fix. With it, nobody was reset, the viewer got 99% of its rate, and
the downloads received 936 MB instead of 457 MB.

**Cost.** During such an overload, a refused address's small misses take a second round trip, and its streams are refused even if they are cached.
