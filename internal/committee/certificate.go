package committee

import (
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/blob"
)

// MaxCertificateSize limits an encoded certificate. One with 256 owners has about 25 KB.
const MaxCertificateSize = 64 << 10

// ErrNoQuorum means that acknowledgements cover fewer than 2f+1 shards of one epoch.
var ErrNoQuorum = errors.New("acknowledgements do not reach a quorum")

// Certificate proves that 2f+1 shards acknowledged Record in Epoch. Checking its encoding needs
// only the public key of the cluster.
type Certificate struct {
	Record blob.Record
	Epoch  uint64
	// Shards are those whose acknowledgements the certificate holds.
	Shards ShardSet

	encoded []byte
}

type certificateContent struct {
	_            struct{} `cbor:",toarray"`
	Version      int
	Record       blob.Record
	SignedHeader signedHeader
	Owners       partitionOwners
	OwnerPath    []digest
	Signatures   []shardSignature
}

// shardSignature is an acknowledgement without its epoch. The signer is the owner of Shards.
type shardSignature struct {
	_         struct{} `cbor:",toarray"`
	Shards    ShardSet
	Signature [ed25519.SignatureSize]byte
}

// BuildCertificate builds a certificate from the fewest acknowledgements that reach a quorum. It
// ignores those of other epochs. It does not verify signatures: each acknowledgement must have
// passed VerifyAcknowledgement.
func (c *Committee) BuildCertificate(record blob.Record, acknowledgements map[NodeID]Acknowledgement) (*Certificate, error) {
	nodes := slices.SortedFunc(maps.Keys(acknowledgements), func(a, b NodeID) int {
		return cmp.Or(acknowledgements[b].Shards.Count()-acknowledgements[a].Shards.Count(), cmp.Compare(a, b))
	})
	var shards ShardSet
	var signatures []shardSignature
	for _, node := range nodes {
		acknowledgement := acknowledgements[node]
		if shards.Count() < c.Params.GetQuorum() && c.checkOwnership(node, record, acknowledgement) == nil {
			shards = shards.Union(acknowledgement.Shards)
			signatures = append(signatures, shardSignature{Shards: acknowledgement.Shards, Signature: acknowledgement.Signature})
		}
	}
	if err := checkQuorum(c.Params, shards); err != nil {
		return nil, err
	}
	partition := c.Params.GetPartition(record.ID)
	encoded := codec.Marshal(certificateContent{
		Version: formatVersion, Record: record, SignedHeader: c.signedHeader, Signatures: signatures,
		Owners: c.getPartitionOwners(partition), OwnerPath: c.getOwnerTree().getPath(partition),
	})
	return &Certificate{Record: record, Epoch: c.Epoch, Shards: shards, encoded: encoded}, nil
}

// Bytes returns the binary encoding, which ParseCertificate accepts.
func (c *Certificate) Bytes() []byte { return c.encoded }

// String returns the text form: the binary encoding in standard base64, as in a JSON byte slice.
func (c *Certificate) String() string { return base64.StdEncoding.EncodeToString(c.encoded) }

// MarshalText returns the text form.
func (c *Certificate) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// ParseCertificate verifies and decodes a binary certificate, whose record may be expired or a
// tombstone. It retains data.
func ParseCertificate(data []byte, clusterKey ed25519.PublicKey) (*Certificate, error) {
	content, err := decodeCertificate(data)
	if err != nil {
		return nil, err
	}
	verified, err := content.SignedHeader.verifySignature(clusterKey)
	if err != nil {
		return nil, err
	}
	if err := content.verifyOwners(verified); err != nil {
		return nil, err
	}
	shards, err := content.verifySignatures(verified.Epoch)
	if err != nil {
		return nil, err
	}
	if err := checkQuorum(verified.getParams(), shards); err != nil {
		return nil, err
	}
	return &Certificate{Record: content.Record, Epoch: verified.Epoch, Shards: shards, encoded: data}, nil
}

// ReadClaimedClusterKey returns the cluster key that a certificate names. Verifying against it shows
// that the certificate is complete and intact, but not which cluster issued it.
func ReadClaimedClusterKey(data []byte) (ed25519.PublicKey, error) {
	content, err := decodeCertificate(data)
	if err != nil {
		return nil, err
	}
	return content.SignedHeader.ClusterKey, nil
}

func decodeCertificate(data []byte) (*certificateContent, error) {
	if len(data) > MaxCertificateSize {
		return nil, fmt.Errorf("certificate has %d bytes, limit is %d", len(data), MaxCertificateSize)
	}
	var content certificateContent
	if err := codec.Unmarshal(data, &content); err != nil {
		return nil, err
	}
	if content.Version != formatVersion {
		return nil, fmt.Errorf("certificate has format version %d, expected %d", content.Version, formatVersion)
	}
	return &content, nil
}

func (c *certificateContent) verifyOwners(verified header) error {
	hasWrongSize := func(key ed25519.PublicKey) bool { return len(key) != ed25519.PublicKeySize }
	partition := verified.getParams().GetPartition(c.Record.ID)
	if len(c.Owners.KeyIndexes) != verified.ShardCount || slices.ContainsFunc(c.Owners.Keys, hasWrongSize) ||
		len(c.OwnerPath) != getTreeDepth(verified.PartitionCount) ||
		computeRoot(c.Owners.hashLeaf(), partition, c.OwnerPath) != verified.OwnerRoot {
		return fmt.Errorf("certificate does not list the owners of partition %d in epoch %d", partition, verified.Epoch)
	}
	return nil
}

// verifySignatures returns the acknowledged shards. The owners must have passed verifyOwners.
func (c *certificateContent) verifySignatures(epoch uint64) (ShardSet, error) {
	ownedShards := make([]ShardSet, len(c.Owners.Keys))
	for shard, keyIndex := range c.Owners.KeyIndexes {
		ownedShards[keyIndex] = ownedShards[keyIndex].With(shard)
	}
	var shards ShardSet
	for index, signature := range c.Signatures {
		signer := slices.IndexFunc(ownedShards, func(owned ShardSet) bool { return signature.Shards.Subtract(owned).IsEmpty() })
		if signer < 0 || signature.Shards.Subtract(shards).IsEmpty() {
			return ShardSet{}, fmt.Errorf("certificate signature %d does not name new shards of one owner", index)
		}
		acknowledgement := Acknowledgement{Epoch: epoch, Shards: signature.Shards, Signature: signature.Signature}
		if !acknowledgement.hasValidSignature(c.Owners.Keys[signer], c.Record) {
			return ShardSet{}, fmt.Errorf("certificate signature %d is invalid", index)
		}
		shards = shards.Union(signature.Shards)
	}
	return shards, nil
}

func checkQuorum(params blob.Params, shards ShardSet) error {
	if shards.Count() < params.GetQuorum() {
		return fmt.Errorf("%w: %d shards, expected %d", ErrNoQuorum, shards.Count(), params.GetQuorum())
	}
	return nil
}
