# Bug 6302: returning disks erased the blobs of a retired writer key

- **Symptom.** All four owners were declared lost, and the blob's writer key was retired. Their disks returned, and erased every pair, although the blob was younger than the floor.
- **Cause.** The successors refuted the record as forged, since `2f + 1` lacked it. As in bug 6300, that lack showed nothing.
- **Fix.** A node archives the pairs of a refuted record that a loss may explain. The archive omits a young record, because an import would not check it again. So `import --output` recovers the content, and no reference.
- **Test.** `TestReturningDisksSetAsideTheBlobOfARetiredKey`.
