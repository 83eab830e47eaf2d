# Bug 7501: a node on a slow link never got a large policy

- **Found by** a tester, at 69d4a971: `retest-policy-node-never-gets-large-policy`.
- **Symptom.** With 180,000 blocks, an empty node on a link of 5 Mbit/s was still `catching_up` after 77 s and 45 MB.
- **Cause.** The heartbeat's 7 s included the transfer, and the committee travels in the same reply. A node's upload of its policy to an empty controller had the same limit.
- **Fix.** The timeouts of calls to a controller count from the last byte. Only the signed documents of a reply that took over 7 s are used. The node is now active after 12 s and 7 MB.
- **Cost.** A process stays with a controller that sends slowly but steadily.
- **Test.** `TestHeartbeatDeliversAPolicyWhoseTransferExceedsTheTimeout`.
