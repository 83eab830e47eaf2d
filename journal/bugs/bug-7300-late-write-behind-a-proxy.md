# Bug 7300: behind a proxy, a late deletion removed a later upload

- **Found by** a review of the limits at d74b435e. It is the remainder of [bug 101](bug-101-abandoned-writes.md), and was listed as a limit.
- **Symptom.** A client without `X-Reservation` times out on a DELETE, and uploads the blob again. The proxy delivers the DELETE afterwards, which removes the certified upload.
  A late upload undid a deletion, and a late publication published a private upload.
- **Cause.** The proxy answers the gateway's check of the connection, whether or not its client still waits.
- **Fix.** A proxied request counts as one with `X-Reservation: none`, so it changes a reference's state only when its client repeats it after a 428. A request is proxied if it comes from a `--trusted-proxy`
  of the gateway or the edge, or has `Forwarded`, `Via` or `X-Forwarded-For`. The browser client now answers a 428.
- **Tests.** `TestLateWriteBehindAProxyUndoesNoLaterWrite`, `TestDeletionThroughALoadBalancerNeedsItsReservation`, `TestDeletionFromATrustedProxyOfAnEdgeNeedsItsReservation`, `web/test/reservation.test.ts`.
- **Cost.** Behind a proxy, a deletion, a publication and an upload after a deletion take a second request, and a program that ignores 428 must change. First uploads, renewals, direct requests and reads cost nothing more.

## Why the client must take part

Bug 101 shows two runs in which every process gets the same bytes at the same times. The deletion must not take effect in one, so it can take effect in neither before the client has sent something more.

| Option | Why not |
|---|---|
| Answer 307 with the reservation in the URL | Most libraries would follow it unchanged. But `curl --fail` without `--location` exits 0, so a script would report a deletion that did not happen. |
| Refuse only if the reference was written recently | A repeated upload reuses the record, so it leaves no trace. No bound on the delay is known either. |
| Require the header of every request, or of every new token | It breaks direct clients, whose connection already gives the proof. |
| Require it of proxied renewals too | A daily extension would get 428, and its blob would expire. A late renewal only raises the expiry of a live reference. |

## What remains

- A proxy that is not named in `--trusted-proxy` and adds none of those headers sends the bytes of a direct client. The manual requires that flag.
- A client that neither closes nor resets its request is still waiting for it, so its later requests are concurrent.
