# Bug 7610: an index without its manifest marker made the node delete its segments

- **Found by** a tester of [bug 7356](bug-7356-removed-index-tables.md), with `retest-erasure-removed-manifest-erases-segments`. By the code, d74b435e has it too.
- **Symptom.** Four nodes were upgraded from 81d8f49, and then lost `index/*MANIFEST*`, which also matches the manifest's marker. 30 s later no file held any of the 12 blobs, in 2 of 2 runs.
  If the marker stayed, the files held all 12.
- **Cause.** Without the marker, Pebble creates an empty database, deletes the tables and replays the logs. The store noticed that only if the logs lacked the format key.
  After the activation of a format they have it, with the counters and the segment list, but without the older entries. So the index passed for current, and its segments for empty.
- **Fix.** The marker is durable before any log or table exists, so an index with either and no marker is corrupt. It is set aside with its tables, and rebuilt from the segments.
  Its records are still lost, which is the open part of bug 7356.
- **Test.** `TestSegmentsSurviveTheRemovalOfTheManifestMarker`. The script now finds all 12 blobs.
- **Cost.** One directory listing per start.
