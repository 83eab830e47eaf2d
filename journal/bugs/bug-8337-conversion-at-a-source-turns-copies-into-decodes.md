# Bug 8337: a conversion at a source turned its copies into decodes

- **Found by** a tester of [bug 8060](bug-8060-slow-link-decodes-unconverted-pairs.md), at 0699451f, with `hunt-operator-conversion-decodes-large-blobs`.
- **Symptom.** Two of 16 nodes are drained just after `layout set full`, with blobs of 24 MiB. In 7 of 12 runs, the receivers fetch 3.5 to 4.9 bytes for each byte instead of 1.0.
- **Cause.** The slow link was not the cause, as first guessed. A trace showed conversions that had begun before the drain ending during the copy of their pairs. The receiver took that for a failure of the source, and decoded the pairs.
- **Fix.** The receiver copies such a pair again, once. The script, shortened to 14 s, then passed 12 of 12 runs.
- **Cost.** The groups that had arrived are transferred twice.
- **Test.** `TestPairThatItsSourceConvertsIsCopiedAgainOnce`.
