package refsync_test

import (
	"context"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
)

var seedCount = flag.Uint64("model.seeds", 12, "number of seeds of TestCatalogFollowsTheModel")

const (
	modelStepCount = 1000
	modelRetention = 20 * time.Second
	maxActorCount  = 5
	owner          = "owner"
)

var (
	modelKeys  = []string{"a", "b"}
	modelBlobs = []blob.ID{{1}, {2}}
	errExists  = errors.New("the key exists")
)

// keyState is what the model expects of a key. reference is empty if it has no object.
type keyState struct {
	reference string
	blobID    blob.ID
	isPublic  bool
	// sequence and isOverwrite describe the last write.
	sequence    int64
	isOverwrite bool
}

// model runs requests and background work on a real catalog and a simulated cluster. Only one of them runs at a time.
type model struct {
	*testing.T
	random   *rand.Rand
	location string
	catalog  *catalog.Catalog
	bucket   *catalog.Bucket
	cluster  *simulatedCluster
	actors   []context.Context
	cancels  []context.CancelFunc
	keys     map[string]keyState
	// grantKeys has the key of each grant that a row has named.
	grantKeys map[string]string
	// isWithdrawn has the grants that had ended at the commit of an acknowledged write. isErased has the references that
	// "delete --all" has ended.
	isWithdrawn, isErased map[string]bool
	minSequence           int64
	// backupPath is empty before the first backup.
	backupPath string
	backupTime time.Time
	// counts has the number of each kind of event, in all seeds.
	counts map[string]int
}

// TestCatalogFollowsTheModel starts from a catalog of 81d8f49. Each request to the cluster may stall, time out and arrive
// late, each commit may be lost or unacknowledged, as in a failover, and each actor may crash between any two steps.
func TestCatalogFollowsTheModel(t *testing.T) {
	counts := map[string]int{}
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			if testing.Short() && seed > 0 {
				t.Skip("-short runs one seed")
			}
			cryptotest.SetGlobalRandom(t, seed)
			synctest.Test(t, func(t *testing.T) {
				m := newModel(t, seed, counts)
				defer func() { require.NoError(t, m.catalog.Close()) }()
				defer m.crashAll()
				for index := 0; index < modelStepCount && !t.Failed(); index++ {
					m.runRandomStep()
					synctest.Wait()
					m.checkInvariants()
				}
				m.checkConvergence()
			})
		})
	}
	t.Log(counts)
	if !testing.Short() && counts["seed"] == int(*seedCount) {
		for _, event := range []string{"acknowledged", "skipped", "refused", "stopped follow-up", "unacknowledged commit", "restore"} {
			assert.Positive(t, counts[event], event)
		}
	}
}

func newModel(t *testing.T, seed uint64, counts map[string]int) *model {
	m := &model{
		T: t, random: rand.New(rand.NewPCG(seed, 0)), location: filepath.Join(t.TempDir(), "catalog.db"), counts: counts,
		cluster: &simulatedCluster{scheduler: new(scheduler), records: map[catalog.Reference]*record{}, floors: map[blob.ID]int{}},
		keys:    map[string]keyState{}, grantKeys: map[string]string{}, isWithdrawn: map[string]bool{}, isErased: map[string]bool{},
	}
	counts["seed"]++
	legacy, err := catalog.OpenKeys(t.Context(), m.location)
	require.NoError(t, err)
	m.bucket, err = legacy.CreateBucket(t.Context(), "bucket", owner, true, catalog.Order{}, func() error { return nil })
	require.NoError(t, errors.Join(err, legacy.Close()))
	database, err := sql.Open("sqlite", m.location)
	require.NoError(t, err)
	for index, key := range modelKeys {
		reference := catalog.Reference{Name: "s3/" + strings.ToUpper(key), BlobID: modelBlobs[0], Owner: owner}
		isPublic := index == 0 || m.random.IntN(2) == 0
		m.cluster.records[reference] = &record{isLive: true, isPublic: isPublic}
		_, err := database.Exec("INSERT INTO objects VALUES (?, ?, 0, X'', 0, ?, ?, ?, ?)",
			m.bucket.ID, []byte(key), reference.BlobID[:], []byte(reference.Name), isPublic, []byte("{}"))
		require.NoError(t, err)
	}
	require.NoError(t, database.Close())
	m.openCatalog()
	m.loadKeys()
	return m
}

func (m *model) openCatalog() {
	var err error
	m.catalog, err = catalog.Open(m.Context(), m.location)
	require.NoError(m, err)
}

