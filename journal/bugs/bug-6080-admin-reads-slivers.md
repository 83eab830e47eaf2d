# Bug 6080: an admin could read any content from the nodes

- **Symptom.** Nodes served slivers to the role `admin`, for any audience. An admin could also create a token for any owner, but that is in the controllers' audit log, needs a leader that has heard the witnesses, and does not read a blocked blob. A read from the nodes had none of these limits. No release had it.
- **Cause.** `prewarm --site` read private manifests itself.
- **Fix.** The role table is restored. The command asks a gateway, which replies with the blob IDs alone; an admin could already list those. The gateway checks the blocklist, and omits a parse error's details, which can quote content.
- **Other options.** With `--token`, an operator could not prewarm the site of a creator who only has signed tokens. A temporary token would outlive a killed command. The references named `site/ID` would need a scan of every partition.
- **Cost.** The operator's machine needs a route to one gateway's `--fill-listen`.
- **Test.** `TestEachMethodAdmitsOnlyItsRoles`, with its earlier table, and `TestOnlyAnAdminListsTheBlobsOfASite`.
