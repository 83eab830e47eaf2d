# Bug 370: an overdue handover stayed throttled on saturated cores

- **Found by** a model, which ran a cluster and 16 readers on one core, with a deadline of 2 minutes.
- **Symptom.** The handover ran at 256 KB/s, also after its deadline: 37 of about 240 MB after 142 s.
- **Cause.** At the deadline the target equals the largest delay that counts. With that delay the excess was 0, so the limit stopped falling but never rose.
- **Fix.** From that target on, the limit rises as it does without any delay.
- **Test.** `TestThrottleOfAnOverdueHandoverEndsOnSaturatedCores`. The same handover now ends after 134 s.
- **Cost.** An overdue handover takes cores from reads, as the manual already said. On saturated cores it still ends only after its deadline.
