# Bug 470: a running node on a congested link was shown as `down`

- **Found by** a model tester as a lead, and reproduced by another model.
- **Symptom.** All traffic between 16 nodes shared 8 Mbit/s during a full reshuffle. `status` showed nodes as `down` with the flag `unreachable`, although they sent heartbeats. With 8 Mbit/s for each node it did not.
- **Cause.** The second fix of bug 130. A node's call to its own address passed the same limit and timed out after 1 s, like the probes of its peers. The leader took it for a process at another address.
- **Fix.** A process that has answered at its registered address no longer reports that address as silent. `status` also listed `unreachable` twice for some nodes, and now lists it once.
- **Test.** `TestAddressIsSilentOnlyIfTheProcessHasNeverAnsweredAtIt` and `TestUnreachableFlagOfAnEarlierObservationIsNotRepeated`.
- **Cost.** A running node that loses its address keeps its state, with the flag `unreachable`.
- **Result.** With only the peer traffic capped, no node was `down` in 100 s. With the heartbeats capped too, 9 of 1,710 node samples were still `down`, without flags. That was not traced; late heartbeats would explain it.
