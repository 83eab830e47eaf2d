package control

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/rotation"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const (
	connectTimeout = 3 * time.Second
	// attemptTimeout ends an operator's call to one controller once it has transferred nothing for that long.
	attemptTimeout = 2*callTimeout + 2*time.Second
	// retryTimeout is how long an operator's call outlasts an election or a recovery.
	retryTimeout = 20 * time.Second
	retryDelay   = 100 * time.Millisecond
)

// Client calls whichever controller leads. It implements membership.Controller, and is safe
// for concurrent use.
type Client struct {
	addresses  []string
	clusterKey ed25519.PublicKey
	client     *http.Client
	// leaderIndex is the index in addresses to try first.
	leaderIndex atomic.Int64
}

// remoteError is a controller's refusal.
type remoteError struct {
	status  int
	message string
}

func (e *remoteError) Error() string { return e.message }

// isFinal reports whether no other controller would answer differently. One of an earlier release answers 404 to an
// unknown path whether it leads or not.
func (e *remoteError) isFinal() bool {
	return e.status != http.StatusMisdirectedRequest && e.status != http.StatusNotFound
}

func (e *remoteError) Unwrap() error {
	if e.status == http.StatusServiceUnavailable || e.status == http.StatusMisdirectedRequest {
		return ErrUnavailable
	}
	if e.status == http.StatusForbidden && strings.HasPrefix(e.message, identity.ErrRevoked.Error()) {
		return errors.Join(ErrInvalid, identity.ErrRevoked)
	}
	return ErrInvalid
}

// NewClient returns a client of the controllers at the host:port addresses.
func NewClient(self *identity.Identity, addresses []string) *Client {
	// A short timeout only serves to reach the next controller. With no other, it would make a
	// busy one repeat its handshakes.
	handshakeTimeout := connectTimeout
	if len(addresses) == 1 {
		handshakeTimeout = time.Minute
	}
	// With HTTP/1.1, a cancelled call closes its connection, which both ends notice.
	return &Client{addresses: addresses, clusterKey: self.ClusterKey, client: &http.Client{Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
		TLSClientConfig:     self.GetClientTLSConfig(identity.Peer{Role: identity.RoleController}),
		TLSHandshakeTimeout: handshakeTimeout,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}}}
}

// Close closes the idle connections.
func (c *Client) Close() {
	c.client.CloseIdleConnections()
}

// ExchangeHeartbeat tries each controller at most once. The agent does the retries.
func (c *Client) ExchangeHeartbeat(ctx context.Context, heartbeat membership.Heartbeat) (membership.HeartbeatReply, error) {
	return heartbeatEndpoint.callLeader(ctx, c, heartbeat)
}

// GetStatus calls Controller.GetStatus.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return statusEndpoint.callWithRetries(ctx, c, struct{}{})
}

// GetLiveStatus calls Controller.GetLiveStatus.
func (c *Client) GetLiveStatus(ctx context.Context) (LiveStatus, error) {
	return liveStatusEndpoint.callWithRetries(ctx, c, struct{}{})
}

// Rotate is Controller.Rotate. It rotates once even if the leader changes meanwhile.
func (c *Client) Rotate(ctx context.Context, request RotateRequest) (RotateResult, error) {
	return repeatRotateRequest(ctx, request, rotateEndpoint.bindClient(c), withdrawalEndpoint.bindClient(c))
}

// PreviewRotation calls Controller.PreviewRotation.
func (c *Client) PreviewRotation(ctx context.Context, request RotateRequest) (rotation.Preview, error) {
	return previewEndpoint.callWithRetries(ctx, c, request)
}

// ChangeSchedule calls Controller.ChangeSchedule.
func (c *Client) ChangeSchedule(ctx context.Context, change ScheduleChange) error {
	_, err := scheduleEndpoint.callWithRetries(ctx, c, change)
	return err
}

// SetMaintenance calls Controller.SetMaintenance.
func (c *Client) SetMaintenance(ctx context.Context, maintenance Maintenance) error {
	_, err := maintenanceEndpoint.callWithRetries(ctx, c, maintenance)
	return err
}

// CheckStop calls Controller.CheckStop.
func (c *Client) CheckStop(ctx context.Context, nodes []committee.NodeID) (StopVerdict, error) {
	return checkStopEndpoint.callWithRetries(ctx, c, nodes)
}

// ApplyChange calls Controller.ApplyChange.
func (c *Client) ApplyChange(ctx context.Context, change Change) (ChangeResult, error) {
	return changeEndpoint.callWithRetries(ctx, c, change)
}

// ChangePolicy calls Controller.ChangePolicy.
func (c *Client) ChangePolicy(ctx context.Context, change PolicyChange) (PolicyListing, error) {
	return policyEndpoint.callWithRetries(ctx, c, change)
}

// GetBackup calls Controller.GetBackup.
func (c *Client) GetBackup(ctx context.Context) (membership.Documents, error) {
	return backupEndpoint.callWithRetries(ctx, c, backupRequest{})
}

// GetCommittee returns the leader's committee.
func (c *Client) GetCommittee(ctx context.Context) (*committee.Committee, error) {
	return c.requestCommittee(ctx, backupRequest{IsLookup: true})
}

// GetStoredCommittee is GetCommittee, but the result may be outdated while the leader hears too few nodes.
func (c *Client) GetStoredCommittee(ctx context.Context) (*committee.Committee, error) {
	return c.requestCommittee(ctx, backupRequest{AllowsUnrecovered: true, IsLookup: true})
}

