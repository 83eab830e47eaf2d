package wire

import "github.com/vanterra/gimbal/internal/blob"

// MethodCheckEndedBlobs serves a node that has pairs in lost+found, and no index of their partition.
const MethodCheckEndedBlobs uint8 = 49

// EndedBlobsRequest asks an owner about at most MaxPageRecords blobs.
type EndedBlobsRequest struct {
	IDs []blob.ID `cbor:"1,keyasint"`
}

// EndedBlobsReply answers an EndedBlobsRequest.
type EndedBlobsReply struct {
	Stamp
	// HasEnded is true for each blob that is PairDeleted without MayLackReferences, and whose removals a quorum has.
	HasEnded []bool `cbor:"1,keyasint"`
}
