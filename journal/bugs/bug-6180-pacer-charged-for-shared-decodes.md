# Bug 6180: the pacer is charged a decode for each pair that a shared decode supplies

- **Found by** wiping 2 of the 16 nodes of `gimbal up`, with 100 MB in 9 lean blobs, on 3 cores that 12 readers kept saturated. After 420 s, 44 of 80 pairs still counted as missing.
- **Cause.** A pair stayed in the queue after another decode had stored it. Its admission then cost 4 MiB and 44 calls, although it fetched nothing. So did an attempt that ended with `ErrClaimed`, and a pair of a deleted blob.
  With `k` missing shards of a blob, a paced rebuild took up to `k` times as long, and `missing_pairs` and `health` lagged as much.
- **Fix 1.** The pacer gets a refund for such groups. With that alone, the same rebuild took 129 s, in one run. `missing_pairs` stayed above 70 until all decodes had ended.
- **Fix 2.** A pair leaves the queue when a shared decode stores it. With both, the rebuild took 61 s, in one run. The load of the machine was 200 to 450 in all three runs.
- **Test:** `TestPacerDelaysNoPairThatNeedsNoDecode`. The table has its virtual seconds until convergence, in six runs each, for 16 missing pairs of one blob.

| Case | Before, `GOMAXPROCS` 1 | 32 | After, 1 | 32 |
|---|---|---|---|---|
| Supplied by a shared decode | 285 to 305 | 49 | 2 to 17 | 9 to 17 |
| Deleted | 321 | 49 | 33 | 29 |
