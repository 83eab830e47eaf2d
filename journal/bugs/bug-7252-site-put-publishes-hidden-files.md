# Bug 7252: a site published hidden files

- **Found by** a tester, at d74b435e (`use-site-put-publishes-hidden-files`).
- **Symptom.** `.env` and `.git/` of a site's directory were served to anyone.
- **Cause.** Both clients took every regular file.
- **Fix.** They skip and report names that start with a dot, except `.well-known`, unless the caller asks for them. They also skip the `Icon\r` of macOS, which refused the whole site.
- **Cost.** A directory with hidden files gets another ID.
- **Test.** `TestOmittedFlagPublishesNoPrivateWork/hidden_files`, and "the browser omits hidden files" in `web/test/site.test.ts`.
