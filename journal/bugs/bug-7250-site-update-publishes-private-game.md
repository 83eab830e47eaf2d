# Bug 7250: a site's next version became public

- **Found by** a tester, at d74b435e (`field2-site-update-publishes-private-game`).
- **Symptom.** `site put` without `--visibility` published the next version of a private game, if the files that both versions share were also public.
- **Cause.** The default was chosen from `Stat`, where anybody's public reference hides the caller's private one. A version that shares no file showed nothing at all.
- **Fix.** A new site has no default. One that the caller has stored keeps the visibility of that certificate. The check per file is deleted. The scripts that omit the flag for a public site now pass it.
- **Cost.** Scripts must name the visibility.
- **Test.** `TestOmittedFlagPublishesNoPrivateWork/next_version_of_a_site`.
