# Test of the fixes of bugs 8280 to 8293 (model-tested)

The real programs ran at 25a950c9 on a heavily loaded machine, behind nginx 1.22 with one and four workers and HAProxy 2.6.

## Found

Each case ran again after its fix, and passed.

| Bug | Find |
|---|---|
| [8405](../bugs/bug-8405-takedown-during-an-outage-leaves-files.md) | A takedown during an outage deleted only the manifest of an intact site. |
| [8401](../bugs/bug-8401-rolling-restart-fails-behind-haproxy.md) | The documented restart failed reads behind HAProxy. |
| [8400](../bugs/bug-8400-nginx-502-lacks-retry-after.md) | Some 502s of nginx lacked `Retry-After`. |
| [8403](../bugs/bug-8403-sign-fails-behind-a-cdn.md), [8404](../bugs/bug-8404-sign-fails-before-the-upload.md) | `sign` failed for URLs that work. |
| [8402](../bugs/bug-8402-reference-name-prevents-prewarm.md) | Another owner's reference prevented `prewarm`. |

## Held

- nginx failed no read in a rolling restart, or beside long redirects, refused uploads, and deletions without a write quorum.
- With all nodes down, cached blobs stayed readable through both proxies as long as with the files of d74b435e, and misses got 503.
- 27 deletions that nginx moved from a paused gateway removed no later upload when it resumed, 18 of them with gateways of d74b435e.
- The files of d74b435e get no 502 from new gateways. Their own bugs, 8289 and 8290, remain.
- Decimal flags, UTF-16 keys and certificates, IDs with CRLF, a manifest with a byte order mark, and decomposed names worked.
- `import` of only the stores, which its message now proposes beside an unreadable `lost+found`, exits with 0.

The edits of `TestAtRiskWorksAfterAControllerRestartInAnOutage` and `TestTokensOfPyJWTAndOfTheSignCommandServePrivateContent` are as strict as before.

## Leads

- HAProxy closed one connection without a response while both gateways became unready. The likely cause is a repeated 502 with no server left.
- If all gateways are unready but still serve some reads, one 502 from each makes nginx refuse everything for up to 2 s.
- nginx gives a deletion 15 s, so a slower one may never finish. None was produced.
- `prewarm SITE --duration 0s` without `--site` releases only the manifest.
- The alerts and bug 8293 were only read.
