# Bug 5941: an outage at a token's expiry ended a paused response

- **Symptom.** An edge reached no gateway in the minute after `exp`. A response whose client had paused meanwhile was reset at its next fetch.
- **Cause.** The edge requested the ticket only in that minute.
- **Fix.** It requests the ticket once the response is a minute old, or at `exp` if that is earlier. An outage must now last from then until a minute after `exp`, and no gateway could tell such a request from a thief's ([5683](bug-5683-edge-starts-reads-after-expiry.md)).
- **Test.** `TestPausedResponseOfAnEdgeSurvivesAnOutageAtTheExpiryOfItsToken`.
