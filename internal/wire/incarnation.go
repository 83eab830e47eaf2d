package wire

// MethodGetIncarnation takes no header, and returns the uint64 that identifies the run of the answering process.
const MethodGetIncarnation uint8 = 70
