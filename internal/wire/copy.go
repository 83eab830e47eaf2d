package wire

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/rpc"
	"github.com/vanterra/gimbal/internal/wire/lease"
)

// The methods of whole copies, which exist from format 2 on.
const (
	MethodReadCopy uint8 = iota + 50
	MethodStoreCopy
	MethodListRevocations
)

// The methods that keep whole copies valid. A node of 81d8f49 refuses them, which only leaves copies without a lease.
const (
	MethodExchangeLeases uint8 = iota + 85
	MethodConfirmRecords
	MethodReportCopy
)

const (
	// MaxLeaseBatchSize limits the records and the leases of one message.
	MaxLeaseBatchSize = 128
	// MaxLeaseWait is how long a node holds an ExchangeLeasesRequest while it needs no lease.
	MaxLeaseWait = 20 * time.Second
)

// MaxCopyLinkTime is the longest that a copy may take on the typical link. It is the latency that
// a read may pay for a fraction of the CPU time of slivers. See journal/design/lasting-copies.md.
const MaxCopyLinkTime = 16 * time.Millisecond

// LinkRateTolerance is the factor by which a holder may underestimate its link, as after a pause of its host. Only the
// copies that it still sends can correct that.
const LinkRateTolerance = 2

// GetMaxCopySize returns the size of the largest blob that has a whole copy: one group, and one read.
func GetMaxCopySize(params blob.Params) int64 {
	return int64(min(params.GetGroupSize(), MaxReadStripes*params.StripeSize))
}

// GetCopyShard returns the shard whose owner keeps the whole copy of blob id. Its sliver is not systematic, so reads of
// slivers need it least.
func GetCopyShard(params blob.Params, id blob.ID) int {
	return params.GetShard(id, params.ShardCount-1)
}

// CopyRequest asks for stripes of a whole copy, if they have at most MaxSize bytes, with the reads before them on a limited link. The
// first part of the reply has a ReadStatus. Its Missing is not empty if the node lacks a copy and would store one. If it sends
// the copy, that part has a CopyPrefix as its payload, and one part with the content of each stripe follows.
type CopyRequest struct {
	ReadRequest
	MaxSize uint32
}

// GetSendableSize returns what a limited uplink of holder, and its queue of reads, leave of MaxSize.
func (r CopyRequest) GetSendableSize(holder *rpc.Endpoint) int64 {
	bytesPerSecond := float64(holder.GetUplinkRate())
	if bytesPerSecond == 0 {
		return int64(r.MaxSize)
	}
	linkSize := int64(LinkRateTolerance * bytesPerSecond * MaxCopyLinkTime.Seconds())
	return min(int64(r.MaxSize), linkSize) - int64(holder.GetQueuedReadSize())
}

// EncodeFixed is the encoding that codec.Marshal uses.
func (r CopyRequest) EncodeFixed() []byte {
	return binary.BigEndian.AppendUint32(r.ReadRequest.EncodeFixed(), r.MaxSize)
}

// DecodeFixed is the inverse of EncodeFixed.
func (r *CopyRequest) DecodeFixed(data []byte) error {
	if err := r.ReadRequest.DecodeFixed(data[:max(len(data)-4, 0)]); err != nil {
		return err
	}
	r.MaxSize = binary.BigEndian.Uint32(data[len(data)-4:])
	return nil
}

// MatchesLease reports whether held serves audience with the visibility and the expiry of the status.
func (s ReadStatus) MatchesLease(held lease.Lease, audience string) bool {
	return held.Record.IsVisibleTo(audience) && s.LiveUntil == held.Record.ExpiresAt && (s.State >= StatePrivate) == held.Record.IsPrivate()
}

// CopyPrefix is the sealed lease of a copy, and the proof of the requested stripes.
type CopyPrefix struct{ Lease, Proof []byte }

// Bytes returns the encoding.
func (p CopyPrefix) Bytes() []byte {
	data := binary.BigEndian.AppendUint16(make([]byte, 0, 2+len(p.Lease)+len(p.Proof)), uint16(len(p.Lease)))
	return append(append(data, p.Lease...), p.Proof...)
}

