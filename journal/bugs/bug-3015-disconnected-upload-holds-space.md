# Bug 3015: the upload of a crashed gateway holds its space for a minute

- **Found by** the model tester `audit`, with `audit-abandoned-upload-fills-nodes`.
- **Symptom.** A blob needed over half of the free space. Its gateway was killed, and retries at another got 503 for 63 s.
- **Cause.** A node reserves the whole pair, and only the idle timeout ended an upload.
- **Fix.** A node that cannot open an upload removes those whose latest request came over a connection that has closed. The gateway's own retry then succeeds: the script got 201 after 4 s.
- **Test.** `TestOnlyADisconnectedUploadYieldsItsSpace`.
- **Cost.** A transfer that is between two connections at that moment starts again.
- **A running gateway** also left open each transfer that it gave up, as after a cancellation. It now aborts those of over one group with the new method 84, which costs one call per node.
  An earlier release refuses that method, and keeps its idle timeout. Tests: `TestCancelledWriteLeavesNoUploadOpen`, `TestAbortedUploadReleasesItsSpaceAndTableEntry`.
- **The limit of 1,024 open uploads** also counted those transfers, by the code. No refusal was reproduced before the abort existed: the next upload succeeded after 1,400 and after 1,600 cancellations over HTTP/2.
  After the latter, two slow nodes had 3.5 and 3.3 GB of segments, or about 1,000 and 950 pairs, which is just below the limit. That run was not repeated with the abort.
