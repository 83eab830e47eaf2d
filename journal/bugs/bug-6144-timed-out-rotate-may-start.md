# Bug 6144: a `rotate` that times out still starts

- **Found by** [bug 6140](bug-6140-rotate-times-out-with-four-shards.md). The error was "no leading controller answered", while the leader was planning.
- **Cause.** The call did not answer during the plan, and the leader queued the rotation whether or not its caller still waited. An operator who repeated the command could so start two.
- **Fix.** A call answers within 5 s, and its repetition joins the running plan. After any failure but a refusal or an interrupt, the client withdraws the request ID that it has chosen.
  The leader records that ID as cancelled, or names the epoch that it has started. Only if the withdrawal fails too does the error say that the rotation may still start.
- **Rejected.** Withdrawing when the connection closes would cancel an interrupted `rotate --notice`, which the manual says continues.
- **Test.** `TestRotationWhoseCallerHasTimedOutDoesNotStart`, `TestRotationThatIsWithdrawnDuringItsPlanDoesNotStart`, `TestRotateRepliesAndPlansOnceDuringASlowPlan`, `TestRotateThatTimesOutSaysThatItMayStart`.
- **Cost.** A failure takes up to 5 s longer. A rotation that fails for lack of nodes no longer stays queued.