// findRow returns the zero object for an absent key. It records the row's grant.
func (m *model) findRow(key string) catalog.Object {
	object, err := m.catalog.FindObject(m.Context(), m.bucket, key)
	if assert.NoError(m, err); object == nil {
		return catalog.Object{}
	} else if object.IsPublic {
		m.grantKeys[object.Grant] = key
	}
	return *object
}

func (m *model) loadKeys() {
	for _, key := range modelKeys {
		row := m.findRow(key)
		m.keys[key] = keyState{reference: row.Reference, blobID: row.BlobID, isPublic: row.IsPublic}
	}
}

func (m *model) isLive(name string, id blob.ID) bool {
	return m.cluster.getRecord(catalog.Reference{Name: name, BlobID: id, Owner: owner}).isLive
}

func (m *model) startActor(run func(context.Context)) {
	ctx, cancel := context.WithCancel(m.Context())
	m.actors, m.cancels = append(m.actors, ctx), append(m.cancels, cancel)
	go func() {
		defer cancel()
		run(ctx)
	}()
}

func (m *model) crashAll() {
	for _, cancel := range m.cancels {
		cancel()
		synctest.Wait()
	}
}

func (m *model) runRandomStep() {
	for index := len(m.actors) - 1; index >= 0; index-- {
		if m.actors[index].Err() != nil {
			m.actors, m.cancels = slices.Delete(m.actors, index, index+1), slices.Delete(m.cancels, index, index+1)
		}
	}
	switch draw := m.random.IntN(1000); {
	case draw < 200 && len(m.actors) < maxActorCount:
		m.startRequest()
	case draw < 260 && len(m.actors) < maxActorCount:
		m.startBackgroundWork()
	case draw < 260:
	case draw < 290 && len(m.actors) > 0:
		m.cancels[m.random.IntN(len(m.actors))]()
	case draw < 320:
		time.Sleep(time.Duration(m.random.IntN(8)) * time.Second)
	case draw < 323:
		m.deleteAll(modelBlobs[m.random.IntN(len(modelBlobs))])
	case draw < 338:
		m.runOperatorCommand()
	case len(m.cluster.waiting) > 0:
		m.runWaitingStep()
	}
}

func (m *model) runWaitingStep() {
	slices.SortStableFunc(m.cluster.waiting, func(a, b *step) int { return strings.Compare(a.name, b.name) })
	index := m.random.IntN(len(m.cluster.waiting))
	next := m.cluster.waiting[index]
	if next.isStalled && m.random.IntN(20) > 0 {
		return
	}
	var outcome error
	switch draw := m.random.IntN(100); {
	case draw < 10:
		next.isStalled = true
		return
	case draw < 14: // The request arrives after its sender has timed out.
		m.cluster.waiting[index] = &step{next.name, next.apply, make(chan error, 1), true}
		next.outcome <- errTimeout
		return
	case draw < 18: // The response is lost.
		outcome = errTimeout
	}
	m.cluster.waiting = slices.Delete(m.cluster.waiting, index, index+1)
	next.apply()
	next.outcome <- outcome
}

func (m *model) deleteAll(id blob.ID) {
	for reference := range m.cluster.records {
		m.isErased[reference.Name] = m.isErased[reference.Name] || reference.BlobID == id
	}
	for _, key := range modelKeys {
		if row := m.findRow(key); row.BlobID == id {
			m.isErased[row.Reference], m.isErased[row.Grant] = true, true
		}
	}
	m.cluster.deleteAll(id)
}

func (m *model) startBackgroundWork() {
	kind := m.random.IntN(5)
	m.startActor(func(ctx context.Context) { _ = m.runBackgroundWork(ctx, kind) })
}

// runBackgroundWork runs one batch of the outbox, the collector or the migration.
func (m *model) runBackgroundWork(ctx context.Context, kind int) error {
	switch collector := refsync.NewCollector(m.catalog, m.cluster, modelRetention); kind {
	case 0, 1:
		entries, err := m.catalog.ClaimEntries(ctx, time.Now(), 100)
		for _, entry := range entries {
			err = errors.Join(err, refsync.NewOutbox(m.catalog, m.cluster).ExecuteEntries(ctx, []catalog.Entry{entry}))
		}
		return err
	case 2, 3:
		references, err := refsync.ClaimGarbage(collector, ctx, time.Now(), 4)
		for _, reference := range references {
			err = errors.Join(err, refsync.DeleteGarbage(collector, ctx, reference))
		}
		moves, claimErr := m.catalog.ClaimMoves(ctx, time.Now(), 4)
		for _, reference := range moves {
			err = errors.Join(err, refsync.MoveGarbage(collector, ctx, reference))
		}
		return errors.Join(err, claimErr)
	}
	_, err := refsync.MigrateBatch(refsync.NewMigrator(m.catalog, m.cluster), ctx)
	return err
}

