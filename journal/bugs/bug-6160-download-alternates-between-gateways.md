# Bug 6160: a download moved between gateways without progress

- **Symptom.** If every gateway looked silent, a read with several URLs left each body for the next gateway. In virtual time, with late probes and prompt headers, it never received a byte and never failed.
  On real processes, a client whose link fell to 4 Mbit/s took up to five times as long as without routing.
- **Cause.** Leaving a silent body was not charged to the retry budget, and any substitute that answered at all would do. Each move discards the bytes in transit, and with `WithChecksums` the partial frame.
- **Fix.** A move after less than 1 MiB doubles that read's silence timeout, so the stall timeout and the retry budget apply in the end. A substitute whose own probe was late is used only after 1 s.
- **Tests.** `TestDownloadProgressesWhileEveryGatewayLooksSilent`, `TestDownloadPrefersItsGatewayToOnesWithLateProbes`.

Eight readers of 100 KB blobs with checksums, through proxies to four gateways, for the 4 s after their shared link falls to 4 Mbit/s. Alternating runs on a busy machine:

| Client | Runs | Median read, s | Bytes received per useful byte |
|---|---|---|---|
| Without routing | 2 | 1.5 | 1.01 |
| e6f35fe7 | 3 | 2.9-7.1 | 2.1-4.9 |
| With the doubling | 6 | 2.1-4.2 | 1.7-2.6 |
| With both changes | 3 | 1.7-1.8 | 1.2-1.3 |
