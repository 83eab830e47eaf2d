package wire

// MethodGetIncarnation takes no header, and returns an IncarnationReply. A node calls it on its own address.
const MethodGetIncarnation uint8 = 70

// IncarnationReply identifies the run of the answering process.
type IncarnationReply struct {
	Stamp
	Incarnation uint64 `cbor:"1,keyasint"`
}
