# Bug 6144: a `rotate` that times out does not say that it may still start

- **Status:** open. Only the message is fixed: the rotation still starts.
- **Found by** [bug 6140](bug-6140-rotate-times-out-with-four-shards.md). The error was "no leading controller answered", while the leader was planning.
- **Cause.** The leader queues a rotation whether or not its caller still waits. An operator who repeats the command can so start two.
- **Fix.** The error says to check `gimbal status` first. The client cannot know the outcome, since the reply itself may be what was lost.
- **Test.** `TestRotateThatTimesOutSaysThatItMayStart`. `TestRotationWhoseCallerHasTimedOutDoesNotStart` is an expected failure.
- **Possible fix for the rest.** Withdraw a queued rotation once all its callers have left, and let a repeated command reuse the request's ID.
