# Bug 496: the trailer of a refused upload closed its HTTP/2 connection

- **Found by** the model tester `replay`, with `replay-http2-refused-trailer-closes-connection`. 2,436 refusals failed 63 of 402 valid uploads on the same connections.
- **Cause:** net/http takes HEADERS on a stream that it has reset for a connection error.
- **Fix:** the connection's wrapper appends an invalid field to such a trailer. net/http decodes it, which keeps the HPACK table current, and resets only that stream.
- **That alone failed:** Go's client still lost its connection in 423 of 5,000 refusals, against 819. A trailer right behind a small body arrives before net/http has flushed its reset.
  So a response also waits 100 ms if a declared trailer is unread. With both, it lost none in 500, against 70.
- **Test:** `TestTrailerAfterARefusalKeepsTheHTTP2Connection`. Together with the fix of bug 475, which declares a trailer in every upload, the delay at first applied to all of them.
  `TestResponseWaitsOnlyForATrailerThatTheClientDeclared` shows that.
- **Cost:** that delay.
- **Open** (`TestSplitTrailerAfterARefusalKeepsTheHTTP2Connection` is its expected failure): a trailer still closes the connection if it arrives between the reset and its flush, or after the reset in several frames.
