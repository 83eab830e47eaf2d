# Bug 329: a damaged HTTPS chain is loaded

**Found by** the model tester `read`, with `read-https-loads-damaged-chain`.

**Symptom.** Handshakes failed.

**Cause.** `LoadX509KeyPair` parses only the leaf, and skips malformed PEM blocks.

**Fix.** Every block must decode and parse.

**Test.** `TestChainWithADamagedIntermediateIsRefused`. Test and script fail at 253fbd9 and pass with the fix.

**Cost.** None.
