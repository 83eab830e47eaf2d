package restore

import (
	"database/sql"
	"fmt"
	"maps"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
	"github.com/vanterra/gimbal/internal/s3/refsync"
)

func TestRestoreCorrectsEachKindOfChange(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		ctx, id, live := f.Context(), f.catalog.GetID(), f.cluster.live
		f.putObject("unchanged", "unchanged", true)
		_, grant := f.putObject("withdrawn", "withdrawn", true)
		delete(live, grant)
		_, grant = f.putObject("disputed", "disputed", true)
		delete(live, grant)
		f.cluster.disputed[grant] = client.Public
		f.putObject("published", "published", false)
		f.cluster.addLive("s3/"+id+"/grant-LATER", "published", client.Public)
		retention, grant := f.putObject("erased", "erased", true)
		delete(live, retention)
		delete(live, grant)
		// The same bytes were uploaded again, which kept the grant, and the first retention reference was collected.
		retention, _ = f.putObject("repeated", "repeated", true)
		delete(live, retention)
		f.startWrite("repeated", "repeated", true)
		commitStalled := f.startWrite("new", "new", false)
		foreign := f.cluster.addLive("s3/OTHER/grant-A", "foreign", client.Public)

		expected := Summary{ObjectCount: 6, DroppedCount: 1, WithdrawnCount: 2, GarbageCount: 2, GrantCount: 1}
		before := maps.Clone(live)
		summary, err := FinishRestore(ctx, f.getConfig(true), false)
		require.NoError(f, err)
		require.Equal(f, expected, summary)
		require.Equal(f, before, live)
		require.NotNil(f, f.findObject("erased"))
		dryReport := f.report.String()
		require.Regexp(f, `drop +\w{64}  "bucket/erased"\n`, dryReport)

		summary, err = FinishRestore(ctx, f.getConfig(false), false)
		require.NoError(f, err)
		require.Equal(f, expected, summary)
		require.Equal(f, dryReport, f.report.String())
		require.False(f, f.isBackup())
		require.Empty(f, f.cluster.disputed)
		f.requireObject("published", "published", false)
		require.ErrorIs(f, commitStalled(), catalog.ErrWriteExpired)

		_, err = Prune(ctx, f.getConfig(false), 0)
		require.NoError(f, err)
		f.collectGarbage(time.Now().AddDate(100, 0, 0))
		require.NotEmpty(f, f.cluster.listVisibilities("new"), "only its purge deletes an orphan")
		f.purgeOrphans()
		for key, isPublic := range map[string]bool{"unchanged": true, "withdrawn": false, "disputed": false, "repeated": true} {
			f.requireObject(key, key, isPublic)
		}
		require.Nil(f, f.findObject("erased"))
		require.Empty(f, f.cluster.listVisibilities("new"))
		require.Contains(f, live, foreign)
		summary, err = FinishRestore(ctx, f.getConfig(false), false)
		require.NoError(f, err)
		require.Equal(f, Summary{ObjectCount: 5}, summary)
	})
}

func TestRestoreRestartsRetentionAndAbortsUploads(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		replaced, _ := f.putObject("key", "first", false)
		f.putObject("key", "second", false)
		_, err := f.catalog.PurgeGarbage(f.Context(), "bucket")
		require.NoError(f, err)
		upload := &catalog.Upload{ID: "upload", Key: "key", ExpiresAt: time.Now().Add(time.Hour)}
		require.NoError(f, f.catalog.CreateUpload(f.Context(), f.bucket, upload))
		_, err = FinishRestore(f.Context(), f.getConfig(false), false)
		require.NoError(f, err)
		f.collectGarbage(time.Now().Add(-time.Hour))
		require.Contains(f, f.cluster.live, replaced)
		_, err = f.catalog.GetUpload(f.Context(), f.bucket, "key", "upload")
		require.ErrorContains(f, err, "NoSuchUpload")
	})
}

func TestRestoreNeedsEveryEarlierTokenRevoked(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.putObject("key", "content", false)
		grant := f.cluster.addLive("s3/"+f.catalog.GetID()+"/grant-LATER", "content", client.Public)
		f.cluster.addRecord(catalog.Record{CatalogID: f.catalog.GetID(), Kind: catalog.TokenRecord, Value: "01"})
		f.cluster.addRecord(catalog.Record{CatalogID: "OTHER", Kind: catalog.TokenRecord, Value: "02"})
		f.cluster.tokenNames = map[string]string{"01": "serving", "02": "of-another-catalog", "03": "new"}
		// A revocation during the listing is too late.
		f.cluster.onListed = func() { delete(f.cluster.tokenNames, "01") }
		_, err := FinishRestore(f.Context(), f.getConfig(false), true)
		require.ErrorContains(f, err, `["serving"]`)
		require.Contains(f, f.cluster.live, grant)
		require.False(f, f.isBackup())
		_, err = FinishRestore(f.Context(), f.getConfig(false), false)
		require.NoError(f, err)
		require.NotContains(f, f.cluster.live, grant)
	})
}

