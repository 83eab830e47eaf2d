# The upload pacer and the restart of credit rates

A review of 068318cb and a52b1146, on the real programs.

| Trial | Result |
|---|---|
| A busy program on every core, beside five reads a second; also through an edge, with one thread | [Bug 8040](../bugs/bug-8040-few-reads-slow-uploads-on-busy-cores.md): uploads took 25 to 70 times as long as at 8a09fbe5. None failed. |
| The same reads on idle cores, or the busy program without reads | Held. |
| The scenario `uploads` over 60 s | [Bug 8041](../bugs/bug-8041-uploads-time-out-behind-reads.md): 31% of the uploads timed out. |
| A paused node and a busy program, after both fixes | Held: the same times as at 8a09fbe5. The reads were probably too few for pacing. |
| The nodes' credit rates after their links were capped at 6.25 MB/s | Held: 3.0 to 6.5 MB/s. |

`TestS3CompletionDownloadsOnlyThePartsThatItsInstanceLacks` had failed once with the pacer, and its log was not available. By calculation, the pacer's floor sends that test's uploads
well within its timeout of 3 minutes, so a timeout is an unlikely cause. It passed six times after the fix of 8040, beside other tests.

`TestUploadsBesideReadsLeaveTheIdleShare` had allowed 5 points either way, and now allows 5% more or 15% less. The bound that protects reads is stricter. The other admits a real loss of 7 points
to oscillation, which [the design entry](../design/uploads-beside-reads.md#costs) records as a cost. So it describes the pacer as it is, and no longer the original aim.

A CPU quota, slow nodes and a busy program beside over 500 calls of reads a second were not tried. By the code, uploads fall to the floor in the last case.
