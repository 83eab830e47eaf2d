# Bug 8282: a composed link to a decomposed file name got 404

- **Found by** a tester, at d74b435e, by hand.
- **Symptom.** A site from macOS works there, but its link `café` (U+00E9) got 404 for the file `café` (`e`, U+0301).
- **Cause.** Paths were compared only byte for byte.
- **Fix.** After a miss, the lookup compares the composed forms (NFC). A parsed manifest indexes its other paths by that form.
- **Rejected.** Composing the names in `site put` would change the IDs of existing directories, so that `site delete --from` misses them, and would not help stored sites.
- **Tests.** `TestFindFilePrefersTheExactPathToAnEquivalentOne`, `TestTextFromWindowsAndMacOSIsAccepted`.
- **Cost.** An exact hit runs the same lookup as before. Parsing makes one more pass over the paths, which was not timed.