func TestRestoreRefusesAClusterThatKnowsNothingOfTheCatalog(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.putObject("key", "content", false)
		clear(f.cluster.live)
		_, err := FinishRestore(f.Context(), f.getConfig(false), false)
		require.ErrorIs(f, err, errOtherCluster)
		require.NotNil(f, f.findObject("key"))
		_, err = FinishRestore(f.Context(), f.getConfig(false), true)
		require.NoError(f, err)
		require.Nil(f, f.findObject("key"))
	})
}

func TestInterruptedRestoreServesNothingAndCanBeRepeated(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.putObject("key", "content", false)
		f.cluster.addLive("s3/"+f.catalog.GetID()+"/grant-LATER", "content", client.Public)
		f.cluster.isReadOnly = true
		_, err := FinishRestore(f.Context(), f.getConfig(false), false)
		require.ErrorIs(f, err, errRefused)
		require.True(f, f.isBackup())
		_, err = Prune(f.Context(), f.getConfig(false), 0)
		require.ErrorContains(f, err, "finish-restore")
		f.cluster.isReadOnly = false
		_, err = FinishRestore(f.Context(), f.getConfig(false), false)
		require.NoError(f, err)
		f.requireObject("key", "content", false)
	})
}

func TestRestoreAppliesOnlyTheOwnersRecordOfADeletedKey(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for accessKey, recordOwner := range map[string]string{"DELETED": owner, "KEPT": "bob"} {
			require.NoError(f, f.catalog.CreateKey(f.Context(), catalog.Key{AccessKey: accessKey, Owner: owner}))
			f.cluster.live[catalog.Reference{Name: deletedKeyPrefix + accessKey, Owner: recordOwner}] = client.Private
		}
		_, err := FinishRestore(f.Context(), f.getConfig(false), false)
		require.NoError(f, err)
		keys, err := f.catalog.ListKeys(f.Context())
		require.NoError(f, err)
		require.Len(f, keys, 1)
		require.Equal(f, "KEPT", keys[0].AccessKey)
	})
}

// writeLegacyCatalog creates a catalog of 81d8f49 with the bucket 7. Each key is its object's content, and references has
// its reference, whose visibility isPublic has.
func writeLegacyCatalog(t *testing.T, references map[string]string, isPublic map[string]bool) string {
	path := filepath.Join(t.TempDir(), "catalog.db")
	legacy, err := catalog.OpenKeys(t.Context(), path)
	require.NoError(t, err)
	require.NoError(t, legacy.Close())
	database, err := sql.Open("sqlite", path+"?_pragma=synchronous(OFF)")
	require.NoError(t, err)
	defer database.Close()
	_, err = database.Exec("INSERT INTO buckets VALUES (?, 7, ?, FALSE, x'', 0)", []byte("bucket"), []byte(owner))
	require.NoError(t, err)
	for key, reference := range references {
		id := computeID(key)
		_, err = database.Exec("INSERT INTO objects VALUES (7, ?, 1, x'', 0, ?, ?, ?, ?)", []byte(key), id[:], []byte(reference), isPublic[key], []byte("{}"))
		require.NoError(t, err)
	}
	return path
}

func TestRestoreMigratesABackupOfTheEarlierRelease(t *testing.T) {
	f := openFixture(t, writeLegacyCatalog(t,
		map[string]string{"private": "s3/A", "public": "s3/B/1", "published": "s3/C", "withdrawn": "s3/D", "deleted": "s3/E", "migrated": "s3/F", "granted": "s3/G"},
		map[string]bool{"public": true, "withdrawn": true, "deleted": true, "migrated": true}))
	f.cluster.addLive("s3/A", "private", client.Private)
	f.cluster.addLive("s3/B/1", "public", client.Public)
	// The earlier release changed these ACLs after the backup.
	f.cluster.addLive("s3/C/200", "published", client.Public)
	f.cluster.addLive("s3/D/1", "withdrawn", client.Private)
	unknown := f.cluster.addLive("s3/AA", "private", client.Private)
	// This release then served the catalog with the ID SERVED. It withdrew one object, and published another.
	f.cluster.addRecord(catalog.Record{CatalogID: "SERVED", Kind: catalog.BucketRecord, Value: "7"})
	f.cluster.addRecord(catalog.Record{CatalogID: "SERVED", Kind: catalog.TokenRecord, Value: "01"})
	f.cluster.addLive("s3/SERVED/0-F", "migrated", client.Private)
	f.cluster.addLive("s3/G", "granted", client.Private)
	f.cluster.addLive("s3/SERVED/grant-H", "granted", client.Public)
	// It also migrated a public object that the earlier release wrote after the backup.
	f.cluster.addLive("s3/I/1", "later", client.Public)
	f.cluster.addLive("s3/SERVED/0-I", "later", client.Private)

	f.cluster.tokenNames = map[string]string{"01": "serving"}
	_, err := FinishRestore(t.Context(), f.getConfig(false), false)
	require.ErrorContains(t, err, "serving")
	f.cluster.tokenNames = nil
	summary, err := FinishRestore(t.Context(), f.getConfig(false), false)
	require.NoError(t, err)
	require.Equal(t, Summary{ObjectCount: 7, DroppedCount: 1, WithdrawnCount: 2, GarbageCount: 3, GrantCount: 3, UnknownCount: 1}, summary)
	require.Equal(t, []client.Visibility{client.Private}, f.cluster.listVisibilities("later"))
	require.NoError(t, refsync.NewMigrator(f.catalog, f.cluster).MigrateObject(t.Context(), f.bucket, f.findObject("public")))
	f.purgeOrphans()
	require.Contains(t, f.cluster.live, unknown)
	delete(f.cluster.live, unknown)
	for _, key := range []string{"private", "public", "published", "withdrawn", "migrated", "granted"} {
		f.requireObject(key, key, key == "public")
	}
	require.Nil(t, f.findObject("deleted"))
}