// request is a write of key. next is nil for a deletion or a change of visibility.
type request struct {
	key                                   string
	order                                 catalog.Order
	next                                  *catalog.Object
	isCopy, isConditional                 bool
	isVisibilityChange, isPublic, isAcked bool
}

func (m *model) startRequest() {
	arrival, err := m.catalog.RecordArrival(m.Context())
	require.NoError(m, err)
	drawBool := func(inverseProbability int) bool { return m.random.IntN(inverseProbability) == 0 }
	r := request{key: modelKeys[m.random.IntN(len(modelKeys))], order: arrival.GetOrder("", time.Time{}), isPublic: drawBool(2), isAcked: !drawBool(10)}
	switch m.random.IntN(5) {
	case 0:
	case 1, 2:
		r.isVisibilityChange = true
	default:
		r.isCopy, r.isConditional = drawBool(3), drawBool(6)
		r.next = &catalog.Object{
			Summary: catalog.Summary{Key: r.key}, BlobID: modelBlobs[m.random.IntN(len(modelBlobs))], IsPublic: !drawBool(4),
			FollowsBucket: drawBool(3), Reference: m.catalog.NewRetentionName(r.order.Sequence),
		}
	}
	m.startActor(func(ctx context.Context) { m.runRequest(ctx, r) })
}

// runRequest follows the steps of package s3.
func (m *model) runRequest(ctx context.Context, r request) {
	var err error
	var reference catalog.Reference
	if r.next != nil {
		reference = catalog.Reference{Name: r.next.Reference, BlobID: r.next.BlobID, Owner: owner}
		assert.NoError(m, m.catalog.BeginWrite(ctx, reference))
		if r.isCopy {
			err = m.cluster.AddReference(ctx, reference, client.Private, nil)
		} else {
			err = m.cluster.writeReference(ctx, reference, record{isLive: true}, false, nil)
		}
	}
	if err != nil {
		return
	}
	var commit catalog.Commit
	if err = m.cluster.runStep(ctx, fmt.Sprintf("commit %020d", r.order.Sequence), func() {}); err == nil {
		commit, err = m.commitRequest(ctx, r)
	}
	if err == nil && !r.isAcked {
		m.counts["unacknowledged commit"]++
		err = errTimeout
	}
	if err != nil {
		if r.next != nil && m.cluster.runStep(ctx, "discard "+r.next.Reference, func() {}) == nil {
			assert.NoError(m, m.catalog.DiscardWrite(ctx, m.bucket, r.key, reference))
		}
		return
	}
	committed := m.findRow(r.key)
	var endedGrants []string
	for grant, key := range m.grantKeys {
		if key == r.key && grant != committed.Grant {
			endedGrants = append(endedGrants, grant)
		}
	}
	if refsync.NewOutbox(m.catalog, m.cluster).ExecuteEntries(ctx, commit.Entries) != nil {
		return
	}
	m.counts["acknowledged"]++
	for _, grant := range endedGrants {
		m.isWithdrawn[grant] = true
	}
	if committed.IsPublic && m.findRow(r.key).Grant == committed.Grant && !m.isErased[committed.Grant] && !m.isErased[committed.Reference] {
		assert.True(m, m.isLive(committed.Grant, committed.BlobID), "a write of a public key is acknowledged without the grant %s", committed.Grant)
	}
}

