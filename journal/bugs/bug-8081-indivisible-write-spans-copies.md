# Bug 8081: an indivisible write carries several whole copies

- **Found by** a tester, at e1d47658, in virtual time.
- **Symptom.** At 160 Mbit/s, a sliver behind copies of 60 KB waits for 263 KB, or 13 ms. The [manual](../../docs/internals/bandwidth.md#mechanisms) allows a write of one copy, here 3 ms.
- **Cause.** If a copy was first in a connection's queue, the uplink granted the whole queue, up to 256 KiB. That also divided the next copy.
- **Fix.** The connection tells the uplink the unsent size of that copy, which limits the write.
- **Test.** `TestSliverWaitsForAtMostOneCopyOnItsConnection`: small, medium and large copies, and a link that slows.
- **Cost.** Consecutive copies to one gateway take one write each. This was not timed.
