package etcdstore

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/port/porttest"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

const testTimeout = time.Minute

type testMember struct {
	t              *testing.T
	authority      *identity.Authority
	config         Config
	store          *Store
	stop           func()
	callerCount    atomic.Int32
	needsCallers   atomic.Bool
	reachesReplica atomic.Bool
	// apiCertificate, unless nil, replaces that of the identity in new handshakes at the API address.
	apiCertificate atomic.Pointer[tls.Certificate]
	// wrapHandler, unless nil, returns the handler that answers the other members.
	wrapHandler func(http.Handler) http.Handler
}

func startMembers(t *testing.T, count int) []*testMember {
	members := createMembers(t, count)
	for _, member := range members {
		member.start()
	}
	return members
}

func createMembers(t *testing.T, count int) []*testMember {
	if testing.Short() && count > 1 {
		t.Skip("-short skips elections, which run in real time")
	}
	t.Parallel()
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	var addresses []Member
	for index := range count {
		host := fmt.Sprintf("127.0.0.%d", 10+index)
		addresses = append(addresses, Member{ID: fmt.Sprint("c", index), APIAddress: porttest.ReserveAddress(t, host), PeerAddress: porttest.ReserveAddress(t, host)})
	}
	var members []*testMember
	for _, address := range addresses {
		self, err := authority.Issue(identity.Peer{Role: identity.RoleController, ID: address.ID})
		require.NoError(t, err)
		member := &testMember{
			t: t, authority: authority, stop: func() {},
			config: Config{Identity: self, IdentityDirectory: t.TempDir(), DataDirectory: t.TempDir(), Members: addresses},
		}
		require.NoError(t, self.Save(member.config.IdentityDirectory))
		t.Cleanup(func() { member.stop() })
		members = append(members, member)
	}
	return members
}

func (m *testMember) start() {
	store, err := New(m.config)
	require.NoError(m.t, err)
	store.SetCallerSource(m)
	listener, err := net.Listen("tcp", store.self.APIAddress)
	require.NoError(m.t, err)
	server := &http.Server{Handler: store, TLSConfig: m.config.Identity.GetServerTLSConfig()}
	getCertificate := server.TLSConfig.GetCertificate
	server.TLSConfig.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		certificate, err := getCertificate(hello)
		return cmp.Or(m.apiCertificate.Load(), certificate), err
	}
	if m.wrapHandler != nil {
		server.Handler = m.wrapHandler(store)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { assert.ErrorIs(m.t, server.ServeTLS(listener, "", ""), http.ErrServerClosed) })
	group.Go(func() { assert.NoError(m.t, store.Run(ctx)) })
	m.store, m.stop = store, func() {
		cancel()
		server.Close()
		group.Wait()
	}
}

// testReplica is a quorum by itself.
var testReplica = identity.Peer{Role: identity.RoleNode, ID: "witness"}

func (m *testMember) HasReplicaQuorum(callers []identity.Peer) bool {
	return slices.Contains(callers, testReplica)
}

func (m *testMember) ListCallers() []identity.Peer {
	if m.reachesReplica.Load() {
		return []identity.Peer{testReplica}
	}
	return slices.Repeat([]identity.Peer{{Role: identity.RoleNode, ID: "n0"}}, int(m.callerCount.Load()))
}

func (m *testMember) NeedsCallers(callers []identity.Peer) bool {
	return m.needsCallers.Load() && len(callers) > 0
}

func (m *testMember) getAPIAddress() string {
	isSelf := func(member Member) bool { return member.ID == m.config.Identity.Peer.ID }
	return m.config.Members[slices.IndexFunc(m.config.Members, isSelf)].APIAddress
}

func (m *testMember) wipeDisk() {
	require.NoError(m.t, os.RemoveAll(m.config.DataDirectory))
}

// writeValue stores value through whichever member leads, and returns the value that it replaced.
func writeValue(t *testing.T, members []*testMember, value string) (previous string) {
	t.Helper()
	var isLoaded bool
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		for _, member := range members {
			if !member.store.IsLeader() {
				continue
			}
			data, version, err := member.store.Load(ctx)
			if err != nil {
				return false
			}
			if !isLoaded {
				previous, isLoaded = string(data), true
			}
			_, err = member.store.CompareAndSwap(ctx, version, []byte(value))
			return err == nil
		}
		return false
	}, testTimeout, 20*time.Millisecond)
	return previous
}

func waitForValue(t *testing.T, members []*testMember, expected string) {
	t.Helper()
	for _, member := range members {
		require.Eventually(t, func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			data, _, err := member.store.Load(ctx)
			return err == nil && string(data) == expected
		}, testTimeout, 20*time.Millisecond, member.store.self.ID)
	}
}

func TestSingleMemberComparesVersionsAndRestarts(t *testing.T) {
	members := startMembers(t, 1)
	for range 2 * compactionInterval {
		writeValue(t, members, "value")
	}
	_, err := members[0].store.CompareAndSwap(t.Context(), 0, []byte("stale"))
	require.ErrorContains(t, err, "no longer has version 0")
	members[0].stop()
	members[0].start()
	waitForValue(t, members, "value")
}

