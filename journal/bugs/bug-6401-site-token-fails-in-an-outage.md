# Bug 6401: a site's token read nothing while more than f shards were down

- **Symptom.** With 11 of 20 nodes stopped and more than `f + 1` of 64 shards up, two private files of a site got 503 for 30 s through the site's signed URL,
  at every gateway and edge. Their owner's token read both. The manual promises reads in that state.
- **Cause.** Such a token needs a lookup of the reference `site/ID`, which counted only fresh shards, or `2f + 1` live ones. A node is fresh for 30 s after it has compared
  its index with a quorum. So all such reads failed from 30 s into an outage. The lookup of a blob has a rule for that case, and this one lacked it.
- **Fix.** Once all owners have answered or failed, or after 200 ms, `f + 1` owners with the highest record suffice, unless that is a tombstone. Sources do not count,
  so a handover during the outage can still leave too few.
- **Test.** `TestReferenceLookupWithoutFreshShards`.
