# Bug 8202: planning a rotation delays other commands and acceptances

- **Found by** a review of the code at d74b435e.
- **Symptom.** While a rotation or its announcement is planned, which takes up to a minute, `schedule pause` and every other change but those of the policy wait. An empty plan is repeated every second.
- **Cause.** `queueRotation` and `announceScheduledRotation` planned inside `commitState`. `runPlanner` frees only the policy.
- **Fix.** Both plan on a snapshot, and then commit. The epoch validates each announced move anyway. An empty announcement is repeated after four times its duration.
  `startEpoch` and `queueChange` keep `runPlanner`: the signed voters must match the acceptances, and a guard must judge the state that it changes.
- **Test.** `TestScheduleCanBePausedWhileItsAnnouncementIsPlanned`, `TestRotationThatIsWithdrawnDuringItsPlanDoesNotStart`.
- **Cost.** None.
