# Bug 7770: a takedown left the files of a manifest that had another reference name

- **Found by** a tester of [bug 7581](bug-7581-takedown-passes-without-manifest.md), with `third-store-takedown-misses-renamed-manifest`. d74b435e deleted no files in any takedown.
- **Symptom.** An owner stores a site, stores its manifest again with `put`, and deletes the manifest's reference `site/ID`. The site is still served. `delete --all --force` and `delete --owner`
  then exited with 0 and ended the site, but its files stayed public by ID.
- **Cause.** `takeDownBlob` recognized a site, and the owners of its files, only by the manifest's references named `site/ID`.
- **Fix.** It tries every readable blob that starts like a JSON object as a manifest, and takes the owners from the references of each file.
- **Limit.** A blob without that name that the caller cannot read is deleted like any other, since nothing shows that it is a manifest, and a blocked or lost blob must stay deletable.
- **Cost.** One read of 64 bytes per takedown, and one listing per file. The takedown of a lost blob of up to 64 MiB waits for the retries of that read, 30 s by default.
- **Test.** `TestTakedownDeletesTheFilesOfAManifestWithAnotherReferenceName`.
