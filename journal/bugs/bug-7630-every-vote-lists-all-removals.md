# Bug 7630: an anonymous 404 transferred every tombstone from every node

- **Found by** a tester of [bug 7301](bug-7301-absence-counts-a-missed-upload.md), with `retest-deletion-404-traffic`. No release had it.
- **Symptom.** A private blob has 240 deleted references, and its owner renews others. Eight anonymous readers then filled the links of 7 nodes with 20 Mbit/s each.
- **Cause.** Every vote of absence listed all removals, in both rounds, although the nodes agreed on them.
- **Fix.** A vote with over 4 removals sends only their digest, in `UnlistedDigest`, on which a quorum already had to agree. Once two authoritative votes differ in it, the lookup asks for the lists.
- **Tests.** `TestVotesDoNotListTheRemovalsThatTheyShare`. `TestAbsenceIsFinalBesideManyOtherRemovals` fails if the lists are never sent.
- **Cost.** With over 4 removals, a 404 that needs the write-back takes at least one more round. A lying node, or deletions that keep arriving, still cause the full lists.

One run of 15 s each, on a busy machine:

| Version | Name size | Nodes sent | Private reads | Their median | Median of a public read |
|---|---|---|---|---|---|
| d74b435e | 60 B | 37 MB | 3,157 | 18 ms | 9 ms |
| Before | 60 B | 205 MB | 1,227 | 72 ms | 19 ms |
| After | 60 B | 51 MB | 3,993 | 16 ms | 6 ms |
| Before | 1,000 B | 250 MB | 536, of which 5 got 503 | 226 ms | 62 ms |
| After | 1,000 B | 45 MB | 2,693 | 29 ms | 5 ms |
