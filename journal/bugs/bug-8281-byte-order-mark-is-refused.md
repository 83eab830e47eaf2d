# Bug 8281: a byte order mark or a carriage return made valid input fail

- **Found by** a tester, at d74b435e, by hand.
- **Symptom.** A key, certificate, enrollment request, grant or manifest with a UTF-8 byte order mark was refused as malformed. IDs from a CRLF file had "65 characters".
- **Cause.** Only the readers of tokens and issuer keys removed the mark, each by itself.
- **Fix.** Package `textfile` reads those files, the HTTPS key pair and the backup keys of S3. It also converts the UTF-16 of PowerShell's `>`. A manifest may start with the UTF-8 mark,
  and an ID argument may have the mark and white space around it.
- **Tests.** `TestTextFromWindowsAndMacOSIsAccepted`, `TestIDsMayComeFromAWindowsTextFile`, `FuzzReaderReturnsTheTextOfEachEncoding`.
- **Cost.** None. A gateway of d74b435e still refuses such a manifest.
