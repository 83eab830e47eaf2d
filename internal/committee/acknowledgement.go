package committee

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"

	vectorized "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/vanterra/gimbal/internal/blob"
)

const acknowledgementDomain = "gimbal acknowledgement v1\x00"

// standardVerification accepts exactly what crypto/ed25519 does, with which released clients verify certificates.
var standardVerification = &vectorized.Options{Verify: vectorized.VerifyOptionsStdLib}

// Acknowledgement is the signed statement of a node that it durably holds a commit record, and the
// sliver pairs of a live blob, for Shards in Epoch.
type Acknowledgement struct {
	Epoch     uint64                      `cbor:"1,keyasint"`
	Shards    ShardSet                    `cbor:"2,keyasint"`
	Signature [ed25519.SignatureSize]byte `cbor:"3,keyasint"`
}

// SignAcknowledgement acknowledges record for shards in epoch with the signing key of a node.
func SignAcknowledgement(key ed25519.PrivateKey, record blob.Record, epoch uint64, shards ShardSet) Acknowledgement {
	acknowledgement := Acknowledgement{Epoch: epoch, Shards: shards}
	copy(acknowledgement.Signature[:], vectorized.Sign(vectorized.PrivateKey(key), acknowledgement.getMessage(record)))
	return acknowledgement
}

// VerifyAcknowledgement checks that node signed acknowledgement for record in the epoch of the
// committee, and that it owns every shard named.
func (c *Committee) VerifyAcknowledgement(node NodeID, record blob.Record, acknowledgement Acknowledgement) error {
	if err := c.checkOwnership(node, record, acknowledgement); err != nil {
		return err
	}
	member, _ := c.GetMember(node)
	if !acknowledgement.hasValidSignature(member.SigningKey, record) {
		return fmt.Errorf("acknowledgement of node %q for blob %s has an invalid signature", node, record.ID)
	}
	return nil
}

func (c *Committee) checkOwnership(node NodeID, record blob.Record, acknowledgement Acknowledgement) error {
	if acknowledgement.Epoch != c.Epoch {
		return fmt.Errorf("acknowledgement of node %q is for epoch %d, expected %d", node, acknowledgement.Epoch, c.Epoch)
	}
	owned := c.GetOwnedShards(node, c.Params.GetPartition(record.ID))
	if acknowledgement.Shards.IsEmpty() || !acknowledgement.Shards.Subtract(owned).IsEmpty() {
		return fmt.Errorf("acknowledgement of node %q for blob %s names no shard, or one that the node does not own", node, record.ID)
	}
	return nil
}

func (a Acknowledgement) hasValidSignature(key ed25519.PublicKey, record blob.Record) bool {
	return vectorized.VerifyWithOptions(vectorized.PublicKey(key), a.getMessage(record), a.Signature[:], standardVerification)
}

func (a Acknowledgement) getMessage(record blob.Record) []byte {
	message := make([]byte, 0, len(acknowledgementDomain)+record.GetEncodedSize()+8+shardSetSize)
	message = append(append(message, acknowledgementDomain...), record.Bytes()...)
	return a.Shards.appendBitmap(binary.LittleEndian.AppendUint64(message, a.Epoch))
}
