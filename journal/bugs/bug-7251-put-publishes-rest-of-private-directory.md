# Bug 7251: `put` published the new files of a private directory

- **Found by** a tester, at d74b435e (`use-put-publishes-rest-of-private-directory`).
- **Symptom.** After `put --visibility private drafts`, a plain `put drafts` kept the old files private and published the new ones.
- **Cause.** The gateway applies its default to each file alone.
- **Fix.** Without a visibility, `PutFiles` hashes all files and looks them up before it stores any. It refuses if the caller holds one privately and another would get a new reference. It cannot see a private reference of another name to content that is also public.
- **Cost.** On loopback beside other load, three alternating runs: 1,000 stored files of 20 KB take 1.6 to 1.9 s instead of 0.7 to 1.4 s. New files take as long as before (1.5 to 1.9 s; four of 50 MB, 0.8 to 1.0 s), except that one run of each version took 10 s or more while the machine was overloaded.
- **Test.** `TestOmittedFlagPublishesNoPrivateWork/new_files_of_a_directory`.
