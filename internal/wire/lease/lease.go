// Package lease lets a gateway serve a blob from one node without asking a quorum whether it is live. It does no I/O.
//
// A lease says that 2f+1 shards held a record in some epoch, with nothing higher reserved. Whatever ends that record
// early has no first rank, and begins in that epoch or a later one. Nodes list the blobs of such records (List),
// and a gateway merges the lists of f+1 fresh shards (Table). One of those is honest, so a lease that the table does not
// revoke was valid wire.FreshnessWindow before the poll.
//
// A write after a loss may not find the leased record, and then has a first rank. So no page or table covers an epoch before
// the committee's GetIntactEpoch, which also follows any loss that no controller recorded.
package lease

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	// WindowEpochs is the least duration of a lease, which also lasts until the era after its own has ended. The lists reach that far back.
	// Without the second bound, the cost of renewing all leases would grow with the frequency of epochs.
	WindowEpochs = 24
	// MaxSize is the length of the longest sealed lease.
	MaxSize = blob.MaxRecordSize + epochSize + sha256.Size

	epochSize = 8
	// macDomain also versions the encoding.
	macDomain = "gimbal lease v1\x00"
)

// ErrInvalid means that a lease is damaged, forged, or sealed with an earlier key.
var ErrInvalid = errors.New("invalid lease")

// Key is a secret of the gateways. Checking a MAC costs a read a fiftieth of checking a signature.
type Key [32]byte

// Lease is a verified record that a quorum held in Epoch.
type Lease struct {
	Record blob.Record
	Epoch  uint64
}

// Seal encodes l with its MAC.
func (k *Key) Seal(l Lease) []byte {
	data := binary.BigEndian.AppendUint64(l.Record.Bytes(), l.Epoch)
	return append(data, k.computeMAC(data)...)
}

// Open is the inverse of Seal.
func (k *Key) Open(sealed []byte) (Lease, error) {
	if macOffset := len(sealed) - sha256.Size; macOffset < 0 || !hmac.Equal(sealed[macOffset:], k.computeMAC(sealed[:macOffset])) {
		return Lease{}, ErrInvalid
	}
	return ParseUnverified(sealed)
}

// ParseUnverified is Open for a node, which lacks the key. Its result permits nothing.
func ParseUnverified(sealed []byte) (l Lease, _ error) {
	epochOffset := len(sealed) - sha256.Size - epochSize
	if epochOffset < 0 {
		return l, ErrInvalid
	}
	l.Epoch = binary.BigEndian.Uint64(sealed[epochOffset:])
	return l, l.Record.UnmarshalBinary(sealed[:epochOffset])
}

// IsEquivalent reports whether the lease serves the same readers as record, until the same time.
func (l Lease) IsEquivalent(record blob.Record) bool {
	return l.Record.ID == record.ID && l.Record.ExpiresAt == record.ExpiresAt && l.Record.IsPrivate() == record.IsPrivate() &&
		l.Record.IsVisibleTo(record.Reference.Owner)
}

// GetLastGatewayRevocation returns the latest epoch that revoked a gateway, or 0. Whoever stole that gateway may have
// granted any earlier lease.
func GetLastGatewayRevocation(current *committee.Committee) (epoch uint64) {
	for _, revoked := range current.Revocations {
		if revoked.Name.Role == identity.RoleGateway.String() {
			epoch = max(epoch, revoked.Epoch)
		}
	}
	return epoch
}

func (k *Key) computeMAC(data []byte) []byte {
	mac := hmac.New(sha256.New, k[:])
	mac.Write([]byte(macDomain))
	mac.Write(data)
	return mac.Sum(nil)
}
