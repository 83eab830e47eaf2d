# Bug 8280: `0100` was read as 64

- **Found by** a tester, at d74b435e, by hand.
- **Symptom.** `max-connections: 0100`, and any other integer flag, variable or key with a leading zero, silently got its octal value.
- **Cause.** kong parses integers with base 0. `enroll controllers` also copies settings through YAML's types, which would write 64 back.
- **Fix.** One decimal mapper for every integer kind, in all three programs. The copy keeps an integer's text.
- **Tests.** `TestIntegerFlagsAreDecimal`, `TestRewriteKeepsTheDigitsOfAnInteger`.
- **Cost.** `0x10`, which no page offered, is now an error.
