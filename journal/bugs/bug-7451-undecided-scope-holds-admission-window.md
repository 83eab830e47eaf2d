# Bug 7451: undecided reads in a scope made a gateway refuse saved blobs

- **Found by** a tester, at 9a99defc, with `retest-reads-scope-matrix` and `retest-reads-outage-refuses-saved-reads`. d74b435e passes the second.
- **Symptom.** Two of four nodes were paused, and six clients asked for files that their site did not hold. 101 of 616 reads of unrelated public blobs got 503 `overloaded`.
- **Cause.** Since 2f6885ae, a fetch whose lookup only narrows the claims to a scope stays in the admission window, because slivers normally follow.
  Without `2f + 1` votes it cannot prove absence, and so held the window until its deadline.
- **Fix.** It leaves the window once the lookup is overdue: after twice the wait for the statuses, and at least 5 ms. In the script, 0 of 949 reads then failed.
- **Other options.** Leaving at once would exempt every uncached read of a private site from the window.
- **Cost.** An allowed read with such a slow lookup fetches its slivers outside the shared window, like one after any other lookup.
- **Test.** `TestUndecidedFetchInAScopeLeavesTheAdmissionWindow`.