// commitRequest compares the outcome with the model's, and updates that.
func (m *model) commitRequest(ctx context.Context, r request) (commit catalog.Commit, err error) {
	before, previous := m.findRow(r.key), m.keys[r.key]
	write, next := catalog.Write{Order: r.order, IsPending: true}, keyState{sequence: r.order.Sequence, isOverwrite: !r.isVisibilityChange && !r.isConditional}
	if r.isConditional {
		write.Check = func(current *catalog.Object) error {
			if current != nil {
				return errExists
			}
			return nil
		}
	}
	switch {
	case r.next != nil:
		keepsPrivacy := r.next.FollowsBucket && previous.reference != "" && !previous.isPublic
		next.reference, next.blobID, next.isPublic = r.next.Reference, r.next.BlobID, r.next.IsPublic && !keepsPrivacy
		commit, err = m.catalog.PutObject(ctx, m.bucket, r.next, write)
	case r.isVisibilityChange:
		next.reference, next.blobID, next.isPublic = previous.reference, previous.blobID, r.isPublic
		_, commit, err = m.catalog.SetVisibility(ctx, m.bucket, r.key, r.isPublic, r.order)
	default:
		commit, err = m.catalog.DeleteObject(ctx, m.bucket, r.key, write)
	}
	switch isOvertaken := r.order.Sequence < previous.sequence; {
	case r.isConditional && previous.reference != "" || r.isVisibilityChange && previous.reference == "" || r.order.Sequence < m.minSequence:
		assert.Error(m, err)
	case isOvertaken && err == nil:
		m.counts["skipped"]++
		assert.True(m, commit.IsSkipped && next.isOverwrite && previous.isOverwrite, "an overtaken write succeeds")
	case isOvertaken:
		m.counts["refused"]++
	case assert.NoError(m, err):
		assert.False(m, commit.IsSkipped)
		if m.keys[r.key] = next; previous.isPublic && next.isPublic && previous.blobID == next.blobID {
			assert.Equal(m, before.Grant, m.findRow(r.key).Grant, "the same blob stays public, but its grant changes")
		}
	}
	return commit, err
}

func (m *model) checkInvariants() {
	for _, key := range modelKeys {
		row, expected := m.findRow(key), m.keys[key]
		if name, _ := catalog.ParseName(row.Reference); name.Sequence == 0 && m.isErased[row.Reference] && !row.IsPublic {
			expected.isPublic = false // The migration withdraws an object whose grant has ended.
			m.keys[key] = expected
		}
		require.Equal(m, []any{expected.reference, expected.blobID, expected.isPublic}, []any{row.Reference, row.BlobID, row.IsPublic}, key)
		keeper := m.findKeeper(row)
		require.True(m, keeper == "" || m.isLive(keeper, row.BlobID) || m.isErased[keeper], "the key %s has lost its reference %s", key, keeper)
		require.False(m, m.isWithdrawn[row.Grant], "the key %s names a withdrawn grant", key)
	}
	require.NoError(m, m.catalog.VisitGarbage(m.Context(), func(page []catalog.Reference) error {
		for _, garbage := range page {
			for key, state := range m.keys {
				require.NotEqual(m, state.reference, garbage.Name, "the reference of the key %s is garbage", key)
			}
		}
		return nil
	}))
	for _, grant := range m.cluster.listLiveNames(true) {
		require.Contains(m, m.grantKeys, grant, "the grant precedes its commit")
		require.False(m, m.isWithdrawn[grant], "the grant %s is live after an acknowledged write has ended it", grant)
	}
}

// checkConvergence stops the faults, and requires that the cluster then has exactly the references of the rows.
func (m *model) checkConvergence() {
	m.crashAll()
	m.cluster.isImmediate = true
	for _, late := range m.cluster.waiting {
		late.apply()
		m.checkInvariants()
	}
	m.counts["stopped follow-up"] += m.cluster.refusalCount
	m.runPrune()
	_, err := m.catalog.PurgeOrphans(m.Context())
	require.NoError(m, err)
	for isPending := true; isPending; {
		time.Sleep(modelRetention + catalog.ClaimDuration)
		for _, kind := range []int{4, 0, 2} {
			if err := m.runBackgroundWork(m.Context(), kind); !errors.Is(err, refsync.ErrBlobDeleted) {
				require.NoError(m, err)
			}
		}
		m.checkInvariants()
		garbageCount, err := m.catalog.CountGarbage(m.Context(), time.Now())
		require.NoError(m, err)
		entryCount, err := m.catalog.CountEntries(m.Context())
		require.NoError(m, err)
		isPending = garbageCount+entryCount > 0
	}
	var retentionNames, grants []string
	for _, key := range modelKeys {
		row := m.findRow(key)
		require.False(m, row.IsLegacy)
		if m.isLive(row.Reference, row.BlobID) {
			retentionNames = append(retentionNames, row.Reference)
		}
		if row.IsPublic && (m.isLive(row.Grant, row.BlobID) || !m.isErased[row.Grant] && !m.isErased[row.Reference]) {
			grants = append(grants, row.Grant)
		}
	}
	require.ElementsMatch(m, grants, m.cluster.listLiveNames(true))
	require.ElementsMatch(m, retentionNames, m.cluster.listLiveNames(false))
}