// GetEnrollmentEpoch returns the epoch for a grant of peer that changes no committee. It fails while a queued
// revocation would void that grant.
func (c *Client) GetEnrollmentEpoch(ctx context.Context, peer identity.Peer) (uint64, error) {
	stored, err := c.getStoredSnapshot(ctx)
	if err != nil {
		return 0, err
	}
	if slices.Contains(stored.Changes.Revoke, peer) {
		return 0, fmt.Errorf("%w: a revocation of %s is queued until enough nodes are up, and would void the grant", ErrUnavailable, peer)
	}
	return stored.getEpoch(), nil
}

// getStoredSnapshot returns the leader's state, which may be outdated while it hears too few nodes.
func (c *Client) getStoredSnapshot(ctx context.Context) (*snapshot, error) {
	documents, err := backupEndpoint.callWithRetries(ctx, c, backupRequest{AllowsUnrecovered: true, IsLookup: true})
	if err != nil {
		return nil, err
	}
	stored, _, err := parseSnapshot(documents, c.clusterKey)
	return stored, err
}

func (c *Client) requestCommittee(ctx context.Context, request backupRequest) (*committee.Committee, error) {
	documents, err := backupEndpoint.callWithRetries(ctx, c, request)
	if err != nil {
		return nil, err
	}
	return committee.Parse(documents.Committee, c.clusterKey)
}

// RestoreBackup calls Controller.RestoreBackup.
func (c *Client) RestoreBackup(ctx context.Context, backup membership.Documents) (RestoreResult, error) {
	return restoreEndpoint.callWithRetries(ctx, c, backup)
}

// WaitForStatus polls the status until isReached returns true, and returns that status. Once a
// first poll has succeeded, it outlasts any outage of the controllers.
func (c *Client) WaitForStatus(ctx context.Context, isReached func(Status) bool) (Status, error) {
	for isFirst := true; ; isFirst = false {
		status, err := c.GetStatus(ctx)
		if err == nil && isReached(status) || err != nil && (isFirst || errors.Is(err, ErrInvalid)) {
			return status, err
		}
		if !wait.Sleep(ctx, 2*retryDelay) {
			return status, errors.Join(ctx.Err(), err)
		}
	}
}

func (e endpoint[Request, Reply]) bindClient(c *Client) func(context.Context, Request) (Reply, error) {
	return func(ctx context.Context, request Request) (Reply, error) { return e.callWithRetries(ctx, c, request) }
}

// callWithRetries repeats the call while some controller answers that it cannot serve it yet.
func (e endpoint[Request, Reply]) callWithRetries(ctx context.Context, c *Client, request Request) (Reply, error) {
	deadline := time.Now().Add(retryTimeout)
	for {
		reply, err := e.callLeader(ctx, c, request)
		if !errors.Is(err, ErrUnavailable) || time.Now().After(deadline) {
			return reply, err
		}
		if !wait.Sleep(ctx, retryDelay) {
			return reply, err
		}
	}
}

// callLeader tries the controllers in turn, and returns the first answer of one that leads.
func (e endpoint[Request, Reply]) callLeader(ctx context.Context, c *Client, request Request) (reply Reply, err error) {
	body, err := e.format.marshal(request)
	if err != nil {
		return reply, err
	}
	failures := []error{errors.New("no leading controller answered")}
	firstIndex := int(c.leaderIndex.Load())
	for offset := 0; offset < len(c.addresses) && ctx.Err() == nil; offset++ {
		index := (firstIndex + offset) % len(c.addresses)
		answer, err := c.postBody(ctx, "https://"+c.addresses[index]+e.path, e.format.contentType, body)
		if refusal, ok := errors.AsType[*remoteError](err); err == nil || ok && refusal.isFinal() {
			c.leaderIndex.Store(int64(index))
			if err == nil {
				err = e.format.unmarshal(answer, &reply)
			}
			return reply, err
		}
		c.leaderIndex.CompareAndSwap(int64(index), int64((index+1)%len(c.addresses)))
		failures = append(failures, fmt.Errorf("%s: %w", c.addresses[index], err))
	}
	return reply, errors.Join(append(failures, ctx.Err())...)
}

func (c *Client) postBody(ctx context.Context, url, contentType string, body []byte) ([]byte, error) {
	ctx, cancel := wait.WithIdleTimeout(ctx, attemptTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if len(body) > maxUnlimitedPolicyBytes { // The transport sends a plain bytes.Reader in one write with the header.
		request.GetBody = func() (io.ReadCloser, error) {
			return io.NopCloser(wait.NewProgressReader(ctx, bytes.NewReader(body))), nil
		}
		request.Body, _ = request.GetBody()
	}
	request.Header.Set("Content-Type", contentType)
	// Every call is idempotent. This lets the transport retry one whose idle connection had closed.
	request.Header["Idempotency-Key"] = nil
	response, err := c.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(wait.NewProgressReader(ctx, http.MaxBytesReader(nil, response.Body, maxMessageSize)))
	if err != nil || response.StatusCode == http.StatusOK {
		return answer, err
	}
	refusal := &remoteError{status: response.StatusCode, message: strings.TrimSpace(string(answer))}
	if refusal.status == http.StatusNotFound {
		refusal.message = "this controller runs an earlier release, which lacks this command; upgrade the controllers first"
	}
	return nil, refusal
}
