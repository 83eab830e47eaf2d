# Bug 118: The edge served a truncated cache file

- **Found by:** The model tester `service`, with `service-edge-truncated-cache-file`.
- **Symptom:** `curl -C -` exited 0 with a wrong file, and `gimbal get` still failed after 135 s.
- **Cause:** nginx neither syncs a cache file nor checks its length, and revalidation renewed it.
- **Partial fix:** `deploy/nginx/tmpfiles.conf` empties the cache at boot, which covers a power loss. Revalidation is off, so
  every file is replaced after two minutes.
- **Test:** `TestEdgeDiscardsTruncatedCacheFilesAtBoot`.
- **Cost and limits:** A file truncated without a reboot still gives wrong bytes for up to two minutes, so the script still fails
  its `curl` check. A second nginx server for the cache would detect it, but was not built: a Unix socket left by SIGKILL prevents
  a restart, and loopback TCP adds receive buffers per slow client.
