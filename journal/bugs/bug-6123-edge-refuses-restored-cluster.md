# Bug 6123: an edge refused a restored cluster for good

- **Symptom.** After a total loss, `gimbal restore` of a backup from an earlier era and `declare-lost`, an edge that had kept its disk answered 503, also after a restart. A gateway that had been down would do the same.
- **Cause.** Every process refused a committee with a lower era.
- **Fix.** Only nodes do. Nothing else has an index, and a committee that the nodes refuse gets no votes.
- **Test.** `TestFloorGatewayFollowsAClusterThatContinuesInAnEarlierEra`.
