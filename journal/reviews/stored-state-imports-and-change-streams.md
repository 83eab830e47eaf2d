# A damaged stored state, imports and streams of changes

A test of the fixes of bugs 8600, 8641, 8660 and 8700 to 8706, at cd7b8523, on the real programs.

## What held

- **Stored state (8706).** A leader discards no state of d74b435e. It refuses, and keeps, a state beside another cluster's key or a replaced key file.
  After a discard, a gateway's revocation and every acknowledged block held, also those made while half or all of the nodes were down.
  A block was lost that no node or gateway had received, and whose command had failed for that reason.
- **Imports.** An ordinary disk with whole copies or a rotated log exits with 0, and so does one in the lean layout. No deleted blob is extracted while the nodes answer.
  Three of the four tests of bugs 8700 and 8703 fail without their fix, and the fourth checks that nothing is extracted needlessly.
- **The script of bug 8703.** `final-operator-import-extracts-whole-copy` is a fair replacement. It adds the runbook's upload, and then requires status 0 and at least one recovered blob, which the original did not.
- **Streams.** Epochs start during a stream of `layout set`, `nodes weigh` or enrollments. Maintenance calls succeed through a pause of all nodes.
- **Listings (8600).** A gateway whose clock stepped by 1 s, an hour either way or 30 days called both live references live in 150 of 150 listings.
  By the code, the guard of `delete --all` overlooks only a reference that expires within 2 s.
- The scripts of bugs 8701, 8702 and 8705 pass. That run of 8701 had no timeout of nginx, so it did not reach the fallback.

## What it found

| Bug | State |
|---|---|
| [8750](../bugs/bug-8750-import-skips-compressed-backup.md): an import calls a compressed backup deletable | Fixed |
| [8751](../bugs/bug-8751-import-extracts-deleted-copy-without-nodes.md): an import that reaches no node extracts deleted content | Fixed |
| [8752](../bugs/bug-8752-maintenance-stream-stops-epochs-after-an-outage.md): a stream of maintenance calls stops epochs after one outage | Fixed |
| [8753](../bugs/bug-8753-blocked-site-stays-prewarmed.md): a blocked site stays prewarmed | Open |
| [8754](../bugs/bug-8754-revocation-times-out-in-a-stream-of-changes.md): a revocation times out in a stream of changes | Open |

## Not tried

Over 3 enrollments a second, which wait for the same condition as bug 8754. New faults behind nginx.