func TestRestoreKeepsAWithdrawalThatTheEarlierReleaseHadQueued(t *testing.T) {
	f := openFixture(t, writeLegacyCatalog(t, map[string]string{"withdrawn": "s3/A", "withdrawn again": "s3/B/9", "published": "s3/C/10"},
		map[string]bool{"withdrawn": true, "withdrawn again": true, "published": true}))
	// The replaced reference of each change was still live, as it is for --deletion-delay.
	for content, names := range map[string][2]string{
		"withdrawn": {"s3/A", "s3/A/1"}, "withdrawn again": {"s3/B/9", "s3/B/10"}, "published": {"s3/C/10", "s3/C/9"},
	} {
		f.cluster.addLive(names[0], content, client.Public)
		f.cluster.addLive(names[1], content, client.Private)
	}
	_, err := FinishRestore(t.Context(), f.getConfig(false), false)
	require.NoError(t, err)
	require.NoError(t, refsync.NewMigrator(f.catalog, f.cluster).MigrateObject(t.Context(), f.bucket, f.findObject("published")))
	f.purgeOrphans()
	for _, key := range []string{"withdrawn", "withdrawn again", "published"} {
		f.requireObject(key, key, key == "published")
	}
}

func TestRestoreKeepsWhatTheEarlierReleaseWasWritingDuringTheBackup(t *testing.T) {
	path := writeLegacyCatalog(t, map[string]string{"publishing": "s3/A"}, nil)
	database, err := sql.Open("sqlite", path)
	require.NoError(t, err)
	for key, name := range map[string]string{"publishing": "s3/A/1", "public": "s3/B", "private": "s3/C"} {
		id := computeID(key)
		_, err = database.Exec("INSERT INTO unused_references VALUES (?, ?, ?, 1, FALSE)", []byte(name), id[:], []byte(owner))
		require.NoError(t, err)
		_, err = database.Exec("INSERT INTO reservations VALUES (?, ?, 7, ?, ?, FALSE)", []byte(name), id[:], []byte(key), key != "private")
		require.NoError(t, err)
	}
	require.NoError(t, database.Close())
	opened, err := catalog.OpenBackup(t.Context(), path)
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	f := openFixture(t, path)
	f.cluster.addLive("s3/A", "publishing", client.Private)
	f.cluster.addLive("s3/A/1", "publishing", client.Public)
	public, private := f.cluster.addLive("s3/B", "public", client.Public), f.cluster.addLive("s3/C", "private", client.Private)
	summary, err := FinishRestore(t.Context(), f.getConfig(false), false)
	require.NoError(t, err)
	f.collectGarbage(time.Now())
	require.Contains(t, f.cluster.live, public)
	require.Contains(t, f.cluster.live, private)
	f.requireObject("publishing", "publishing", false)
	require.Equal(t, Summary{ObjectCount: 1, UnknownCount: 2, UnknownPublicCount: 1}, summary)
}

func TestRestoreCrossesPages(t *testing.T) {
	const objectCount = 2*unnamedPageSize + 1
	references := map[string]string{}
	for index := range objectCount {
		references[fmt.Sprint(index)] = "s3/A"
	}
	f := openFixture(t, writeLegacyCatalog(t, references, nil))
	for key := range references {
		f.cluster.addLive("s3/A", key, client.Private)
		f.cluster.addLive("s3/A/1", key, client.Public)
		f.cluster.addLive("s3/A/2", key, client.Private)
	}
	for _, expected := range []Summary{{ObjectCount: objectCount, GarbageCount: objectCount, GrantCount: objectCount}, {ObjectCount: objectCount}} {
		summary, err := FinishRestore(t.Context(), f.getConfig(false), false)
		require.NoError(t, err)
		require.Equal(t, expected, summary)
		require.Equal(t, 2*objectCount, len(f.cluster.live))
	}
}
