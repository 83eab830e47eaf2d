# Format 3 and the edge, beside 81d8f49

Each pair of runs alternated on a 32-core AMD EPYC virtual machine that ran nothing else, with seeds that were new. No speed work had been done yet.

## `launch --duration 30s`, at f9b5305

Seeds 27101, 27102 and 27103. Every "must hold" passed, and no read failed. The redesigns changed nothing that these runs can show. The handover does not end within 30 s in either version.

| | 81d8f49 | f9b5305 |
|---|---|---|
| Background p99, ms | 29.1, 30.6, 28.8 | 30.9, 30.0, 30.0 |
| Ratio (target: 1.2) | 1.27, 1.33, 1.27 | 1.36, 1.28, 1.30 |
| Cores | 9.6, 10.6, 10.7 | 10.6, 10.5, 10.9 |

## `gateways-edge --edge --duration 40s`, at 9ff133c

Seeds 27201, 27202 and 27203, with the newer lab on both sides. The baseline is `--nginx-edge` with the file of 81d8f49. The host was contended, unevenly, so the last row belongs beside every figure.

| | nginx, 81d8f49 | `gimbal edge` |
|---|---|---|
| Control p99 with caches, ms | 14.9, 11.3, 28 | 8.3, 9.2, 8.9 |
| p99 with healthy gateways, ms | 31, 26, 158 | 18, 91, 36 |
| Its ratio (must hold: 3; target: 1.8) | 3.17, 2.81, 4.32 | 2.22, **10.2**, **4.07** |
| p99 with one slow gateway, ms | 2,018, 2,058, 2,038 | 14, **infinite**, 18 |
| Its ratio (must hold: 3; target: 2.5) | 184, 236, 101 | 1.64, **infinite**, 1.99 |
| Failed reads | none | 0, **1.37%**, 0 |
| Median miss, ms | 7.3, 11.1, 17.7 | 2.2, 3.3, 2.4 |
| Cores | 19.1, 19.6, 19.9 | 19.0, 22.8, 20.2 |
| Seconds that the virtual CPUs waited for the host | 71, 99, 563 | 30, 222, 81 |

The edge avoids a slow gateway where nginx waits for its timeout. But it met every "must hold" in only one run of three, and in the second it failed reads, which nginx never did: [bug 522](../bugs/bug-522-edge-launch-on-busy-cores.md).
