# Test of the core under power losses, packet faults and slow links (model-tested)

The real programs were tested at 0699451f, on a machine whose load was 150 to 500. No run lost data, leaked a blob or returned a wrong byte.

## Found

These are not fixed.

| Fault | Result | Cause |
|---|---|---|
| The leader's connections to the other controllers lose their packets above 1,500 bytes, and 300 IDs are blocked | No controller leads while the fault lasts, so `block` and `status` fail. | Raft's heartbeats pass, but its entries do not. Only a timeout of reads makes a leader yield. |
| A gateway's connections to the nodes lose those packets | Every uncached read gets 503, and `/readyz` stays 200. | Readiness depends on a small exchange, whose connection stays intact. |
| The only source of a standby node has an uplink of 5 Mbit/s | The handover misses its deadline and `--slow-source-timeout`. A rebuild would take 5 s. | A late source is bypassed only if it is slow, and an only source is compared with itself. |
| A node joins 48 others over 5 Mbit/s, and three sources die | In two runs of three it decodes over twice the pairs of those sources, such as 37 for 16. Starved cores may contribute. At 10 Mbit/s it decodes only theirs. | Probably, the repairs fill the downlink, which counts as a stall of the running sources. |

## Held

| Test | Result |
|---|---|
| Power losses of all processes on ext4 with `data=writeback` and on XFS, after random unsynced pages were written | Every confirmed upload and deletion held in over 45 losses. |
| Records of mixed requests under random faults, including lost packets, resets, lying nodes and a stale node | No wrong answer. On starved cores, many reads got 503 or were late. |
| Two such runs with the race detector | No report. |
| Blobs of 1 and 2 GiB on 256 shards: rotation, rebuild, paused nodes, damaged segments, half of the nodes down | Every read was right. No process exceeded 280 MiB. |
| Up to 250 concurrent uploads to 256 shards on four nodes | All were stored. |
| An owner or a standby node loses its large packets | No request failed. |
| Edges and a gateway lose their large packets, while blobs are deleted and blocked | None was served late. |

## Leads

- A gateway that reads a mock memory limit of 256 MiB reached 351 MiB with 120 concurrent uploads of 1 MB, since the memory for uploads does not follow the limit. No real limit was applied.
- A scan for whole copies waits while pairs are pending, which should delay its renewals of leases for a whole rebuild. This was only read.
- The checker's rule `D3_prompt_refusal` also counts refusals for overload that have no JSON body, such as those of HEAD.
