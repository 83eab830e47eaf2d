# Bug 240: a reused name stayed lost

**Found by** the model tester `admin` at 253fbd9.

**Symptom.** With 5 of 7 names reused after `declare-lost` and all nodes stopped, `revoke admin` exited 0, and a recovery undid it.

**Cause.** The term's list of uncommitted declarations outlived the node. The fix of bug 202 limited that to 12 s, which a quick reuse still meets.

**Fix.** An entry is deleted once the state has `Member.Lost`.

**Test.** `TestReusedNameOfALostNodeIsNoWitness` fails without the fix and passes with it.

**Cost.** None known.