func TestWipedAndRolledBackMembersRejoin(t *testing.T) {
	members := startMembers(t, 3)
	writeValue(t, members, "first")
	waitForValue(t, members, "first")
	oldDisk := filepath.Join(t.TempDir(), "disk")
	members[0].stop()
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(members[0].config.DataDirectory)))
	require.Equal(t, "first", writeValue(t, members, "second"))

	members[0].wipeDisk()
	members[0].start()
	waitForValue(t, members, "second")

	members[0].stop()
	members[0].wipeDisk()
	require.NoError(t, os.CopyFS(members[0].config.DataDirectory, os.DirFS(oldDisk)))
	members[0].start()
	waitForValue(t, members, "second")

	members[1].stop()
	require.Equal(t, "second", writeValue(t, members, "third"))
}

func TestRestartOfAllMembersKeepsTheValue(t *testing.T) {
	members := startMembers(t, 3)
	writeValue(t, members, "value")
	waitForValue(t, members, "value")
	for _, member := range members {
		member.stop()
	}
	for _, member := range members {
		member.start()
	}
	waitForValue(t, members, "value")
}

func TestWipedMajorityStartsFromTheRemainingValue(t *testing.T) {
	members := startMembers(t, 3)
	writeValue(t, members, "kept")
	waitForValue(t, members, "kept")
	for _, member := range members[1:] {
		member.stop()
		member.wipeDisk()
	}
	for _, member := range members[1:] {
		member.start()
	}
	require.Equal(t, "kept", writeValue(t, members, "new"))
	waitForValue(t, members, "new")
}

// The remaining member still takes itself for the leader when the two others return.
func TestRestartBesideAWipedMemberKeepsTheValue(t *testing.T) {
	members := startMembers(t, 3)
	writeValue(t, members, "value")
	waitForValue(t, members, "value")
	followers := slices.DeleteFunc(slices.Clone(members), func(member *testMember) bool { return member.store.IsLeader() })[:2]
	for _, member := range followers {
		member.stop()
	}
	followers[0].wipeDisk()
	for _, member := range followers {
		member.start()
	}
	waitForValue(t, members, "value")
}

func TestMemberSurvivesAWipeWhileItRuns(t *testing.T) {
	members := startMembers(t, 1)
	writeValue(t, members, "lost")
	// The member serves before it has created its last files, which would make the removal fail.
	require.Eventually(t, func() bool { return members[0].store.readGeneration() != "" }, testTimeout, 20*time.Millisecond)
	members[0].wipeDisk()
	waitForValue(t, members, "")
	writeValue(t, members, "new")
}

func TestSurveyClosesItsConnectionToAPausedPeer(t *testing.T) {
	t.Parallel()
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	self, err := authority.Issue(identity.Peer{Role: identity.RoleController, ID: "c0"})
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	store, err := New(Config{Identity: self, DataDirectory: t.TempDir(), Members: []Member{{ID: "c0"}, {ID: "c1", APIAddress: listener.Addr().String()}}})
	require.NoError(t, err)
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { assert.Len(t, store.fetchMemberStatuses(t.Context()).statuses, 1) })
	connection, err := listener.Accept()
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(testTimeout)))
	_, err = io.Copy(io.Discard, connection)
	require.NoError(t, err)
}

func TestOnlyControllersReachTheSurveyAndEtcd(t *testing.T) {
	members := startMembers(t, 1)
	writeValue(t, members, "value")
	address := members[0].config.Members[0]
	for _, role := range []identity.Role{identity.RoleController, identity.RoleNode, identity.RoleGateway, identity.RoleAdmin} {
		caller, err := members[0].authority.Issue(identity.Peer{Role: role, ID: "c0"})
		require.NoError(t, err)
		client := &http.Client{Timeout: testTimeout, Transport: &http.Transport{
			TLSClientConfig: caller.GetClientTLSConfig(identity.Peer{Role: identity.RoleController}), DisableKeepAlives: true,
		}}
		for _, target := range []string{address.APIAddress + statusPath, address.PeerAddress + "/members"} {
			response, err := client.Get("https://" + target)
			if err == nil {
				require.NoError(t, response.Body.Close())
			}
			require.Equal(t, role == identity.RoleController, err == nil && response.StatusCode == http.StatusOK, "%s calls %s: %v", role, target, err)
		}
	}
}

func (m *testMember) restartWithMembers(addresses []Member) {
	m.stop()
	m.config.Members = addresses
	m.start()
}

func TestMemberWithAnotherRaftPortIsOutOfTheQuorumUntilAllAgree(t *testing.T) {
	members := startMembers(t, 3)
	writeValue(t, members, "first")
	addresses := slices.Clone(members[0].config.Members)
	addresses[0].PeerAddress = porttest.ReserveAddress(t, "127.0.0.10")
	members[0].restartWithMembers(addresses)
	writeValue(t, members, "second")
	require.False(t, members[0].store.IsInQuorum())

	for _, member := range members[1:] {
		member.restartWithMembers(addresses)
	}
	writeValue(t, members, "third")
	waitForValue(t, members, "third")
	require.True(t, members[0].store.IsInQuorum())
}
