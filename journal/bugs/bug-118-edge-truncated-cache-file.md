# Bug 118: The edge served a truncated cache file

- **Found by:** The model tester `service`, with `service-edge-truncated-cache-file`.
- **Symptom:** `curl -C -` exited 0 with a wrong file, and `gimbal get` still failed after 135 s.
- **Cause:** nginx neither syncs a cache file nor checks its length, and revalidation renewed it.
- **Fix:** The cache is a second server on loopback, so the check of [bug 102](bug-102-edge-truncated-slice.md) sees a short cache file
  as a short response. `deploy/nginx/tmpfiles.conf` empties the cache at boot, which also covers files that a power loss filled with zeros.
  Revalidation is off, so every file is replaced after two minutes.
- **Rejected:** No variable has the length of a cached body, and `$body_bytes_sent` omits buffered output. A Unix socket that SIGKILL
  leaves behind prevents a restart.
- **Tried:** With the second server alone, 2,500 viewers held 7 GiB in loopback receive buffers, and over half of the other reads timed out.
  nginx 1.22 cannot limit an upstream socket's buffer, so `sysctl.conf` now limits `tcp_rmem`.
- **Test:** `TestEdgeAbortsTheResponseAtATruncatedCacheFile`, `TestEdgeDiscardsTruncatedCacheFilesAtBoot`.
- **Cost and limits:** A loopback connection and a copy per slice, and two more of `worker_connections` per client. A slow client holds
  about 0.8 MiB of kernel memory instead of 0.2, and an upload gets at most 512 KiB per round trip. `nginx -s quit` ends a
  download at its next slice; a reload does not. Responses that need the damaged slice fail for up to two minutes.
- **Open:** Altered bytes are not detected, which the model tester `residual` found missing from the known issues. nginx has no checksum of a cached body.
  By reasoning, caching slices as gzip would not suffice: its CRC follows the bytes that have then been sent. `TestEdgeSendsNoAlteredByteOfACacheFile` is the expected failure.
- **How it ended:** The nginx edge is gone. `gimbal edge` verifies every stripe against the blob's ID before it caches or sends it. Test: `TestEdgeSendsNoByteThatItsOnlyGatewayHasAltered`.
