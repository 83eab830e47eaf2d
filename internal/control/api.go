package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"slices"

	"github.com/vanterra/gimbal/internal/base/codec"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control/rotation"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// maxMessageSize limits every request and reply of the control API.
const maxMessageSize = 16 << 20

// endpoint describes one POST route of the control API to both the server and the client.
type endpoint[Request, Reply any] struct {
	path   string
	roles  []identity.Role
	format format
}

type format struct {
	contentType string
	marshal     func(any) ([]byte, error)
	unmarshal   func([]byte, any) error
}

var (
	jsonFormat = format{"application/json", json.Marshal, json.Unmarshal}
	cborFormat = format{"application/cbor", func(value any) ([]byte, error) { return codec.Marshal(value), nil }, codec.Unmarshal}

	agentRoles = []identity.Role{identity.RoleNode, identity.RoleGateway}
	adminRoles = []identity.Role{identity.RoleAdmin, identity.RoleController}

	heartbeatEndpoint   = endpoint[membership.Heartbeat, membership.HeartbeatReply]{"/v1/heartbeat", agentRoles, cborFormat}
	statusEndpoint      = endpoint[struct{}, Status]{"/v1/status", adminRoles, jsonFormat}
	liveStatusEndpoint  = endpoint[struct{}, LiveStatus]{"/v1/live-status", adminRoles, jsonFormat}
	rotateEndpoint      = endpoint[RotateRequest, RotateResult]{"/v1/rotate", adminRoles, jsonFormat}
	withdrawalEndpoint  = endpoint[RotateRequest, RotateResult]{"/v1/withdraw-rotation", adminRoles, jsonFormat}
	previewEndpoint     = endpoint[RotateRequest, rotation.Preview]{"/v1/preview-rotation", adminRoles, jsonFormat}
	scheduleEndpoint    = endpoint[ScheduleChange, struct{}]{"/v1/schedule", adminRoles, jsonFormat}
	maintenanceEndpoint = endpoint[Maintenance, struct{}]{"/v1/maintenance", adminRoles, jsonFormat}
	checkStopEndpoint   = endpoint[[]committee.NodeID, StopVerdict]{"/v1/check-stop", adminRoles, jsonFormat}
	changeEndpoint      = endpoint[Change, ChangeResult]{"/v1/change", adminRoles, jsonFormat}
	policyEndpoint      = endpoint[PolicyChange, PolicyListing]{"/v1/policy", adminRoles, jsonFormat}
	backupEndpoint      = endpoint[backupRequest, membership.Documents]{"/v1/backup", adminRoles, cborFormat}
	restoreEndpoint     = endpoint[membership.Documents, RestoreResult]{"/v1/restore", adminRoles, cborFormat}
)

// NewHandler returns the control API. It must be served with Identity.GetServerTLSConfig.
func (c *Controller) NewHandler() http.Handler {
	mux := http.NewServeMux()
	heartbeatEndpoint.register(mux, limitReplyBytes(c.ServeHeartbeat))
	edgeReportEndpoint.register(mux, c.serveEdgeReport)
	enrollEdgeEndpoint.register(mux, ignorePeer(c.EnrollEdge))
	statusEndpoint.register(mux, ignoreRequest(c.GetStatus))
	liveStatusEndpoint.register(mux, ignoreRequest(c.GetLiveStatus))
	rotateEndpoint.register(mux, ignorePeer(c.submitRotation))
	withdrawalEndpoint.register(mux, ignorePeer(c.withdrawRotation))
	previewEndpoint.register(mux, ignorePeer(c.PreviewRotation))
	scheduleEndpoint.register(mux, ignorePeer(c.ChangeSchedule))
	maintenanceEndpoint.register(mux, ignorePeer(c.SetMaintenance))
	checkStopEndpoint.register(mux, ignorePeer(c.CheckStop))
	changeEndpoint.register(mux, ignorePeer(c.ApplyChange))
	layoutEndpoint.register(mux, ignorePeer(c.ChangeLayout))
	policyEndpoint.register(mux, ignorePeer(c.ChangePolicy))
	prewarmEndpoint.register(mux, ignorePeer(c.Prewarm))
	prewarmProgressEndpoint.register(mux, ignorePeer(c.getPrewarmProgress))
	fillAddressesEndpoint.register(mux, ignoreRequest(c.getFillAddresses))
	backupEndpoint.register(mux, ignorePeer(c.getDocuments))
	restoreEndpoint.register(mux, ignorePeer(c.RestoreBackup))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var caller identity.Credential
		if r.TLS != nil {
			// An error leaves the invalid role, which no endpoint admits.
			caller, _ = identity.GetCredential(*r.TLS)
		}
		// Each request is checked, because its connection may be older than a revocation.
		ctx := context.WithValue(r.Context(), callerKey{}, caller)
		if err := c.checkCaller(ctx); err != nil {
			writeError(w, err)
			return
		}
		mux.ServeHTTP(w, r.WithContext(ctx))
	})
}

func ignorePeer[Request, Reply any](serve func(context.Context, Request) (Reply, error)) func(context.Context, identity.Peer, Request) (Reply, error) {
	return func(ctx context.Context, _ identity.Peer, request Request) (Reply, error) { return serve(ctx, request) }
}

func ignoreRequest[Reply any](serve func(context.Context) (Reply, error)) func(context.Context, identity.Peer, struct{}) (Reply, error) {
	return func(ctx context.Context, _ identity.Peer, _ struct{}) (Reply, error) { return serve(ctx) }
}

func (e endpoint[Request, Reply]) register(mux *http.ServeMux, serve func(context.Context, identity.Peer, Request) (Reply, error)) {
	mux.HandleFunc("POST "+e.path, func(w http.ResponseWriter, r *http.Request) {
		peer := r.Context().Value(callerKey{}).(identity.Credential).Peer
		if !slices.Contains(e.roles, peer.Role) {
			http.Error(w, fmt.Sprintf("%s requires one of the roles %v", e.path, e.roles), http.StatusForbidden)
			return
		}
		var request Request
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxMessageSize))
		if err == nil {
			err = e.format.unmarshal(body, &request)
		}
		if err != nil {
			writeError(w, newInvalidError("%v", err))
			return
		}
		if heartbeat, isHeartbeat := any(&request).(*membership.Heartbeat); isHeartbeat {
			remote, _ := netip.ParseAddrPort(r.RemoteAddr) // net/http sets it for every TCP connection.
			heartbeat.FillAddress = resolveFillAddress(heartbeat.FillAddress, remote.Addr())
		}
		reply, err := serve(r.Context(), peer, request)
		if err == nil {
			body, err = e.format.marshal(reply)
		}
		if err != nil {
			writeError(w, err)
			return
		}
		w.Header().Set("Content-Type", e.format.contentType)
		// A failed write makes the client retry.
		_, _ = w.Write(body)
	})
}

func writeError(w http.ResponseWriter, err error) {
	status := http.StatusServiceUnavailable
	switch {
	case errors.Is(err, ErrInvalid):
		status = http.StatusBadRequest
	case errors.Is(err, identity.ErrRevoked), errors.Is(err, membership.ErrUnlistedAdmin), errors.Is(err, errNoAuthority):
		status = http.StatusForbidden
	case errors.Is(err, errNotLeader):
		status = http.StatusMisdirectedRequest
	}
	http.Error(w, err.Error(), status)
}
