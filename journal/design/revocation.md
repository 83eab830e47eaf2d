# Revoking certificates

## Problem

A certificate was valid for a year whatever happened to its holder. A removed node could still list and fetch slivers
and send heartbeats, and a stolen gateway or operator directory could renew itself for ever.

## Options

None of these was measured; each rejected one has a counterexample.

| Option | Verdict |
|---|---|
| Short-lived certificates | Reads must continue with every controller down, so a certificate has to outlive any outage. Clocks may also be days apart. |
| Allow only what the committee lists | A node with an old committee cannot tell a removed peer from one that joined later. After a rollback it would refuse the peers that could update it. |
| A list in the policy document | The policy then reached only gateways and witnesses, and is not tied to an epoch. |
| Revoke certificates issued before a time | A renewal by a controller whose clock is ahead escapes it. |
| Ban the name for good | A reinstalled machine could not keep its name, and replacing a node's keys would revoke nothing. |
| Revoke enrollments before an epoch, in the committee | Chosen. |

A certificate carries the epoch of its enrollment, and renewal copies it. The committee maps a name to the epoch of its
latest revocation. Committees are already signed, persisted, forwarded by peers and recovered by wiped controllers, so
revocations need no channel of their own. One epoch revokes the certificate, retires the writer key and moves the slots.

The price is that a revocation needs an epoch, and so a majority of the nodes.

## Open connections

Checking only at the handshake leaves a busy connection open indefinitely. Instead of keeping a registry of connections
to close, each read from a TLS connection looks the peer up in the current committee: two atomic loads and a lookup in a map
that is usually empty.
