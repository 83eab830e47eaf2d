# Bug 8625: A client of a trusted TCP balancer without the PROXY protocol can name its address (open)

- **Found by:** A model's [design review](../reviews/design-review-follow-up.md).
- **Symptom:** A TCP balancer is in `--trusted-proxy`, but sends no PROXY header, which the manual requires. A client that sends one, or `X-Forwarded-For`, counts as that address in the log and in the limits for each client.
- **Cause:** `acceptProxyHeader` accepts a header from any trusted peer, and requires it from none.
- **Why it is open:** The gateway receives the same bytes as from a balancer that adds the header, or from an HTTP proxy. A fix needs a setting for the protocol of each proxy, which every existing deployment would have to add.
- **Test:** `TestClientOfABalancerWithoutThePROXYProtocolCannotNameItsAddress`, an expected failure.
