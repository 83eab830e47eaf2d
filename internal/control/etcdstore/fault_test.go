package etcdstore

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
)

// appendTornRecord writes the first 600 bytes of a record of 4,096 bytes to the log of a stopped member.
func (m *testMember) appendTornRecord() {
	paths, err := filepath.Glob(filepath.Join(datadir.ToWALDir(m.store.getLogDirectory()), "*.wal"))
	require.NoError(m.t, err)
	require.Len(m.t, paths, 1)
	file, err := os.OpenFile(paths[0], os.O_RDWR, 0)
	require.NoError(m.t, err)
	defer file.Close()
	decoder := wal.NewDecoder(fileutil.NewFileReader(file))
	for err == nil {
		err = decoder.Decode(&walpb.Record{})
	}
	require.ErrorIs(m.t, err, io.EOF)
	_, err = file.WriteAt(append(binary.LittleEndian.AppendUint64(nil, 4096), bytes.Repeat([]byte{0xff}, 600)...), decoder.LastOffset())
	require.NoError(m.t, err)
}

func TestMembersStartWithATornLastRecord(t *testing.T) {
	members := startMembers(t, 3)
	writeValue(t, members, "value")
	waitForValue(t, members, "value")
	for _, member := range members {
		member.stop()
		member.appendTornRecord()
	}
	for _, member := range members {
		member.start()
	}
	waitForValue(t, members, "value")
}

// serveConstantStatus replaces a stopped member by one that answers status requests with status and makes no progress,
// as with a hung disk or without outgoing connections.
func (m *testMember) serveConstantStatus(status memberStatus) {
	status.Membership = m.getMembership()
	listener, err := net.Listen("tcp", m.getAPIAddress())
	require.NoError(m.t, err)
	server := &http.Server{
		TLSConfig: m.config.Identity.GetServerTLSConfig(),
		Handler:   http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(status) }),
	}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	m.stop = func() { server.Close() }
}

func (m *testMember) getMembership() string { return (&Store{config: m.config}).getInitialCluster() }

func TestMajorityElectsALeaderBesideAStalledMember(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ isRunning, isEmpty bool }{
		"running with a log":      {isRunning: true},
		"stopped with a log":      {},
		"stopped without a log":   {isEmpty: true},
		"unaware of any election": {isRunning: true, isEmpty: true},
	} {
		t.Run(name, func(t *testing.T) {
			members := startMembers(t, 3)
			writeValue(t, members, "value")
			waitForValue(t, members, "value")
			generation := members[0].store.readGeneration()
			for _, member := range members {
				member.stop()
			}
			status := memberStatus{IsEmpty: testCase.isEmpty, UsesSnapshots: true}
			if testCase.isRunning {
				status.Generation, status.HasLeader = generation, !testCase.isEmpty
			}
			// The first member has precedence as the bootstrap member.
			members[0].serveConstantStatus(status)
			for _, member := range members[1:] {
				member.start()
			}
			require.Equal(t, "value", writeValue(t, members[1:], "new"))
			require.Greater(t, parseGenerationNumber(members[1].store.readGeneration()), parseGenerationNumber(generation))

			members[0].stop()
			members[0].start()
			waitForValue(t, members, "new")
		})
	}
}

// Two paused members delay each status request, so that the bootstrap member acts on answers from before the election.
func TestFounderStaysInAGenerationThatElectsDuringItsSurvey(t *testing.T) {
	members := createMembers(t, 5)
	bootstrapMember := members[0]
	for _, paused := range bootstrapMember.config.Members[3:] {
		listener, err := net.Listen("tcp", paused.APIAddress)
		require.NoError(t, err)
		defer listener.Close()
	}
	for _, member := range members[1:3] {
		member.serveConstantStatus(memberStatus{IsEmpty: true, UsesSnapshots: true})
	}
	bootstrapMember.start()
	require.Eventually(t, func() bool { return bootstrapMember.store.running.Load() != nil }, testTimeout, 20*time.Millisecond)
	time.Sleep(rejoinDelay)
	for _, member := range members[1:3] {
		member.stop()
		member.wrapHandler = func(store http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if !bootstrapMember.store.getStatus().IsEmpty {
					store.ServeHTTP(w, r)
				} else {
					_ = json.NewEncoder(w).Encode(memberStatus{IsEmpty: true, UsesSnapshots: true, Membership: member.getMembership()})
				}
			})
		}
		member.start()
	}
	var founded *runningMember
	require.Eventually(t, func() bool {
		founded = bootstrapMember.store.running.Load()
		return founded != nil && founded.Leader() != 0
	}, testTimeout, 20*time.Millisecond)
	require.Never(t, func() bool { return bootstrapMember.store.running.Load() != founded }, 2*statusTimeout, 20*time.Millisecond)
}

func TestSurveyReachesAPeerWhoseHandshakeExceedsItsTimeout(t *testing.T) {
	members := createMembers(t, 2)
	tlsConfig := members[1].config.Identity.GetServerTLSConfig()
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(memberStatus{UsesSnapshots: true, Membership: members[1].getMembership()})
		}),
		TLSConfig: &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			time.Sleep(statusTimeout * 3 / 2)
			return tlsConfig, nil
		}},
	}
	listener, err := net.Listen("tcp", members[1].getAPIAddress())
	require.NoError(t, err)
	defer server.Close()
	go func() { _ = server.ServeTLS(listener, "", "") }()
	store, err := New(members[0].config)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return store.fetchMemberStatuses(t.Context()).hasReachableMajority() }, testTimeout, checkInterval)
}

func TestWipedMajorityAwaitsAMemberWhoseSurveyTimesOut(t *testing.T) {
	members := createMembers(t, 3)
	var stall sync.RWMutex
	members[0].wrapHandler = func(store http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			stall.RLock()
			defer stall.RUnlock()
			store.ServeHTTP(w, r)
		})
	}
	for _, member := range members {
		member.start()
	}
	writeValue(t, members, "kept")
	waitForValue(t, members, "kept")
	for _, member := range members[1:] {
		member.stop()
		member.wipeDisk()
	}
	stall.Lock()
	time.AfterFunc(2*statusTimeout, stall.Unlock)
	for _, member := range members[1:] {
		member.start()
	}
	require.Eventually(t, func() bool { return members[1].store.running.Load() != nil }, testTimeout, 20*time.Millisecond)
	require.Equal(t, "kept", string(members[0].store.stateSnapshot.Load().Value), "the new generation precedes the seed")
	require.Equal(t, "kept", writeValue(t, members, "new"))
}

func TestMajorityElectsALeaderBesideAStoppedMemberAndOneWithoutRaftTraffic(t *testing.T) {
	members := startMembers(t, 5)
	writeValue(t, members, "value")
	waitForValue(t, members, "value")
	for _, member := range members[:3] {
		member.stop()
	}
	members[1].serveConstantStatus(memberStatus{Generation: members[1].store.readGeneration(), UsesSnapshots: true})
	members[2].start()
	waitForValue(t, members[2:], "value")
}
