# Process directories, enrollment and the local cluster

## One directory per process

`gimbal up` and a deployment on many machines had to run the same code, or the local tests would prove nothing about
production. So `init` and `up` write the same thing: a self-contained directory per process, with no absolute path in
it. `up` only adds addresses on loopback and starts `gimbal ROLE --dir DIR` for each.

## Addresses that survive a restart

Node addresses are in the signed committee, so they must stay valid while the cluster is stopped, and tests start many
clusters at once. Only the chosen option was built.

| Option | Problem |
|---|---|
| Ask the kernel for free ports | They lie in the ephemeral range, where any outgoing connection or other cluster can take one from a stopped node |
| A random block of low ports on 127.0.0.1 | Two clusters of 41 ports overlap with probability about 0.4%: a flaky test suite |
| Low ports on a random address in 127/8 (chosen) | Linux only; elsewhere it degrades to the previous row |

## Enrollment

The usual design is a join token and an endpoint that accepts unauthenticated clients. It adds a secret to distribute
and the only listener without mutual TLS. Instead the new machine prints a request, the operator approves it, and the
machine accepts the grant. Both documents are public, so they can travel by any route that keeps them intact. It costs
three commands, not two. `init` takes the same requests, which spared the controller a state with no members.

Each gateway's signing key is its writer key, so no private key is shared among gateways either.

Following the manual on separate hosts found two faults that loopback had hidden. A controller with a host name did not
start, because etcd binds only IP addresses; a host name now binds every interface. And the manual's first upload
lacked `--token-file`, because the client sends a directory's token only to a local cluster. After those fixes, ten
virtual machines were deployed, grown, rotated, restarted one at a time (three controllers and six nodes) and drained
under a loop of uploads and uncached reads without retries: 163 uploads and 649 reads, none failed.

## Starting 1,000 nodes on one machine

`gimbal up --nodes 1000 --standby 10` on 18 cores of a busy 32-core machine, timed until `cluster.json` appears. Writing
the keys takes 1.3 s. The rest is the first index sync, in which every node dials about 130 peers at once: TLS
handshakes were 64% of three nodes' CPU profiles, and under that load many time out and are repeated.

| Variant | Ready after | Nodes' CPU |
|---|---|---|
| No limit, two early runs | 79 s, 65 s | not recorded, 1,114 s |
| No limit | 71 s | 1,199 s |
| At most two first dials per node, each holding its turn for up to 1 s | 49 s | 818 s |

The last two rows are one alternating pair, so the gain is an indication only. The guess had been a threefold one.

The limit was not kept. Nodes on machines of their own gain nothing from it, and it has a cost there: a new owner with
42 unresponsive peers would wait up to 21 s to reach the healthy ones. Without it, the 60 s target is missed on 18
cores; by the CPU total it needs about 20 free ones. One connection per pair of nodes instead of one each way would
halve the handshakes at no such cost. An idle machine of 32 cores is [ready in 17 s](idle-node.md) without either.
