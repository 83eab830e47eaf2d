# Retried and late S3 writes

Four bugs (7050 to 7053) had one cause: the catalog ordered requests, but users make calls, and an SDK sends several requests for one call.
The SDKs name the call in `Amz-Sdk-Invocation-Id`, and number its attempts in `Amz-Sdk-Request`.

## Rules

1. A call commits at most once. The commit stores its ID for 24 hours, and a retry only executes the key's outbox. It gets 409 if its
   response would describe other content or another visibility than the key got.
2. An overtaken upload gets 503, unless the key has exactly its object. Its retry has a new sequence.
3. A publication, which is `put-object-acl` or a copy onto its own key with a public ACL, never follows a write that followed its first attempt.
   If that attempt left no record, any write in the five minutes per earlier attempt counts, except the one that created the key.
4. A write that is dated over 5 s before the key's last one gets 503, and the refusal is recorded. So does one that is dated no later, but arrives over 5 s after
   that write and its own date. A later attempt that arrives after the refusal, with the same lag, has measured its client's clock offset, and commits. A publication commits only then,
   but a close date does not refuse one that follows the creation of its key (bug 7750).

## Options

| Option | Result |
|---|---|
| Give every retry the sequence of its first attempt, committed or not | Rejected: with rule 2, an overtaken upload could never succeed, so concurrent writers would fail for good. A call without a committed attempt overlaps all writes since its start, so it may follow them. Only a publication is held to more, since it acts on content that its caller may never have seen. |
| Record each arrival | Rejected: a write before authentication, and none is possible in the failure that matters, an unreachable catalog. |
| Answer 503 to an overtaken deletion too | Rejected: its retry would delete the later object. The object that it addressed is gone, so it keeps its 204. |
| Rule 2 alone | 16 boto3 clients each overwrote one key 25 times. With retries they needed 91 and had no failure. Without, 163 of 400 calls failed, in 2.1 s (one run each, on a loaded machine). |
| Let a write wait for the earlier ones of its key and instance, until 2 s after their arrival | Chosen. Without retries, none of the 400 calls failed in three runs, of 2.0 to 3.4 s. Forms, completions, rclone (bug 7552) and other instances are not queued. |
| One clock offset for each access key, or each address and `User-Agent` | Rejected: machines share keys and proxies, aws-cli's `User-Agent` names its command, and one sample cannot tell an offset from a delay. |

## What no server can order

These follow from two histories that give the server the same bytes at the same times, and need different results.

- **A retry without an invocation ID** (s3cmd, curl, the AWS SDK for Go v1) equals a second call by the same client, which must take effect.
- **An abandoned write that arrives second.** If it is presigned, or dated and delivered within the 5 s by which one client's dates jitter (bug 7551), it equals a live write that was sent just
  then. With another access key and no attempt left, it equals a live write from a slow clock, whose refusal would be final.
- Rule 4 is deceived by a proxy that delays two consecutive attempts equally, within 2 s, and by over 5 s, if the client abandons both.
