# Test of the audiences' scopes (model-tested)

It covers the fixes of bugs 7150 to 7155, on real processes at 9a99defc.

## Tried

`retest-reads-scope-matrix` gives 120 blobs random sets of seven kinds of reference, and changes them while five kinds of token read at two gateways and an edge.
About 79,000 reads ran with caches on or off, beside `f` paused nodes, three full rotations, `f` isolated nodes without a controller for 80 s, and `2f` paused nodes.
No forbidden read got 200, no saved blob got 404, and no private one was marked public.

## Found

- [Bug 7450](../bugs/bug-7450-signed-token-revives-deleted-content.md) and [bug 7451](../bugs/bug-7451-undecided-scope-holds-admission-window.md), both fixed.
- **Open.** A token without `blob` gets 503 for content with a plain reference that about 60,000 references of S3 outlive (`retest-reads-many-references`).
  That lasts while more are added. Afterwards, the first read failed and its retry succeeded. `FindScopedRecord` loads each of them. d74b435e failed from about 6,000 on. A fix needs the scope in the expiry index, which changes the disk format.

## Edited tests

They are as strict, with one gap: the fake in `TestOnlyALeaseOnTheReferenceOfASiteReplacesItsLookup` now declines scoped audiences itself, so it does not cover a copy whose lease is outside the scope.
`TestLeaseOutsideTheScopeIsDeclined` now covers the real check.

## Not tried

Fills on limited links, disk caches, prewarming, running downloads and mixed versions were only read, if at all. So was a slow index sync in a handover: sources do not vote, and a scope may need votes.
