# Review of large uploads, write credit and small S3 downloads

It covers ae64fada, 8e936ff2, 56871b9c, 3adc01ac and 937d21f1, at 4477b78a, on real processes. No run stored or returned a wrong byte.

## The part cache

With boto3, and two instances on one SQLite catalog:

| Case | Outcome |
|---|---|
| A part is blocked or deleted before the completion | [Bug 6100](../bugs/bug-6100-blocked-part-completes.md) |
| `--dir` is nearly full | [Bug 6101](../bugs/bug-6101-part-cache-fills-disk.md). An object of 90 MiB in parts fitted into 100 MiB. |
| Cached files are changed, truncated or swapped | [Bug 6102](../bugs/bug-6102-damaged-cached-part-fails-completion.md) |
| A low limit of open files | [Bug 6103](../bugs/bug-6103-part-cache-exhausts-descriptors.md) |
| Another instance aborts or completes the upload | [Bug 6104](../bugs/bug-6104-parts-outlive-their-upload.md) |
| Parts on two instances; a restart; a part uploaded again | Correct. A replaced part's file stays until its upload ends. |
| A wrong MD5 or CRC-32, at five sizes | `BadDigest`, and no file is kept |
| 300 MiB with aws-cli and rclone; SIGINT to aws-cli | Correct, and no file is kept |
| File modes | Unlinked files of mode 0600, in a directory of mode 0700 |

## Encoding, memory and downloads

- The ID, size and metadata hash of each certificate equal those of 81d8f49 for 47 sizes around the boundaries of windows, stripes, groups and 16 MiB. Each was sent with and
  without a declared length, to 64 shards in the full layout and to 10 in the lean one, and read back.
- 128 uploads of 8 MiB, each sent over 10 s, raised a gateway's anonymous memory by 234 MiB, where the manual allows 320 with garbage.
- 80 such uploads took 121 MiB of `gimbal-s3` under `GOMEMLIMIT=256MiB`. That is 1.5 MiB each with garbage, while `handlerMemorySize` assumes 1 MiB.
- Downloads are still verified by their checksums and by their ID. `TestS3DownloadIsVerifiedByChecksumsAndByItsID` now checks both, and fails without the hasher.

## Capped links

`gimbal-lab up --link-mbit 50` with 16 nodes and no cache. Four loops read 200 KB, while two upload 8 MiB and six 200 KB. The builds alternate, and differ
only in the two commits on credit. **The machine's load was 180 to 550 on 32 cores.** No request failed, and all uploads of the six runs with a reshuffle were read back.

| | Without the commits | With them |
|---|---|---|
| Uploads for 6 s: p99 of reads, ms | 42, 19, 26 | 46, 63, 86 |
| Their MB/s | 17.0, 19.9, 20.0 | 19.4, 17.9, 15.9 |
| Uploads for 18 s: p99 of reads, ms | 36, 35, 43 | 31, 102, 53 |
| Their MB/s | 19.7, 19.8, 18.5 | 19.5, 14.6, 15.8 |
| With a reshuffle of a fifth: p99 of reads, ms | 24, 30, 46 | 28, 34, 55 |
| Its duration, s | 56, 61, 54 | 61, 50, 40 |

**Open:** with the commits, reads were slower in eight pairs of nine, and uploads alone in five of six. Waiting for a core may count as jitter, which
[tolerates a longer queue](../design/write-credit.md#handover-and-the-cost-to-reads) on a full link. The load may also explain it, so it needs a run on a quiet machine.
