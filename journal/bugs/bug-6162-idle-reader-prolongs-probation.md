# Bug 6162: one idle reader kept a recovered gateway from all routed reads

- **Symptom.** A gateway was throttled for 4 s while the client had a response open there that nobody read, as behind a paused video. It got none of the next 8,700 requests, in 12 s.
- **Cause.** Probation admitted a request only if none was open, and only a sample could end it. The idle response gave none.
- **Fix.** A request blocks further ones for at most 1 s, or until any request of that gateway ends.
- **Test.** `TestIdleReaderDoesNotProlongTheProbationOfItsGateway`.
