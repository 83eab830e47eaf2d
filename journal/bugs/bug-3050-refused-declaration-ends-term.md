# Bug 3050: an invalid `declare-lost` ended the leader's term

- **Found by** the model tester `authority`, with `authority-refused-declaration-ends-term`.
- **Symptom.** With 4 of 7 nodes down, an invalid declaration made the leader step down. The next term could not recover, so a maintenance could not be ended, and since the fix of bug 283 an admin's `block` failed.
- **Cause.** The leader ended its term to undo a refused declaration, even if no quorum had counted it.
- **Fix.** A declaration that fails its validation ends the term only if an earlier attempt still counts for one of its nodes.
- **Test.** `TestInvalidDeclarationKeepsTheTermInAnOutage` fails without the fix and passes with it. The script passes.
- **Cost.** None. A revoked admin's declaration that arrives before the leader knows of the revocation still ends that term, once.
