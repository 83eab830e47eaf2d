# TLS records outside crypto/tls

## Problem

In a profile of cold reads, AES-GCM was 11% of all CPU time, and the copies in and around `crypto/tls` another 4%. Go 1.26
encrypts one block per instruction. The processor can do four, with VAES and VPCLMULQDQ on 512-bit registers.

## Options

| Option | Result |
|---|---|
| Kernel TLS, which has a vector AES-GCM | Not built: the test machines' kernels lack `CONFIG_TLS`. It also needs the traffic secrets, and a second path for such kernels. |
| A faster cipher inside `crypto/tls` | It has no way to register one. |
| OpenSSL through cgo | Not built: Gimbal builds with Go alone. |
| No encryption of slivers, which are public and verified | Not built: internal traffic is specified as mutual TLS. |
| `crypto/tls` for the handshake, then Gimbal's own records (`0b676b3`) | Built, measured below, and removed. |
| **`crypto/tls` for everything** | Chosen; see the decision. |

The traffic secrets came from `KeyLogWriter`. The socket handed `crypto/tls` one record at a time, so it could not buffer
bytes that followed the handshake. The `tls.Conn` and its buffers were then garbage.

## Measurements

| Measure | Before | After |
|---|---|---|
| `BenchmarkGCM`, 16 KiB, one run on a loaded machine | 2.7 GB/s | 8.6 GB/s |
| The same, 100 bytes | 248 ns | 162 ns |
| Cold reads, CPU s/GB; both builds ran at the same time on one 8-core VM, three times | 6.05, 5.58, 5.53 | 5.29, 4.70, 4.81 |

Knowing the record boundaries also lets the socket set `SO_RCVLOWAT`, so that a partial record wakes nobody. At 50 Mbit/s
that gains nothing measurable (gateways took 0.82, 0.73, 0.82 cores without it and 0.77, 0.80, 0.76 with it), because a
sliver mostly arrives as one offloaded packet. It stays for links of about 10 Mbit/s, where each 1,448-byte segment woke
the gateway; its gain there was not measured by itself.

## The cost

This was cryptographic code without an external audit. It was kept small: AES-128 only, separate passes for the keystream and
the hash, the tag checked before decryption, and no branch or address that depends on a secret. The tests compared it with
`crypto/cipher` at 1,800 lengths and by fuzzing, and exchanged records, alerts and key updates with a `crypto/tls` peer.
Other processors, the other two cipher suites and FIPS mode used the standard libraries' ciphers in the same record layer.

Interleaving the two passes would save at most 1.5% of a read, and was left out.

## Decision

The record layer and the assembly were removed again; `e53026d` still has them. They saved 13 to 16% of a cold read's CPU time. But TLS is
what stops a node from speaking for a gateway or for another node, and a subtle defect in a cipher passes every test. That gain does not
justify unaudited cryptography as the default, and nobody should turn it on behind a switch. `SO_RCVLOWAT` stays, since it needs only the
length in a record's header.

It was deleted later, since it had shown no gain of its own.
