# Bug 142: `ok-to-stop` answered before the first probes

**Found by** the model tester `upgrade`, with `upgrade-ok-to-stop-after-restart`.

**Symptom.** For 7 s after a gateway started, and briefly after a controller did, `ok-to-stop` ignored a node that this gateway could not reach.

**Cause.** A missing probe report counted as reachability. The same held for a node that had just restarted, since nobody probes a node that is down.

**Fix.** The leader waits until the processes have had the time to find it, and then requests a survey: each gateway probes every owner, and each node its linked owners. The verdict waits for all answers. If one is missing after 4 s, as from an earlier release, it waits until every gateway and owner has been connected for 8 s. `revoke node` and a change of address use the same survey unless forced.

**Test.** `TestStopCheckWaitsForTheProbesOfARestartedGateway` fails before and passes after. `TestSurveyProbesEveryOwnerWithoutWaitingForTheSweep` covers the prober.

**Cost.** Two changes of the advice and one round of probes for each verdict. It takes 3 s if a node is unreachable, 4 s beside an earlier release, and until 12 s after a change of leader if a process is down. The advice and the probe report have an optional field each.

**Rejected without a trial.** Waiting 8 s after every start: it would slow each step of a rolling restart, and with many gateways a sweep takes longer.
