# The edge's targets

## The launch

`gimbal-lab bench gateways-edge --edge --duration 16s --set settle=0s` on a 32-core AMD EPYC VM that ran nothing else, after [the fix of bug 522's refusals](../design/edge-shared-delays.md).
nginx is `--nginx-edge` with the file and the binary of 81d8f49, once. Edges have no link cap on either side.

| | Edge, seed 32001 | 32002 | 32003 | nginx, 32001 |
|---|---|---|---|---|
| p99 of the first 8 s, ms; ratio (must hold: 3; target: 1.8) | 41; **3.24** | 50; **3.87** | 37; **3.11** | 30; 3.43 |
| With a slow gateway (3; 2.5) | 30; 2.55 | 18; 1.58 | 16; 1.36 | 2,018; 220 |
| Cold ratio (3) | **3.40** | **3.68** | 2.96 | 173 |
| Refusals; failed reads | 0; 0 | 0; 0 | 0; 0 | 2,042; 4 |
| Cores: edges; all servers | 4.3; 20.0 | 4.1; 19.6 | 4.0; 18.8 | 4.0; 18.4 |
| Seconds that the virtual CPUs waited for the host | 456 | 101 | 8 | 13 |

The short run gives the start of the launch more weight than the defined 120 s do, which were not run. nginx is one cache that evicts lazily, so it holds the whole crowd, while each of the eight edges has 8 MB.
Its nodes sent 0.22 bytes per delivered byte, against 0.27. Unrouted `gateways` ran once, with 182 s of such waiting: p99 69 ms, ratio **5.8**, and a control p99 of 24 ms with caches against 12 without.

## Throughput and CPU time

These are from a heavily shared machine, so rates are low and noisy, and CPU times are the better measure. Both sides ran at the same time on 8 threads each, for 6 s, on three seeds.
For misses, nginx's `proxy_cache_key` also has `$request_id`, since it otherwise hits 99% of the reads despite its size limit.

| Scenario | Measure | `gimbal edge` | nginx | Target |
|---|---|---|---|---|
| `edge-misses` | Reads/s | 2,619, 1,511, 2,266 | 1,002, 1,345, 1,892 | Twice nginx's: met once |
| | CPU ms per read: edge; all servers | 0.53 to 0.58; 1.44 to 1.62 | 0.77 to 0.97; 1.76 to 2.37 | |
| `edge-misses-large` | MB/s | 417, 533, 583 | 133, 333, 333 | Twice: met once |
| | CPU s/GB: edge; all servers | 1.4 to 1.6; 5.4 to 6.1 | 2.4 to 2.7; 7.4 to 8.7 | |
| `edge-hits` | The edge's CPU ms per read | 0.22, 0.23, 0.23 | 0.61, 0.62, 0.62 | No more than nginx's: met |
| `edge-disk-hits` | GB per CPU second of the edge | 0.94, 0.94, 1.16 | | 2: missed |
| `edge-fills` | CPU ms that a fill adds | [0.75, 0.81](../design/cheap-fills.md) | | 0.4: missed |
| `edge-distant --duration 15s` | Median miss, ms | 97, 98 | | 100: met |
| `edge-faults --scale 0.5 --duration 60s` | Worst ratio; slowest read, ms; failures | 1.18, 1.20; 64, 77; none | | 2; 300; none: met |

- **Misses cannot double on full cores.** Gateways and nodes take about 60 and 75% of the CPU time of the two kinds, behind either edge. Even a free edge would gain only 1.9 to 2.3 times, and 1.7 to 1.9.
- **A disk hit** spends 22% on the read from the page cache, 17% on BLAKE3, and about 17% on the socket's copy, pages and wake-up. Those alone are about 0.5 s/GB, which is the whole target. `sendfile` would send bytes other than the verified ones.
