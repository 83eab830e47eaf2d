# Bug 238: A presigned POST ignored x-amz-acl and Content-MD5

- **Found by:** The model tester `connector`.
- **Symptom:** A form with `x-amz-acl=private` stored a public object, and one with a wrong `Content-MD5` got 204.
- **Cause:** The absent field `acl` overwrote `x-amz-acl`, and versitygw verifies only the header `Content-MD5`.
- **Fix:** Either field sets the ACL, and two different values get 400. The digest is compared before anything is stored.
- **Test:** `TestS3AppliesOrRefusesEachParameter/form_fields`.
- **Cost and limits:** None known.
