# Bug 493: `activate` had no effect during a split rotation, and exited 0

- **Found by** a model fixer, who reproduced a lead on real processes.
- **Symptom.** During a full reshuffle of six nodes, `nodes activate --wait` of a standby with the weight 1 succeeded. It stayed a standby.
- **Cause.** `checkActivations` assumed that any remainder gives the node its slots.
- **Fix.** It asks whether the node is an owner in the plan's `Outcome`, which includes the remainder.
- **Test.** `TestActivationWithoutEffectFailsDuringASplitRotation` and the run fail without the fix and pass with it. Of 96 simulated activations during drains and reshuffles, 4 were accepted to no effect before. Now none is, and none that would gain a slot is refused.
- **Cost.** None known.
- **Failed reproductions.** With a split drain, and with 16 shards on six nodes, the node gained a slot or was refused.
