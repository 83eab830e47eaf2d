# Bug 7150: a declined fill served private blobs to the public

- **Found by** a tester, at d74b435e, with `record-declined-fill-serves-private-blob`.
- **Symptom.** One node had missed the deletion of a public reference, and a private one remained. While gateways filled from each other, 28 to 51 of 200 such blobs got 206 without a token, cacheable for a year.
- **Cause.** A peer sends the record and the stripes before the nodes have decided, and withdrew them by a last part. The requester had no room for that part and dropped it. It then took the end of the call for permission, and made a public result of the provisional record.
- **Fix.** A fill ends with a `ReadDecision`, as the reply to an edge has one, and `FillDecoder.AcceptDecision` is the only source of a result for both. A part that is dropped or never sent now fails the fill, and the gateway asks the nodes. The decision names the record on which it rests, if that is not the provisional one. Delegation's recalls are fills too.
- **Other options.** Room for one more part passes the script, but leaves silence as permission.
- **Cost.** One more part of about 25 bytes per fill, without a further wake-up. Fills have a new method number, since a requester of d74b435e would ignore the decision. During that upgrade, a fill between an old and a new gateway is refused, and the requester asks the nodes.
- **Tests.** `TestFillThatIsDeclinedAfterItsLastStripeAllowsNoRead`, `TestFillWithoutAPublicDecisionIsNotUsed`.
