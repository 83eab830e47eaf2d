package download

import (
	"fmt"
	"iter"
	"math/bits"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/erasure"
	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// stripe collects the slivers of one stripe.
type stripe struct {
	slivers  []sliver
	received committee.ShardSet // the shards of slivers
	expected committee.ShardSet // shards requested from a node that is not late
}

// sliver is an unverified primary sliver.
type sliver struct {
	sender *peer
	shard  int
	part   rpc.Part
}

// proof is an unverified proof of the fetch's range.
type proof struct {
	sender *peer
	data   []byte
}

func (s *stripe) releaseSlivers() {
	for _, received := range s.slivers {
		received.part.Release()
	}
	s.slivers, s.received = nil, committee.ShardSet{}
}

// acceptRecord fixes the layout, and checks the slivers that arrived before it.
func (f *fetch) acceptRecord(record blob.Record) {
	f.acceptedRecord, f.layout.Size, f.hasLayout, f.progressTime = record, record.Size, true, f.now
	if f.Record == nil && f.StripeCount > 0 {
		f.downloader.stripeCounts.addSample(f.layout.GetStripeCount() - f.FirstStripe)
		f.downloader.readSizes.addSample(record.Size)
	}
	f.StripeCount = f.layout.ClampStripeCount(f.FirstStripe, f.StripeCount)
	f.incomplete &= getLowBits(f.StripeCount)
	for _, r := range f.requests {
		r.meter.setExpectedBytes(f.countPendingBytes(r))
	}
	for offset := range iterateBits(f.incomplete &^ getLowBits(f.sink.OnRecord(record))) {
		if unneeded := &f.stripes[offset]; unneeded.received.Union(unneeded.expected).IsEmpty() {
			f.incomplete &^= 1 << offset
		}
	}
	f.deferIfLarge()
	for _, missed := range f.earlyMisses {
		missed.node.countPair(f.now, missed.getRole(missed.shard), true)
	}
	for offset := range f.stripes {
		early := f.stripes[offset].slivers
		f.stripes[offset].slivers, f.stripes[offset].received = nil, committee.ShardSet{}
		for _, received := range early {
			f.addSliver(offset, received)
		}
	}
	if f.incomplete != 0 && f.layout.GetStripeCount() == 1 {
		f.verifier, _ = blob.VerifyProof(f.ID, f.layout, 0, 1, nil) // The ID is the hash of the only stripe.
	}
}

func (f *fetch) addSliver(offset int, received sliver) {
	target := &f.stripes[offset]
	if f.incomplete>>offset&1 == 0 || target.received.Has(received.shard) {
		received.part.Release()
		return
	}
	if size := len(received.part.Payload); f.hasLayout && size != f.layout.GetPrimarySize(f.FirstStripe+offset) {
		received.part.Release()
		f.excludeHolder(holderKey{received.sender.node, received.shard})
		f.downloader.quarantineNode(received.sender, fmt.Errorf("sliver of blob %s, stripe %d has %d bytes, expected %d",
			f.ID, f.FirstStripe+offset, size, f.layout.GetPrimarySize(f.FirstStripe+offset)))
		return
	}
	if target.slivers == nil {
		target.slivers = make([]sliver, 0, f.layout.GetDecodeThreshold())
	}
	target.slivers, target.received = append(target.slivers, received), target.received.With(received.shard)
	f.progressTime = f.now
}

func (f *fetch) needsProof() bool { return f.verifier == nil && f.incomplete != 0 }

func (f *fetch) verifyProofs() {
	if !f.hasLayout {
		return
	}
	for _, candidate := range f.proofs {
		if !f.needsProof() {
			break
		}
		var err error
		if f.verifier, err = blob.VerifyProof(f.ID, f.layout, f.FirstStripe, f.StripeCount, candidate.data); err != nil {
			f.downloader.quarantineNode(candidate.sender, fmt.Errorf("blob %s: %w", f.ID, err))
		}
	}
	f.proofs = nil
}

// decodeStripes delivers every stripe that has enough slivers, or starts a refetch if they decode to wrong content.
func (f *fetch) decodeStripes() {
	threshold := f.layout.GetDecodeThreshold()
	for offset := range iterateBits(f.incomplete) {
		slivers := f.stripes[offset].slivers
		if f.verifier == nil || len(slivers) < threshold || f.refetching>>offset&1 == 1 {
			continue
		}
		inputs := make([]erasure.Sliver, threshold)
		for i := range inputs {
			inputs[i] = erasure.Sliver{Index: f.layout.GetSliverIndex(f.ID, slivers[i].shard), Data: slivers[i].part.Payload}
		}
		if f.deliverStripe(offset, inputs) != nil {
			f.startRefetch(f.layout.GetGroup(f.FirstStripe + offset))
		}
	}
}

// deliverStripe decodes and verifies one stripe, and passes it to the sink.
func (f *fetch) deliverStripe(offset int, inputs []erasure.Sliver) error {
	index := f.FirstStripe + offset
	content := bufferpool.Get(f.layout.GetStripeLength(index))
	if err := f.placement.codec.DecodeStripe(f.layout, index, inputs, content); err != nil {
		return err
	}
	if err := f.verifier.Verify(index, content); err != nil {
		return err
	}
	f.incomplete &^= 1 << offset
	f.progressTime, f.retryDelay = f.now, 0
	f.stripes[offset].releaseSlivers()
	f.downloader.metrics.contentBytes.Add(float64(len(content)))
	f.sink.OnStripe(index, content, f.verifier.GetProof())
	return nil
}

// getLowBits returns a mask of count bits, where count is 0 to 64.
func getLowBits(count int) uint64 { return 1<<count - 1 }

// iterateBits yields the positions of the set bits of mask in ascending order.
func iterateBits(mask uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := mask; rest != 0 && yield(bits.TrailingZeros64(rest)); {
			rest &= rest - 1
		}
	}
}
