# Bug 6040: jitter starves the credit of uploads and handover

- **Found by** storing a corpus on 26 virtual machines, which took 10 to 28 times as long as their links need.
- **Cause.** A node took path jitter and the pauses of a virtual machine for a queue on its downlink, and cut its credit rate to about 1 MB/s.
- **Fix.** Delays that no queue can explain are removed from the samples. See [write-credit.md](../design/write-credit.md).
- **Test.** `TestUploadsKeepTheirCreditDespiteJitterAndSteal`: under 1 MB/s before the fix. `TestHandoverFillsDownlinkDespiteJitter` covers handover.
