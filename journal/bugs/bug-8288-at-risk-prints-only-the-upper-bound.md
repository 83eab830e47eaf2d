# Bug 8288: `at-risk` called a blob readable on the word of lying nodes

- **Found by** a review of the limits at d74b435e. It is the remainder of bug 188.
- **Symptom.** A blob on `f + 1` to `2f` claimed shards was `readable`, although `f` of them may not serve it.
- **Cause.** The command printed only the upper bound of the count.
- **Fix.** It also prints the lower bound, `certain_shard_count`, and qualifies `readable` unless that bound suffices. A blob that the default threshold omits has `f + 1` certain shards.
- **No exact count exists.** A node that answers every test read and refuses the next reader sends the command the same messages as an honest one. So both bounds are attained, and sampling pairs would not narrow them.
- **Test.** `TestAtRiskWorksAfterAControllerRestartInAnOutage`.
- **Cost.** None.
