package blob

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"time"
)

const (
	// RecordSize is the length of an encoded Record.
	RecordSize = recordBodySize + ed25519.SignatureSize
	// NoExpiry is the ExpiresAt of a blob that never expires.
	NoExpiry int64 = math.MaxInt64

	recordVersion  = 1
	recordBodySize = 1 + HashSize + 8 + HashSize + 4 + 8 + 1 + 4
	// recordDomain separates record signatures from every other signature.
	recordDomain = "gimbal commit record\x00"
)

// Record is a commit record: a gateway's signed statement that a blob exists, or that it was deleted.
type Record struct {
	ID           ID
	Size         int64
	MetadataHash Hash
	Generation   uint32 // even: live; odd: tombstone
	ExpiresAt    int64  // Unix milliseconds, or NoExpiry
	MediaType    uint8  // index into the gateway's append-only table
	WriterKey    uint32 // GetWriterKeyID of the signer
	Signature    [ed25519.SignatureSize]byte
}

// GetWriterKeyID returns the short name by which a record refers to its signer.
func GetWriterKeyID(key ed25519.PublicKey) uint32 {
	digest := sha256.Sum256(key)
	return binary.BigEndian.Uint32(digest[:])
}

// IsTombstone reports whether the record deletes the blob.
func (r Record) IsTombstone() bool { return r.Generation%2 == 1 }

// IsExpired reports whether now is at or after the expiry.
func (r Record) IsExpired(now time.Time) bool { return now.UnixMilli() >= r.ExpiresAt }

// IsLive reports whether the record is neither a tombstone nor expired.
func (r Record) IsLive(now time.Time) bool { return !r.IsTombstone() && !r.IsExpired(now) }

// GetExpiryTime returns ExpiresAt in UTC, or nil if it is NoExpiry.
func (r Record) GetExpiryTime() *time.Time {
	if r.ExpiresAt == NoExpiry {
		return nil
	}
	return new(time.UnixMilli(r.ExpiresAt).UTC())
}

// Supersedes is the strict total order by which two records of one blob merge: generation, expiry, signature.
func (r Record) Supersedes(other Record) bool {
	return cmp.Or(
		cmp.Compare(r.Generation, other.Generation),
		cmp.Compare(r.ExpiresAt, other.ExpiresAt),
		bytes.Compare(r.Signature[:], other.Signature[:]),
	) > 0
}

// Sign returns the record with WriterKey and Signature set for key.
func (r Record) Sign(key ed25519.PrivateKey) Record {
	r.WriterKey = GetWriterKeyID(key.Public().(ed25519.PublicKey))
	copy(r.Signature[:], ed25519.Sign(key, r.getSignedMessage()))
	return r
}

// Verify reports whether key signed the record.
func (r Record) Verify(key ed25519.PublicKey) bool {
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, r.getSignedMessage(), r.Signature[:])
}

func (r Record) getSignedMessage() []byte {
	return r.appendBody(append(make([]byte, 0, len(recordDomain)+recordBodySize), recordDomain...))
}

func (r Record) appendBody(data []byte) []byte {
	data = append(data, recordVersion)
	data = append(data, r.ID[:]...)
	data = binary.BigEndian.AppendUint64(data, uint64(r.Size))
	data = append(data, r.MetadataHash[:]...)
	data = binary.BigEndian.AppendUint32(data, r.Generation)
	data = binary.BigEndian.AppendUint64(data, uint64(r.ExpiresAt))
	data = append(data, r.MediaType)
	return binary.BigEndian.AppendUint32(data, r.WriterKey)
}

// AppendBinary implements encoding.BinaryAppender. It appends RecordSize bytes and never fails.
func (r Record) AppendBinary(data []byte) ([]byte, error) {
	return append(r.appendBody(data), r.Signature[:]...), nil
}

// MarshalBinary implements encoding.BinaryMarshaler. It never fails.
func (r Record) MarshalBinary() ([]byte, error) { return r.Bytes(), nil }

// Bytes returns the encoding of the record.
func (r Record) Bytes() []byte {
	data, _ := r.AppendBinary(make([]byte, 0, RecordSize))
	return data
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. It does not check the signature.
func (r *Record) UnmarshalBinary(data []byte) error {
	if len(data) != RecordSize {
		return fmt.Errorf("commit record has %d bytes, expected %d", len(data), RecordSize)
	}
	if data[0] != recordVersion {
		return fmt.Errorf("commit record has version %d, expected %d", data[0], recordVersion)
	}
	size := binary.BigEndian.Uint64(data[33:])
	if size > MaxSize {
		return fmt.Errorf("commit record has size %d, expected at most %d", size, int64(MaxSize))
	}
	*r = Record{
		ID:           ID(data[1:]),
		Size:         int64(size),
		MetadataHash: Hash(data[41:]),
		Generation:   binary.BigEndian.Uint32(data[73:]),
		ExpiresAt:    int64(binary.BigEndian.Uint64(data[77:])),
		MediaType:    data[85],
		WriterKey:    binary.BigEndian.Uint32(data[86:]),
		Signature:    [ed25519.SignatureSize]byte(data[recordBodySize:]),
	}
	return nil
}
