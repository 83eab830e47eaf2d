# Bug 7113: the lease of an old failed upload outlasts a first upload (open)

- **Found by** the search of the floor's model, once that had leases. It is not shown on the code.
- **Schedule.** An upload fails. A lying node keeps its record until it is almost old, and then gives it to enough nodes for a lease. The record becomes old, and the next quorum has too few holders.
  A private or expiring upload of that reference takes a first rank, which no revocation list names. The lease lets the liar serve the failed record for up to 24 epochs.
- **Tried in the model.** Skipping the first ranks if any vote shows an old record moved the counterexample from 11 to 15 steps: a holder that catches up removes the record first. It was not kept.
- **Rejected by reasoning.** Listing every first rank overflows the lists. Refusing leases of old records would end the whole copies of nearly all blobs.
- **Not covered** by the reservations of [7304](bug-7304-private-upload-revives-a-hidden-public-record.md), which become old together with the record.
- **Test.** `TestFirstUploadEndsTheLeaseOfAFailedUploadThatIsOld` is an expected failure.
