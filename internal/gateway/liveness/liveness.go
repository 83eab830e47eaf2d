// Package liveness decides whether a blob is live, absent or undecided for one audience.
//
// A blob is live once f+1 fresh shards each hold a live reference that the audience may see, and one such record is
// verified. It is absent once 2f+1 authoritative shards of one epoch had none at the same instant (invariant I5).
// A Check applies both rules to the statuses that nodes send with their slivers, which are for all references of an
// owner. If those cannot decide, it runs a lookup (lookup.go), whose votes are for the exact audience.
package liveness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/wire"
)

// ErrNotFound means that a quorum of authoritative shards of one epoch called the blob absent, deleted or expired. It
// holds only for the audience that asked.
var ErrNotFound = errors.New("blob not found")

// Result allows serving a blob.
type Result struct {
	// Record has a valid signature, and gives the size, the metadata hash and the media type.
	Record blob.Record
	// ExpiresAt, in Unix milliseconds or blob.NoExpiry, ends the permission. It may differ from Record.ExpiresAt.
	ExpiresAt int64
	// IsPrivate restricts the result to the audience that obtained it. Any other result serves every audience.
	IsPrivate bool
}

// IsExpired reports whether now is at or after ExpiresAt.
func (r Result) IsExpired(now time.Time) bool { return now.UnixMilli() >= r.ExpiresAt }

// Check is the evidence of one read. It is not safe for concurrent use.
type Check struct {
	id       blob.ID
	audience blob.Audience
	// deletions is nil unless the gateway has recently deleted a reference of the blob.
	deletions *Deletions

	// record is the best validly signed record seen that the audience may see.
	record    *blob.Record
	result    Result
	isAllowed bool

	// descriptions counts the records of retired keys while record is nil.
	descriptions descriptionSupport
	claims       claimSet
	// live is the shards that claim a live reference, fresh or not, and allClaims has their claims.
	live      committee.ShardSet
	allClaims claimSet
	// liveInEra is those of live whose status is from the era of the request or a later one.
	liveInEra committee.ShardSet
	// absent has the shards that answered wire.StateNone in absentEpoch, and mostAbsent is its largest set.
	absent      map[wire.RecordDigest]committee.ShardSet
	absentEpoch uint64
	mostAbsent  committee.ShardSet
	// denying is the owners' shards that answered wire.StateNone, in any epoch and with any digest.
	denying committee.ShardSet
	// isDisputed means that only votes can say more: the claims, which name no reference, may rest on one in deletions.
	isDisputed bool
	// hasWiderClaim means the same for another cause: a claim may rest on a reference outside the scope of audience.
	hasWiderClaim bool
	// hasUnreadyOwner means that an owner has answered wire.StateUnknown. Only a lookup asks it again.
	hasUnreadyOwner bool
	lookup          *lookup // while one runs
}

// NewCheck starts the check of id for audience. known is a verified record from an earlier Result, or nil. deletions may be nil.
func NewCheck(id blob.ID, audience blob.Audience, known *blob.Record, deletions *Deletions) Check {
	check := Check{id: id, audience: audience}
	if deletions.HasBlob(id) {
		check.deletions = deletions
	}
	if known != nil && known.ID == id && audience.CanRead(known) {
		check.record = known
	}
	return check
}

// PrepareRequest sets the fields of request that the check needs.
func (c *Check) PrepareRequest(request *wire.ReadRequest) {
	request.WithState, request.IsAllowed, request.Audience = true, c.isAllowed, c.audience.Owner
}

// GetRecord returns a verified record of the blob, or nil. Its size and metadata hash never change afterwards. It
// does not show that the blob is live.
func (c *Check) GetRecord() *blob.Record { return c.record }

// NeedsRecord reports whether a node calls the blob live, and none has sent a record.
func (c *Check) NeedsRecord() bool {
	return c.record == nil && !c.live.IsEmpty() && len(c.descriptions) == 0
}

// GetResult returns the permission to serve the blob, if the evidence gives it.
func (c *Check) GetResult() (result Result, isAllowed bool) { return c.result, c.isAllowed }

// IsAbsent reports whether the statuses justify ErrNotFound.
func (c *Check) IsAbsent(params blob.Params) bool { return c.mostAbsent.Count() >= params.GetQuorum() }

// IsDenied reports whether some owner calls the blob absent, and no node calls it live.
func (c *Check) IsDenied() bool {
	return !c.mostAbsent.IsEmpty() && c.live.IsEmpty() && !c.hasWiderClaim
}

// HasWiderClaim reports whether a node calls the blob live for the owner, so that votes must decide for the scope.
func (c *Check) HasWiderClaim() bool { return c.hasWiderClaim }

// MayBeOutdated reports whether the read is allowed, although an owner calls the blob absent. The claims of fresh
// shards may precede a deletion.
func (c *Check) MayBeOutdated() bool { return c.isAllowed && !c.denying.IsEmpty() }

// CountMissingShards returns how many statuses the nearer decision lacks if those of awaited arrive. It is negative
// if there are spares.
func (c *Check) CountMissingShards(params blob.Params, awaited committee.ShardSet) int {
	supporting, _ := c.claims.findSupport(c.record)
	if c.record == nil && len(c.descriptions) > 0 {
		supporting = supporting.Intersect(c.descriptions.findLargestSet())
	}
	return min(
		params.GetDecodeThreshold()-supporting.Union(awaited).Count(),
		params.GetQuorum()-c.mostAbsent.Union(awaited).Count(),
	)
}

// Status is a node's answer to a request that PrepareRequest has seen.
type Status struct {
	*wire.ReadStatus
	Sender committee.NodeID
	// Shards are those that the sender owns or is a source of.
	Shards committee.ShardSet
}

