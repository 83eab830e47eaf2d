# Bug 7651: the changelog allowed an order of the upgrade that refuses signed URLs

- **Found by** a tester, at a55db7a1, with `retest-upgrade-record`, and repeated with `retest-upgrade-order-refuses-signed-url`.
- **Symptom.** An upgraded `gimbal-s3` replaced an object with the same content. Signed URLs of 6 of 8 such objects got 503 at a new edge before old gateways, and at a new gateway before old nodes.
  The changelog allowed any order, and named only tokens without `blob`.
- **Cause.** A process of d74b435e knows no [scopes](../design/audience-scopes.md#beside-d74b435e), and can name the retained reference instead of the live one. The new process cannot decide on that.
- **Fix.** The changelog gives the order: controllers, nodes, gateways, edges, S3. The code is unchanged, since accepting such an answer would serve deleted objects again (bug 7064).
- **Test.** The script passes in that order. No test in the repository covers it.
- **Remainder.** Another order still gives those refusals until the earlier roles are upgraded.
