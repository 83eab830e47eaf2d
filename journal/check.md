# Checking the promises on real processes

## Problem

The simulation has no real processes, sockets or disks. `gimbal-lab check` covers those, and judges only what clients
sent and received, so that it shares no logic with the read, write or repair paths. It does use the product's BLAKE3 and
certificate verification. [Its page](../docs/check.md) lists its faults and rules.

## Results

`gimbal-lab check --seed N --epochs 200 --duration 8m`, both seeds at once on 10 shared cores, with data on tmpfs.

| | Seed 1 | Seed 2 |
|---|---|---|
| Epochs | 200 | 200 |
| Time, with the 60 s wait | 277 s | 305 s |
| Faults (8 to 10 of each of 9 kinds) | 74 | 84 |
| Most failed shards in a partition (`f` = 21) | 17 | 15 |
| Requests | 27,530 | 31,159 |
| Certificates verified | 4,373 | 4,824 |
| Writes with unknown outcome | 18 | 12 |
| Reads of saved blobs | 15,530 | 17,023 |
| Of those, attempts refused or disconnected (gateway kills included) | 212 | 238 |
| Reads of blobs deleted for 60 s | 646 | 871 |
| Reads of expired or unwritten blobs | 4,154 | 5,236 |
| **Violations** | **0** | **0** |

The controllers quarantined a node after 12 of the 17 `lie` faults. Each quarantine that the run ended was of the latest liar.

## A wrong first schedule

The first scheduler rotated every 0.7 s without a break. It passed 200 epochs on both seeds, but injected only 17 and 13
faults; on seed 1 the last began after 26 s. The likely cause: a confirmation is void in a later epoch and a release waits
3 s, so sources accumulate until any one node exceeds the share that may fail. Rotations now stop while the next fault is 4 s
overdue, and faults continue for the whole run.

## Limits

- The schedule reserves 8 shards for the next rotation, so these runs never reached exactly `f` failed shards. The `outage`
  scenario and the simulation do.
- The checker's rules are tested on constructed histories. No run with a deliberately broken product has been made.
- A deletion with unknown outcome excuses every later 404 of its blob. Half of the blobs are never deleted and never expire.