// AddStatus counts the status for a request that was prepared under current. It returns an error if the record is forged.
func (c *Check) AddStatus(current *committee.Committee, status Status) error {
	if record := status.Record; record != nil && !record.IsVisibleTo(c.audience.Owner) {
		return fmt.Errorf("record of blob %s has generation %d, which the audience cannot read", record.ID, record.Generation)
	}
	if isTrusted, err := c.addRecord(current, status); !isTrusted {
		return err
	}
	stated := claim{shards: status.Shards, liveUntil: status.LiveUntil, state: status.State}
	switch {
	case status.State == wire.StateNone:
		c.addAbsence(current, status)
	case status.State == wire.StateUnknown && !c.getOwnedShards(current, status.Sender).IsEmpty():
		c.hasUnreadyOwner = true
	case status.ExceedsScope(c.audience.Scope):
		c.hasWiderClaim = true
	case status.State.IsLive():
		if c.allClaims.addClaim(stated); status.Epoch >= current.GetEraEpoch() {
			c.liveInEra = c.liveInEra.Union(status.Shards)
		}
		if c.live = c.live.Union(status.Shards); status.IsFresh {
			c.claims.addClaim(stated)
		}
	}
	c.publishStatuses()
	if c.record != nil && !c.isAllowed {
		if result, isSupported := c.claims.decide(current.Params, c.record); c.deletions == nil {
			c.result, c.isAllowed = result, isSupported
		} else if isSupported {
			c.isDisputed = true
		}
	}
	return nil
}

// publishStatuses passes the statuses so far to the running lookup, if there is one.
func (c *Check) publishStatuses() {
	if c.lookup != nil {
		c.lookup.reported.Store(&statusSets{live: c.live, liveInEra: c.liveInEra, denying: c.denying, allClaims: slices.Clone(c.allClaims)})
	}
}

// addRecord keeps the record of status, if it has one that is better than the known one. It reports whether the status
// may count.
func (c *Check) addRecord(current *committee.Committee, status Status) (isTrusted bool, err error) {
	record := status.Record
	if record != nil && record.ID != c.id {
		return false, fmt.Errorf("record names blob %s, expected %s", record.ID, c.id)
	}
	if record == nil || c.isAllowed || !c.audience.CanRead(record) ||
		c.record != nil && compareRecords(record, c.record) >= 0 {
		return true, nil
	}
	if current.IsWriterKeyRetired(record.WriterKey) && !c.countDescription(current.Params, status) {
		return true, nil
	}
	if err := current.VerifyRecord(*record); errors.Is(err, committee.ErrUnknownWriterKey) {
		return false, nil // The key may be from a newer committee, so the node is neither accused nor counted.
	} else if err != nil {
		return false, err
	}
	c.record = record
	return true, nil
}

// countDescription reports whether the record of status, whose key is retired, is known to describe the content truly.
func (c *Check) countDescription(params blob.Params, status Status) bool {
	if c.record != nil {
		return getDescription(c.record) == getDescription(status.Record)
	}
	return c.descriptions.addRecord(status.Record, status.Shards) >= params.GetDecodeThreshold()
}

func (c *Check) getOwnedShards(current *committee.Committee, node committee.NodeID) committee.ShardSet {
	return current.GetOwnedShards(node, current.Params.GetPartition(c.id))
}

func (c *Check) addAbsence(current *committee.Committee, status Status) {
	owned := c.getOwnedShards(current, status.Sender)
	c.denying = c.denying.Union(owned)
	if status.Epoch != current.Epoch || c.absentEpoch != 0 && c.absentEpoch != current.Epoch {
		return
	}
	if c.absent == nil {
		c.absent, c.absentEpoch = map[wire.RecordDigest]committee.ShardSet{}, current.Epoch
	}
	c.absent[status.Digest] = c.absent[status.Digest].Union(owned)
	if shards := c.absent[status.Digest]; shards.Count() > c.mostAbsent.Count() {
		c.mostAbsent = shards
	}
}

// IsLookupRunning reports whether StartLookup has been called and its result not yet applied.
func (c *Check) IsLookupRunning() bool { return c.lookup != nil }

// NeedsLookup reports whether only votes can decide. isExhausted says that no owner is left to ask for a status,
// and isOverdue that one has not arrived in time.
func (c *Check) NeedsLookup(isExhausted, isOverdue bool) bool {
	mayNeedUnreadyOwner := isOverdue && c.hasUnreadyOwner && c.live.IsEmpty()
	return !c.isAllowed && c.lookup == nil && (c.isDisputed || c.hasWiderClaim || isExhausted || mayNeedUnreadyOwner)
}

// Lookup collects the owners' votes until ctx ends, with getTime as the gateway's clock. It may run on any goroutine.
// The function that it returns must run on the goroutine of the Check; it applies the votes, and returns ErrNotFound,
// wire.ErrUndecided or nil.
type Lookup func(ctx context.Context, client *wire.Client, getTime func() time.Time) (apply func() error)

// StartLookup returns the lookup that NeedsLookup asked for.
func (c *Check) StartLookup(agent *membership.Agent) Lookup {
	state := &lookup{id: c.id, audience: c.audience, candidate: c.record, trusted: c.record, deletions: c.deletions, agent: agent}
	c.lookup = state
	c.publishStatuses()
	return func(ctx context.Context, client *wire.Client, getTime func() time.Time) func() error {
		result, err := state.run(ctx, client, getTime)
		return func() error {
			c.lookup = nil
			if err == nil && !c.isAllowed {
				c.record, c.result, c.isAllowed = &result.Record, result, true
			}
			if c.isAllowed && !errors.Is(err, ErrNotFound) {
				return nil
			}
			return err
		}
	}
}
