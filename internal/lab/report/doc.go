// Package report turns the measurements of a benchmark into metrics and verdicts, as text, JSON or a plot.
//
// A check can name any metric. In JSON, null is "not measured", and "inf" is a failed read or an unfinished handover.
// These metrics need a definition:
//
//   - background_ratio, cold_ratio: p99 of the background reads, or of the cold ones, over the control run's.
//   - crowd_ratio: p99 of the crowd's reads over the control run's cold p99.
//   - live_ratio: p99 of the reads of blobs that have just been uploaded, over the control run's.
//   - cache_ratio: The control run's background p99 over that of the run without caches.
//   - wrong_answers: Responses with a wrong byte, a wrong length, 404 for a saved blob, or content for an expired one.
//   - late_stream_percent: Streams that failed, or took over 1.25 times their bytes over their rate, plus 2 s.
//   - stream_wait_p99_ms: p99 of each stream's longest wait for its next 250 ms of bytes, the first included.
//   - uploaded_percent: The bytes of the uploads that succeeded in a window, as a share of those scheduled in it.
//   - not_found_cost_ratio: The node CPU that the test run adds per 404, over the control run's per read.
//   - gateway_overhead_mib: The largest resident size of a gateway, less its cache.
//   - disk_read_load_percent: The bytes that nodes read from the device in the control run, as a share of its rate of
//     random reads.
//   - idle_disk_used_percent: The time that the disk needs to read and write a handover's bytes sequentially, as a
//     share of the time that those reads leave.
//   - node_bytes_per_byte: Bytes through the uplink shapers per delivered byte. node_bytes_per_stripe_byte counts a
//     range as the stripes that it touches.
//   - steal_percent: The share of the cores' time that a hypervisor withheld. A few percent lengthen p99.
//   - goodput_percent: Bytes of successful reads as a share of capacity, outside a freeze. Headers alone limit it to
//     about 95.
//   - retry_amplification: node_bytes_per_byte over that of the run without retries.
//   - refusal_max_ms, unanswered_attempt_percent: The slowest 503, and the attempts that timed out, among those that no
//     freeze can have delayed.
//   - recovery_seconds: Time from the end of the crowd or of remove_cores until every later second has no failed read
//     and at most twice the control run's p90.
//   - handover_time_ratio: Time until all receivers without a fault hold their data, over the time that an average
//     receiver's link needs for its share.
//   - idle_capacity_used_percent: While a handover runs, its traffic and that of repair as a share of the uplink
//     capacity that everything else leaves.
//   - idle_links_used_percent: The same during repair too, and against the downlinks of a replacement's new owners if
//     those are slower.
//   - idle_cores_used_percent: In those seconds, the CPU time beyond the control run's as a share of what that leaves.
//     idle_resource_used_percent is the greater of the two.
//   - cpu_ms_per_read, core_load_percent: CPU time of all servers, per successful read and as a share of their cores.
//   - copy_read_percent: The share of the fetches from nodes that a whole copy served. It and the two above also exist
//     with the prefix control_.
//   - moved_mb, restored_mb: Uplink bytes of handover and repair, and the bytes that their receivers report having
//     written, until the last ends or settle does.
//   - repair_bytes_per_restored_byte: All bytes into the wiped nodes until they are whole, over the bytes that they
//     then store.
//
// The breakdown has the mean stages of the successful background reads, for the middle half and the slowest 1%, by the
// source in Server-Timing. lag is the generator's, client the rest of the time until the status line that no server saw
// (links and retries), and body the time after it.
//
// Bandwidth by class divides the shapers' bytes in proportion to the nodes' gimbal_rpc_sent_bytes_total.
package report
