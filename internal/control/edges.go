package control

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/health"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// MaxEdgeCount limits the enrolled edges.
const MaxEdgeCount = 2_000

var (
	edgeReportEndpoint = endpoint[membership.EdgeReport, membership.EdgeDirectory]{"/v1/edge", []identity.Role{identity.RoleEdge}, cborFormat}
	enrollEdgeEndpoint = endpoint[EdgeEnrollment, uint64]{"/v1/enroll-edge", adminRoles, jsonFormat}
)

// EdgeEnrollment names an edge and its signing key.
type EdgeEnrollment struct {
	ID      string    `json:"id"`
	KeyHash blob.Hash `json:"key_hash"`
}

// EdgeStatus describes one enrolled edge.
type EdgeStatus struct {
	ID      string `json:"id"`
	IsDown  bool   `json:"is_down"`
	IsReady bool   `json:"is_ready"`
	Version string `json:"version"`
}

// edgeSession is the latest report of an edge. An edge has no session of its own, so it has no part in any decision.
type edgeSession struct {
	membership.EdgeReport
	seenAt time.Time
}

// ExchangeEdgeReport tries each controller at most once.
func (c *Client) ExchangeEdgeReport(ctx context.Context, report membership.EdgeReport) (membership.EdgeDirectory, error) {
	return edgeReportEndpoint.callLeader(ctx, c, report)
}

// EnrollEdge calls Controller.EnrollEdge.
func (c *Client) EnrollEdge(ctx context.Context, enrollment EdgeEnrollment) (epoch uint64, err error) {
	return enrollEdgeEndpoint.callWithRetries(ctx, c, enrollment)
}

// ListEdges returns the enrolled edges by ID.
func (c *Client) ListEdges(ctx context.Context) (map[string]membership.Edge, error) {
	documents, err := backupEndpoint.callWithRetries(ctx, c, backupRequest{})
	if err != nil {
		return nil, err
	}
	stored, _, err := parseSnapshot(documents, c.clusterKey)
	if err != nil {
		return nil, err
	}
	return stored.getEdges(), nil
}

// getEdges returns a new map of the listed edges that are not revoked.
func (s *snapshot) getEdges() map[string]membership.Edge {
	edges := map[string]membership.Edge{}
	for id, edge := range s.policy.Edges {
		if s.committee.GetRevocationEpoch(identity.RoleEdge.String(), id) <= edge.EnrollmentEpoch {
			edges[id] = edge
		}
	}
	return edges
}

// EnrollEdge lists an edge, and returns the epoch for its certificate. Repeating it changes nothing.
func (c *Controller) EnrollEdge(ctx context.Context, enrollment EdgeEnrollment) (epoch uint64, err error) {
	peer := identity.Peer{Role: identity.RoleEdge, ID: enrollment.ID}
	if err := peer.Validate(); err != nil {
		return 0, newInvalidError("%v", err)
	}
	t, err := c.getReadyTerm(ctx)
	if err != nil {
		return 0, err
	}
	err = t.commitState(func(next *snapshot) error {
		policy := next.policy
		policy.Edges = next.getEdges()
		switch known, isListed := policy.Edges[peer.ID]; {
		case !next.isRecovered:
			return errNotLeader
		case next.committee.GetFormat() < committee.AccessFormat:
			return newInvalidError("edges need format %d, but format %d is active: finish the upgrade", committee.AccessFormat, next.committee.GetFormat())
		case slices.Contains(next.Changes.Revoke, peer):
			return fmt.Errorf("%w: a revocation of %s is queued, and would void the grant", ErrUnavailable, peer)
		case isListed && known.KeyHash != enrollment.KeyHash:
			return newInvalidError("%s is already enrolled with other keys: choose another ID, or pass --replace to revoke them", peer)
		case isListed:
			epoch = known.EnrollmentEpoch
			return nil
		case len(policy.Edges) >= MaxEdgeCount:
			return newInvalidError("%d edges are enrolled, which is the limit", len(policy.Edges))
		}
		epoch = next.getEpoch()
		policy.Edges[peer.ID] = membership.Edge{KeyHash: enrollment.KeyHash, EnrollmentEpoch: epoch}
		t.editor.replacePolicy(next, policy)
		return nil
	})
	return epoch, err
}

// serveEdgeReport records report, and returns the gateways once they differ from those that the edge knows.
func (c *Controller) serveEdgeReport(ctx context.Context, peer identity.Peer, report membership.EdgeReport) (membership.EdgeDirectory, error) {
	var directory membership.EdgeDirectory
	t, err := c.getTerm()
	if err != nil {
		return directory, err
	}
	if len(report.Version) > committee.MaxNameLength {
		return directory, newInvalidError("the version exceeds %d bytes", committee.MaxNameLength)
	}
	if !isTrafficValid(&membership.Traffic{Reads: report.Reads}) {
		return directory, newInvalidError("the read rates are out of range")
	}
	session := &edgeSession{report, time.Now()}
	t.mutex.Lock()
	allocateMap(&t.edges)
	t.edges[peer.ID] = session
	t.mutex.Unlock()
	var seenRoutingState *membership.RoutingState
	_, err = t.waitUntil(ctx, membership.PollDuration, func() bool {
		if t.routing.routingState == seenRoutingState {
			return false
		}
		seenRoutingState, directory.GatewayAddresses = t.routing.routingState, t.routing.routingState.FillAddresses
		return directory.GetHash() != report.DirectoryHash
	})
	if ctx.Err() != nil {
		t.mutex.Lock()
		session.seenAt = time.Time{}
		t.mutex.Unlock()
	}
	return directory, err
}

// addEdgeStatus lists the edges, and warns of those that do not serve. They have downTimeout to find a new leader.
func (b *statusBuilder) addEdgeStatus(status *Status) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	status.Edges = []EdgeStatus{}
	var downIDs, unreadyIDs []string
	for _, id := range slices.Sorted(maps.Keys(b.current.getEdges())) {
		edge, session := EdgeStatus{ID: id, IsDown: true}, b.edges[id]
		if session != nil {
			edge.IsDown, edge.Version = time.Since(session.seenAt) > downTimeout, session.Version
			edge.IsReady = session.IsReady && !edge.IsDown
		}
		if edge.IsDown && (session != nil || time.Since(b.startedAt) > downTimeout) {
			downIDs = append(downIDs, id)
		} else if !edge.IsDown && !edge.IsReady {
			unreadyIDs = append(unreadyIDs, id)
		}
		status.Edges = append(status.Edges, edge)
	}
	if len(downIDs) > 0 {
		status.Warnings = append(status.Warnings, health.FormatNames("edge", downIDs)+": down")
	}
	if len(unreadyIDs) > 0 {
		status.Warnings = append(status.Warnings, health.FormatNames("edge", unreadyIDs)+": no gateway answers")
	}
}
