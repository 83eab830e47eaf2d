# Bug 7770 (open): a takedown leaves the files of a manifest that has another reference name

- **Found by** a tester of [bug 7581](bug-7581-takedown-passes-without-manifest.md), with `third-store-takedown-misses-renamed-manifest`. d74b435e deleted no files in any takedown.
- **Symptom.** An owner stores a site, stores its manifest again with `put`, and deletes the manifest's reference `site/ID`. The site is still served. `delete --all --force` and `delete --owner`
  then exit with 0 and end the site, but its files stay public by ID, in 2 of 2 runs. If the reference `site/ID` stays, both delete the files.
- **Cause.** `takeDownBlob` recognizes a site, and the owners of its files, only by the manifest's references named `site/ID`.
- **Possible fix.** Try every readable blob as a manifest, and list the references of each of its files. That was not tried.
- **Test.** `TestTakedownDeletesTheFilesOfAManifestWithAnotherReferenceName`, an expected failure.
