# Bug 3039: Certificate requests exhausted the memory of a slower node

- **Found by:** The model tester `intent`, with `intent-certificates-exhaust-slower-node`.
- **Symptom:** One client requested certificates, one at a time. A node with half the others' disk rate reached 1,078 MiB within 12 s.
- **Cause:** The verification that 6e793a5 added for bug 116 was canceled at a quorum, which released its budget while the slowest nodes continued to read.
- **Fix:** That commit is undone, which opens the rest of bug 116 again. No release has it.
- **Test:** None was added, since the code is removed. The script passes.
