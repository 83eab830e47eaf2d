# Bug 5282: Slow clients took an edge's whole upload window

- **Found by:** Reading `edge/forward.go`.
- **Symptom:** Over 80 ms, in virtual time, an upload of 4 MiB in reads of 16 KiB took 41 s beside 200 uploads that waited for their clients, and 1 s alone.
  Alone in reads of 1,000 bytes it took 3 s.
- **Cause:** An upload reserved 256 KiB of the shared window before it read from its client, and released its finished chunks only after that read.
  With the window full, each round trip carried one read.
- **Fix:** A chunk holds the window only while it is in flight, and reads add up to a chunk while a window is full. Both cases now take 0.6 to 0.7 s.
- **Tests:** `TestWaitingClientsDelayNoOtherUploadOfADistantEdge` and `TestSmallFragmentsDoNotSlowAnUploadOfADistantEdge`, which failed without it.