// ParseCopyPrefix is the inverse of Bytes. The result aliases data.
func ParseCopyPrefix(data []byte) (CopyPrefix, error) {
	if len(data) < 2 || len(data) < 2+int(binary.BigEndian.Uint16(data)) {
		return CopyPrefix{}, fmt.Errorf("the prefix of a copy is truncated to %d bytes", len(data))
	}
	leaseEnd := 2 + int(binary.BigEndian.Uint16(data))
	return CopyPrefix{Lease: data[2:leaseEnd], Proof: data[leaseEnd:]}, nil
}

// StoreCopyRequest offers a whole copy, which is its payload. The reply is a Stamp.
type StoreCopyRequest struct {
	ID    blob.ID `cbor:"1,keyasint"`
	Lease []byte  `cbor:"2,keyasint"`
}

// ExchangeLeasesRequest has the sealed leases for the previous ExchangeLeasesReply, and asks for the next.
type ExchangeLeasesRequest struct {
	Leases [][]byte `cbor:"1,keyasint,omitempty"`
}

// ExchangeLeasesReply has the records for which the node's copies need a lease.
type ExchangeLeasesReply struct {
	Stamp
	Records []blob.Record `cbor:"1,keyasint,omitempty"`
}

// ConfirmRecordsRequest asks whether records may get a lease.
type ConfirmRecordsRequest struct {
	Records []blob.Record `cbor:"1,keyasint"`
}

// ConfirmRecordsReply has, for each requested record, the shards for which the node is authoritative in the epoch of
// the stamp, and holds that very record as live, with nothing higher reserved.
type ConfirmRecordsReply struct {
	Stamp
	Shards []committee.ShardSet `cbor:"1,keyasint"`
}

// ReportCopyRequest says that a copy's lease, or else its content, is invalid. The reply is a Stamp.
type ReportCopyRequest struct {
	ID               blob.ID `cbor:"1,keyasint"`
	IsContentDamaged bool    `cbor:"2,keyasint,omitempty"`
}

// RevocationsRequest asks for the rest of the revocation lists of some partitions of a node.
type RevocationsRequest struct {
	// Cursors has one entry per partition. They count only if ListID is the receiver's.
	Cursors map[int]uint64 `cbor:"1,keyasint"`
	ListID  uint64         `cbor:"2,keyasint,omitempty"`
}

// MaxReplyRevocationCount ends a RevocationsReply after the page that reaches it.
const MaxReplyRevocationCount = 2 * lease.MaxRevocationCount

// RevocationsReply omits the partitions whose index is not fresh, and those that would make it too long.
type RevocationsReply struct {
	Stamp
	Pages map[int]lease.Page `cbor:"1,keyasint,omitempty"`
	// ListID is random, and changes when the sender's lists start again.
	ListID uint64 `cbor:"2,keyasint"`
	// WindowLength is the number of earlier epochs for which no undecided record is missing from Pages. The minimum is lease.WindowEpochs.
	WindowLength uint64 `cbor:"3,keyasint,omitempty"`
}

// GetWindowStart returns the epoch before which Pages cover nothing.
func (r *RevocationsReply) GetWindowStart() uint64 {
	return r.Epoch - min(r.Epoch, max(r.WindowLength, lease.WindowEpochs))
}

// TablesRequest is the request of MethodListRevocations to a gateway. Package revocation encodes its cursors and the reply's pages.
type TablesRequest struct {
	// Cursors has one for each partition, in order. They count only if ListID is the receiver's.
	Cursors []byte `cbor:"125,keyasint"`
	ListID  uint64 `cbor:"2,keyasint,omitempty"`
}

// TablesReply has the pages of the first partitions, which are all of them unless IsTruncated.
type TablesReply struct {
	Pages       []byte `cbor:"125,keyasint"`
	ListID      uint64 `cbor:"2,keyasint"`
	IsTruncated bool   `cbor:"50,keyasint,omitempty"`
}
