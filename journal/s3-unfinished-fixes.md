# Unfinished S3 fixes

Commit ac81eca has fixes for bugs 106 to 109, 119, 121, 122, 134, 205 to 207, 228, 229, 323, 325 and 421 to 423, and parts of 120, 226, 324 and 501.
The next commit removes them: they have no regression tests or documentation, add a catalog table and the command `finish-restore`, and have not run
beside an earlier release or with reservations. Each script but that of 501 passed once with them. To continue, cherry-pick ac81eca.
