# Bug 8242 (fixed): a client saw a broken pipe instead of an early refusal

- **Found by** a tester of the fix of [8041](bug-8041-uploads-time-out-behind-reads.md), with Python's `http.client`.
- **Symptom.** A refused HTTP/1 upload of several MB failed with `BrokenPipeError`, so its client saw neither 503 nor `Retry-After`. The same held for 401 and 413.
- **Cause.** net/http closes the socket 500 ms after such a response, which resets a client that sends its whole body before it reads.
- **Fix.** After the response, a gateway or an edge discards the input until the client closes, is silent for 2 s, or 30 s have passed. A connection above the limit of connections is still closed at once.
- **Test.** `TestClientThatSendsItsWholeBodyFirstReceivesAnEarlyRefusal`.
- **Cost.** The refused body takes the link, and its connection counts as busy meanwhile, also in a shutdown.
