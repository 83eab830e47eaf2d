# Bug 417: The edge's 412 and 416 were cacheable

- **Found by:** The model tester `service`, with `service-edge-cacheable-errors`.
- **Symptom:** Both had a `max-age` of a year, and the 412 had no CORS header.
- **Cause:** nginx generates them, and added the slice's `Cache-Control`.
- **Fix:** Error pages send JSON with `no-store` and CORS headers.
- **Test:** `TestEdgeSendsItsOwnErrorsInTheFormatOfTheAPI`.
- **Cost and limits:** A 416 also keeps the slice's `Cache-Control`, which `no-store` overrides; the error page could not remove
  it.
