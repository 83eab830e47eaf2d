# Test of the client's read limit, delayed refusals, the policy's age and commits during planning

A model that wrote none of fdaa08c6, f2800f26, d49d5164 and 60838794 tested them on real processes. Each row is one run on a busy machine, unless it says otherwise.
It found [bug 6500](../bugs/bug-6500-hits-make-other-gateways-look-slow.md) and [bug 6501](../bugs/bug-6501-client-limits-unrelated-reads.md).

| Test | Result |
|---|---|
| Go client: 1,000 reads at once, with round trips of 0 and 300 ms; 1,500 slow readers of 200 KB; 1,000 reads across a gateway's restart | No failure |
| `site get` of 1,500 files, with the gateway paused for 22 s | Complete |
| S3: 1,000 reads at once after a pause of both gateways, 17 times | No failure |
| `overload --scale 0.25 --duration 30s` on ten reserved cores, without and with `--edge` | The slowest refusal took 527 and 537 ms, and all had `Retry-After`. Gateways peaked at 235 MiB, and the edge at 422. |
| S3: 1,500 clients in a closed loop, and a gateway on one shared core | All 1,953 refusals had `Retry-After`. **The slowest took 1.9 s,** at a load average of 186 on 32 cores. It was not repeated on quiet cores. |
| No controller, and then only `f + 1` shards or no witness, for 35 s | No read failed, at a gateway or an edge. |
| In both states, a gateway pauses for 27 s | **Its first request gets 503.** Reads work 20 ms later. |
| In both states, a gateway restarts | It listens after 2 s, and then fails no read. |
| 3,300 changes of blocks, tokens, admins, weights and epochs in 100 s, from eight loops, with 11 leader kills | No command failed, and the controller listed each change. Every gateway and edge applied each block. |
| 1,900 more with 8 kills, and a sleep of 300 ms in `runPlanner` | The same |

- **Not explained.** Of 3,400 S3 reads during the pauses, one reached its handler 71 s late, which then refused it in 0.9 s. The machine was overloaded then, and the 14 later rounds had none.
- **Only read.** A step of the wall clock has the effect of a pause on the policy's age, and also resets a transfer that writes in that moment. The read limit's `beginWait` and `endWait` pair on every path.
- **`runPlanner`** copies every field that `editPolicy` changes, and `commitPolicy` derives the others again. No caller changes the policy before it plans.
