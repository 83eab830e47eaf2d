# Bug 6145: announcing a large rotation of 4,096 partitions stops the controllers for good

- **Status:** fixed.
- **Found by** `rotate --mode reshuffle --fraction 1 --notice 25s` on 12 nodes with 64 shards. The leader panicked, and after a restart never led again, so no block, epoch or backup worked.
- **Cause.** The state lists the announced moves. It was stored without a limit, but decoded with one of 131,072 elements, which 256 partitions could not reach.
- **Fix.** The state is signed, so it is decoded without that limit, like the committee. A state that was stored before the fix loads too.
- **Test.** `TestStateWithMoreAnnouncedMovesThanTheElementLimitCanBeLoaded`.
