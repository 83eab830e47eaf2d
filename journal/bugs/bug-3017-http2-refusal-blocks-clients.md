# Bug 3017: the early refusal of an HTTP/2 upload broke three clients (partly open)

- **Found by** the model tester `flow`, with `flow-http2-refusal-blocks-clients`. After a 401 for 3 MB, Java 17 hung, curl 7.88 lost the JSON body in 17 of 40 runs, and a session of Node.js 20 failed after 3 refusals.
- **Cause:** net/http resets a stream whose response ends before its request. That is valid, but these clients mishandle it while they have unsent bytes. The windows of 16 MiB had hidden that,
  so it is a regression of the fixes of bugs 393 and 518.
- **Fix:** the connection's wrapper replaces that reset by a window of 1 GiB, and sends it 500 ms later unless the client has ended the stream. net/http discards the bytes without buffering them.
- **Rejected, by reading net/http:** draining the body in the handler. The first read sends `100 Continue`, and the handler cannot see `Expect`. It would also delay the end of the response.
- **Tests:** `TestRefusedHTTP2UploadCanSendItsBody`, `TestResetAfterAResponseIsDelayed`. The script passes, for Java and curl also with 30 MB.
- **Cost:** a refused client can send for 500 ms longer.
- **What remains:** a client that still has unsent bytes then gets the reset, as does one whose reset net/http splits between two writes. The connection's window admits 192 KiB per round trip until an upload is accepted,
  so Node.js can still fail over a long round trip. With 30 MB it fails on loopback, as with 253fbd9.
  `TestRefusedHTTP2UploadOverALongRoundTripIsSentBeforeItsReset` is the expected failure. It models that client's frames, and does not run Node.js.
- **Rejected for the remainder, by reasoning:** a larger connection window before authentication brings back bug 393. A longer delay still has a limit, and delays the refusal for a client that reads it only after sending.
