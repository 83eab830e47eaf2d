package etcdstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"github.com/vanterra/gimbal/internal/base/durable"
)

// extractionTimeout bounds the start of the private etcd server that reads a stored log.
const extractionTimeout = time.Minute

// stateSnapshot is the state at the end of a log that its member has given up. A new generation starts from the state snapshot with the
// highest position among a majority, which is the log that Raft would elect.
type stateSnapshot struct {
	Position logPosition `json:"position"`
	Value    []byte      `json:"value"`
}

// logPosition is the last entry of a log. The zero value stands for no state snapshot.
type logPosition struct {
	GenerationNumber uint64 `json:"generation_number"`
	Term             uint64 `json:"term"`
	Index            uint64 `json:"index"`
}

func comparePositions(a, b logPosition) int {
	return cmp.Or(cmp.Compare(a.GenerationNumber, b.GenerationNumber), cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// newGeneration returns a name whose number exceeds that of latest. The clock orders it after generations that no
// reachable disk remembers.
func newGeneration(latest logPosition) string {
	return fmt.Sprintf("%d-%s", max(latest.GenerationNumber+1, uint64(max(0, time.Now().Unix()))), rand.Text())
}

// parseGenerationNumber returns 0 for a generation without a number, which a stored log of 6a2f228 or 40aec3d has.
func parseGenerationNumber(generation string) uint64 {
	prefix, _, _ := strings.Cut(generation, "-")
	number, _ := strconv.ParseUint(prefix, 10, 64)
	return number
}

func (s *Store) getSnapshotPath() string { return filepath.Join(s.config.DataDirectory, "etcd.seed") }

// readSnapshot treats a missing or damaged file as no state snapshot, like a lost disk.
func (s *Store) readSnapshot() (stored stateSnapshot) {
	if content, err := os.ReadFile(s.getSnapshotPath()); err != nil || json.Unmarshal(content, &stored) != nil {
		return stateSnapshot{}
	}
	return stored
}

// convertLogToSnapshot stores the state at the end of the log as the state snapshot, and discards the log.
func (s *Store) convertLogToSnapshot(ctx context.Context, generation string) error {
	// Reading modifies the log, and must be repeatable after a crash.
	directory := s.getLogDirectory() + ".copy"
	defer os.RemoveAll(directory)
	if err := errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(s.getLogDirectory()))); err != nil {
		return err
	}
	position, err := commitAllEntries(directory)
	// A crash can tear the last record, which the member has then not acknowledged.
	if errors.Is(err, io.ErrUnexpectedEOF) && wal.Repair(zap.NewNop(), datadir.ToWALDir(directory)) {
		position, err = commitAllEntries(directory)
	}
	extracted := stateSnapshot{Position: position}
	// A log in term 1 has seen no election, and so no write.
	if err == nil && position.Term > 1 {
		extracted.Value, err = s.extractValue(ctx, directory, generation)
	}
	if err != nil {
		return fmt.Errorf("read the etcd log in %s: %w", s.getLogDirectory(), err)
	}
	if extracted.Value != nil {
		extracted.Position.GenerationNumber = parseGenerationNumber(generation)
		content, err := json.Marshal(extracted)
		if err := cmp.Or(err, durable.WriteFile(vfs.Default, s.getSnapshotPath(), content)); err != nil {
			return err
		}
		s.stateSnapshot.Store(&extracted)
	}
	return s.discardLog()
}

// commitAllEntries marks the whole log in directory as committed, as a leader elected with it would. A follower learns
// of a commit only after the write has been acknowledged.
func commitAllEntries(directory string) (position logPosition, _ error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(directory))
	if err != nil || len(snapshots) == 0 {
		return position, err
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.Open(zap.NewNop(), datadir.ToWALDir(directory), snapshot)
	if err != nil {
		return position, err
	}
	_, state, entries, err := log.ReadAll()
	if err != nil {
		return position, errors.Join(err, log.Close())
	}
	position = logPosition{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}
	if len(entries) > 0 {
		last := entries[len(entries)-1]
		position = logPosition{Term: last.GetTerm(), Index: last.GetIndex()}
	}
	// The record of the state follows those of the entries, so a crash can leave it in an earlier term.
	state.Commit, state.Term = new(position.Index), new(max(state.GetTerm(), position.Term))
	return position, errors.Join(log.Save(state, nil), log.Close())
}

// extractValue applies the log in directory in a server of one member. Without a listener and a certificate, that
// exchanges no message with the other members.
func (s *Store) extractValue(ctx context.Context, directory, generation string) ([]byte, error) {
	config := s.newEtcdConfig(generation)
	config.Dir, config.ForceNewCluster, config.ListenPeerUrls, config.PeerTLSInfo = directory, true, nil, transport.TLSInfo{}
	config.TickMs, config.ElectionMs = 10, 100
	member, err := s.startEtcd(config)
	if err != nil {
		return nil, err
	}
	defer member.Close()
	defer member.Server.HardStop()
	ctx, cancel := context.WithTimeout(ctx, extractionTimeout)
	defer cancel()
	select {
	case <-member.Server.ReadyNotify():
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	// The server is ready once it has applied an entry of its own, which follows all others.
	response, err := member.Server.Range(ctx, &etcdserverpb.RangeRequest{Key: stateKey, Serializable: true})
	if err != nil || len(response.Kvs) == 0 {
		return nil, err
	}
	return response.Kvs[0].Value, nil
}

// fetchLatestSnapshot returns the value with which generation starts, or nil if there is none.
func (s *Store) fetchLatestSnapshot(ctx context.Context, generation string) ([]byte, error) {
	members := s.fetchMemberStatuses(ctx)
	if !members.hasRunningMajority(generation) || members.mayMissOnlyState() {
		return nil, errors.New("too few controllers answer to find the latest state")
	}
	holder := members.findLatestSnapshot()
	if holder.SnapshotPosition == (logPosition{}) {
		return nil, nil
	}
	var latest stateSnapshot
	err := s.callPeer(ctx, holder.member, snapshotPath, transferTimeout, &latest)
	return latest.Value, err
}
