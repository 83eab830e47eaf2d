# Bug 456: Java's HttpClient returned status 100 for a slow PutObject

- **Found by:** The model tester `range`, with `range-second-continue-breaks-java`.
- **Symptom:** With `expectContinue(true)` and over 250 s of storing, the client of OpenJDK 17 returned status 100. The object was stored.
- **Cause:** It takes the second `100 Continue` of the keep-alive (bug 351) for the final response, although HTTP allows several.
- **Fix:** A client whose `User-Agent` starts with `Java-http-client/` gets no second one. It has no read timeout that one would reset.
- **Test:** `TestInterimResponsesNeedExpectAndAClientOtherThanJava`.
- **Cost and limits:** A program that replaces that header cannot be told from a conforming client, and must omit `Expect`. Status 102 is no
  alternative for all clients, because Python's `http.client` skips only 100.
