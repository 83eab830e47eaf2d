# Bug 7202: a large policy never arrived

- **Found by** a tester, at d74b435e: `edge-large-blocklist-never-arrives`.
- **Symptom.** With the controllers down, a gateway that had missed 180,001 blocks served a blocked blob, refused all tokens, and downloaded 479 MB in a minute.
- **Cause.** It asked every witness for the whole policy, cancelled all after 2 s, and took that for a completed search. Committees took the same path. An edge gave up a transfer after 2 s or 30 s, whatever its progress.
- **Fix.** A round asks for versions, and then fetches from one node, with a timeout that doubles. An edge runs one transfer at a time, for as long as it makes progress. The script's link now carries 7 MB.
- **Cost.** One more round trip for a document that comes from the nodes.
- **Tests.** `TestLargePolicyArrivesOverASlowLinkWithoutAController` and `TestLargePolicyReachesTheEdgeOverASlowLink`.
