# Bug 3015: the upload of a crashed gateway holds its space for a minute

- **Found by** the model tester `audit`, with `audit-abandoned-upload-fills-nodes`.
- **Symptom.** A blob needed over half of the free space. Its gateway was killed, and retries at another got 503 for 63 s.
- **Cause.** A node reserves the whole pair, and only the idle timeout ended an upload.
- **Fix.** A node that cannot open an upload removes those whose latest request came over a connection that has closed. The gateway's own retry then succeeds: the script got 201 after 4 s.
- **Test.** `TestOnlyADisconnectedUploadYieldsItsSpace`.
- **Cost.** A transfer that is between two connections at that moment starts again.
- **A running gateway** also left open each transfer that it gave up, as after a cancellation. It now aborts those of over one group with the new method 84, which costs one call per node.
  An earlier release refuses that method, and keeps its idle timeout. Tests: `TestCancelledWriteLeavesNoUploadOpen`, `TestAbortedUploadReleasesItsSpaceAndTableEntry`.
