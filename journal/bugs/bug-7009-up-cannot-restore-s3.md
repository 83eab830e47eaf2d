# Bug 7009 (fixed): `gimbal up` exits at each start if `s3/` and its token are lost

- **Found by:** A tester, at d74b435e, with `upgrade-up-cannot-restore-s3`.
- **Symptom:** It stopped the cluster, and advised `gimbal token revoke`, which needs that cluster.
- **Cause:** The restore revoked only the token in the file, and the exit of `gimbal-s3` ended `up`.
- **Fix:** The restore also revokes the recorded tokens that `up` has named. If `gimbal-s3` still exits, `up` logs why and runs without it.
- **Test:** `TestUpRestoresItsS3CatalogWithoutItsServiceToken`.
- **Cost:** That restore lists the cluster twice.
