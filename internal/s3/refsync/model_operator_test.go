package refsync_test

import (
	"context"
	"io"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/restore"
)

func (*simulatedCluster) DescribeToken(context.Context) (*client.TokenInfo, error) {
	return &client.TokenInfo{IsS3Service: true}, nil
}

func (c *simulatedCluster) ListReferences(_ context.Context, visit func([]client.ListedReference) error) error {
	var page []client.ListedReference
	for reference, state := range c.records {
		listed := client.ListedReference{ID: reference.BlobID, Owner: owner, Reference: reference.Name, Visibility: client.Private, IsLive: true}
		if state.isPublic {
			listed.Visibility = client.Public
		}
		if state.isLive {
			page = append(page, listed)
		}
	}
	return visit(page)
}

func (m *model) getRestoreConfig() restore.Config {
	return restore.Config{Catalog: m.catalog, Cluster: m.cluster, Service: m.cluster, Directory: m.TempDir(), Report: io.Discard}
}

func (m *model) runOperatorCommand() {
	switch draw := m.random.IntN(6); {
	case draw == 0:
		m.runPrune()
	case draw == 1:
		_, err := m.catalog.PurgeGarbage(m.Context(), m.bucket.Name)
		require.NoError(m, err)
		m.backupTime = time.Time{}
	case draw < 4 || m.backupPath == "":
		m.backupPath, m.backupTime = filepath.Join(m.TempDir(), "backup.db"), time.Now()
		require.NoError(m, m.catalog.WriteBackup(m.Context(), m.backupPath))
	default:
		m.restoreBackup()
	}
}

// runPrune refuses every write in progress.
func (m *model) runPrune() {
	arrival, err := m.catalog.RecordArrival(m.Context())
	require.NoError(m, err)
	m.minSequence = arrival.Sequence
	wasImmediate := m.cluster.isImmediate
	m.cluster.isImmediate = true
	_, err = restore.Prune(m.Context(), m.getRestoreConfig(), 0)
	require.NoError(m, err)
	m.cluster.isImmediate = wasImmediate
	for key, state := range m.keys {
		if !m.isLive(state.reference, state.blobID) { // Only such a row may get another retention reference.
			row := m.findRow(key)
			if row.IsPublic && m.isErased[state.reference] && !m.isLive(row.Grant, row.BlobID) {
				m.isErased[row.Grant] = true // The takedown has prevented its add, and a repair publishes nothing.
			}
			state.reference = row.Reference
			m.keys[key] = state
		}
	}
}

// restoreBackup drops the requests in flight, since their service token is revoked.
func (m *model) restoreBackup() {
	m.counts["restore"]++
	m.crashAll()
	m.cluster.waiting, m.cluster.isImmediate = nil, true
	content, err := os.ReadFile(m.backupPath)
	require.NoError(m, err)
	m.location = filepath.Join(m.TempDir(), "catalog.db")
	require.NoError(m, os.WriteFile(m.location, content, 0o600))
	require.NoError(m, m.catalog.Close())
	m.openCatalog()
	m.loadKeys()
	backedUp := maps.Clone(m.keys)
	_, err = restore.FinishRestore(m.Context(), m.getRestoreConfig(), true)
	require.NoError(m, err)
	m.cluster.isImmediate = false
	m.loadKeys()
	currentGrants := map[string]bool{}
	for key, state := range backedUp {
		row := m.findRow(key)
		if currentGrants[row.Grant] = true; row.IsPublic {
			require.True(m, state.isPublic && m.isLive(row.Grant, row.BlobID), "the restore publishes %s", key)
		}
		// A legacy object that is deleted before its migration has no retention period.
		if name, _ := catalog.ParseName(state.reference); time.Since(m.backupTime) < modelRetention && !m.isErased[state.reference] && name.Sequence > 0 {
			require.Equal(m, state.blobID, row.BlobID, "the restore drops %s within the retention period", key)
		}
	}
	for grant := range m.grantKeys {
		m.isWithdrawn[grant] = m.isWithdrawn[grant] || !currentGrants[grant]
	}
}

// findKeeper returns the name of the reference that must keep the blob of row.
func (m *model) findKeeper(row catalog.Object) string {
	if row.IsLegacy {
		return row.Grant
	} else if m.isLive(row.Reference, row.BlobID) || m.isErased[row.Reference] {
		return row.Reference
	}
	entries, err := m.catalog.ListEntries(m.Context(), m.bucket, row.Key)
	require.NoError(m, err)
	for _, entry := range entries {
		if entry.IsLegacyWithdrawal() && m.catalog.GetLegacyRetention(entry).Name == row.Reference {
			return entry.GetWithdrawnGrant().Name
		}
	}
	return row.Reference
}
