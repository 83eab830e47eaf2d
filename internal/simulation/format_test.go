package simulation

import (
	"archive/zip"
	"bytes"
	"embed"
	"encoding/json"
	"flag"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/durable"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/wire"
)

// A fixture is an archive with a directory for the disk of each node, and these two files.
const (
	fixtureManifestPath  = "manifest.json"
	fixtureStateFilePath = "controller-state"
	// From format 2 on, the files of a node's identity directory are in a directory with this suffix.
	fixtureIdentitySuffix = "-identity"
)

// The fixtures are embedded, because the simulate command runs this binary in another directory.
//
//go:embed testdata/format-*.zip
var fixtures embed.FS

var fixtureOutputPath = flag.String("write-fixture", "", "write a fixture of the current disk formats to this new file")

// fixtureBlob describes one blob of a fixture.
type fixtureBlob struct {
	// The content is Size bytes of a repeated Text, so that the archive compresses it.
	Text string
	Size int
	// Certificate is the last one. It is empty unless IsReadable.
	Certificate []byte
	IsReadable  bool
	// Owner is set if only that owner can read the blob.
	Owner string `json:",omitempty"`
}

func (f fixtureBlob) getContent() []byte {
	return bytes.Repeat([]byte(f.Text), f.Size/len(f.Text)+1)[:f.Size]
}

func newFixtureConfig() worldConfig {
	config := newScriptConfig(blob.DefaultStripeSize)
	config.params.PartitionCount, config.usesCopies = 2, true
	return config
}

// TestWriteFixture is the generator; see docs/internals/disk-format.md.
func TestWriteFixture(t *testing.T) {
	if *fixtureOutputPath == "" {
		t.Skip("-write-fixture is not set")
	}
	config := newFixtureConfig()
	config.layout = membership.LayoutLean // The earlier fixtures have the full pairs of a large blob.
	runWorld(t, config, func(w *world) {
		manifest, err := json.MarshalIndent(newScript(w).storeFixtureBlobs(), "", "  ")
		require.NoError(w.t, err)
		state, _, err := w.stateStore.Load(w.t.Context())
		require.NoError(w.t, err)
		files := map[string][]byte{fixtureManifestPath: manifest, fixtureStateFilePath: state}
		for _, n := range w.nodes {
			images := map[string]*vfs.MemFS{
				// Whole copies are never synced.
				n.peer.ID:                         n.disk.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: w.random}),
				n.peer.ID + fixtureIdentitySuffix: n.identityDisk,
			}
			for directory, image := range images {
				for _, filePath := range listAllFiles(image, "/") {
					if strings.HasPrefix(filePath, "/store/reserve/") {
						continue // 1 MiB of random bytes, which the store recreates.
					}
					files[directory+filePath], err = durable.ReadFile(image, filePath)
					require.NoError(w.t, err)
				}
			}
		}
		writeArchive(w.t, *fixtureOutputPath, files)
	})
}

// storeFixtureBlobs leaves the cluster in an unfinished handover, with entries in both Pebble's tables
// and its log.
func (s script) storeFixtureBlobs() (blobs []fixtureBlob) {
	addBlob := func(text string, size int, isReadable bool, write func(*blobHistory)) {
		entry := fixtureBlob{Text: text, Size: size, IsReadable: isReadable}
		b := s.addBlob(entry.getContent())
		if write(b); isReadable {
			last := b.certificates[len(b.certificates)-1]
			if entry.Certificate = last.Bytes(); last.Record.IsPrivate() {
				entry.Owner = last.Record.Reference.Owner
			}
		}
		blobs = append(blobs, entry)
	}
	put := func(b *blobHistory) { require.Equal(s.t, http.StatusCreated, s.writer.putBlob(b, 0)) }
	putAndDelete := func(b *blobHistory) { put(b); require.Equal(s.t, http.StatusNoContent, s.writer.deleteBlob(b)) }
	addBlob("empty", 0, true, put)
	addBlob("one byte", 1, true, put)
	addBlob("two groups ", s.params.GetGroupSize()+100_000, true, put)
	addBlob("deleted ", 1000, false, putAndDelete)
	addBlob("stored again ", 1000, true, func(b *blobHistory) { putAndDelete(b); put(b) })
	addSequence := func(text string, isReadable bool, operations ...history.Operation) {
		addBlob(text, 1000, isReadable, func(b *blobHistory) { s.requireSuccess(b, operations...) })
	}
	putOfAlice, privatePut := newOperation(history.Put, alice+"/a/b"), newPrivateOperation(history.Put, bob)
	addSequence("private ", true, privatePut)
	addSequence("published ", true, privatePut, newOperation(history.Publish, bob))
	addSequence("two references ", true, privatePut, putOfAlice)
	addSequence("no longer public ", true, putOfAlice, newOperation(history.Delete, alice+"/a/b"), privatePut)
	addSequence("all deleted ", false, putOfAlice, privatePut, newOperation(history.DeleteAll, admin))
	s.requireConverged(time.Minute)
	for _, n := range s.nodes {
		n.stop()
		n.start()
	}
	s.requireConverged(time.Minute)
	addBlob("with expiry ", 3000, true, func(b *blobHistory) {
		require.Equal(s.t, http.StatusCreated, s.writer.putBlob(b, 24*time.Hour))
	})
	s.refuseMessages(message.isTransfer)
	s.applyChange(control.Change{Drain: getNodeIDs("A"), Activate: getNodeIDs("E")})
	addBlob("two stripes ", s.params.StripeSize+1, true, put)
	s.refuseMessages(func(m message) bool { return m.isTransfer() || m.method == wire.MethodCommit })
	addBlob("pending ", 1000, false, func(b *blobHistory) {
		require.Equal(s.t, http.StatusServiceUnavailable, s.writer.putBlob(b, 0))
	})
	return blobs
}

func writeArchive(t *testing.T, outputPath string, files map[string][]byte) {
	output, err := os.OpenFile(outputPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(output)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		file, err := archive.Create(name)
		require.NoError(t, err)
		_, err = file.Write(files[name])
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	require.NoError(t, output.Close())
}

// A change of format must keep this passing for every fixture, by migrating the old data.
func TestClusterStartsFromEveryFixture(t *testing.T) {
	t.Parallel()
	paths, err := fs.Glob(fixtures, "testdata/*")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, fixturePath := range paths {
		content, err := fixtures.ReadFile(fixturePath)
		require.NoError(t, err)
		archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
		require.NoError(t, err)
		var manifest []fixtureBlob
		config := newFixtureConfig()
		config.isShort = true
		config.usesCopies = false // Every read must decode slivers.
		config.prepare = func(w *world) { manifest = w.loadFixture(archive) }
		runWorld(t, config, func(w *world) {
			require.EqualValues(w.t, 2, w.getLatestCommittee().Epoch)
			w.requireConverged(time.Minute)
			time.Sleep(time.Minute)
			require.Equal(w.t, committee.LatestFormat, w.getLatestCommittee().GetConfirmedFormat(), fixturePath)
			for _, entry := range manifest {
				expected := map[bool]int{true: http.StatusOK, false: http.StatusNotFound}[entry.IsReadable]
				b := w.addBlob(entry.getContent())
				require.Equal(w.t, expected, w.gateways[0].readBlobAs(entry.Owner, b), "%s: %s", fixturePath, entry.Text)
				if entry.Owner != "" {
					require.Equal(w.t, http.StatusNotFound, w.gateways[0].readBlob(b), "%s: %s", fixturePath, entry.Text)
				}
			}
			// Each half of the shards must decode alone, so that the parity slivers are read too.
			for _, half := range []string{"BC", "DE"} {
				for _, name := range half {
					w.getNode(name).stop()
				}
				w.requireReadable(slices.Collect(maps.Values(w.blobs))...)
				for _, name := range half {
					w.getNode(name).start()
				}
			}
			w.usesLayouts = true
			for _, layout := range []membership.StorageLayout{membership.LayoutLean, membership.LayoutFull} {
				w.setLayout(layout)
				w.requireConverged(time.Minute)
				w.requireReadable(slices.Collect(maps.Values(w.blobs))...)
			}
			// The product hides an unreadable file by recovering without it.
			require.NotRegexp(w.t, "corrupt|damaged|rebuilding|empty or older", w.getTrace())
		})
	}
}

// loadFixture fills the disks and the controller's store, and tells the checkers of the certificates.
func (w *world) loadFixture(archive *zip.Reader) (manifest []fixtureBlob) {
	for _, file := range archive.File {
		content, err := fs.ReadFile(archive, file.Name)
		require.NoError(w.t, err)
		switch id, filePath, _ := strings.Cut(file.Name, "/"); file.Name {
		case fixtureManifestPath:
			require.NoError(w.t, json.Unmarshal(content, &manifest))
		case fixtureStateFilePath:
			_, err = w.stateStore.CompareAndSwap(w.t.Context(), 0, content)
			require.NoError(w.t, err)
		default:
			memory := w.getNode(rune(id[0])).disk.memory
			if strings.HasSuffix(id, fixtureIdentitySuffix) {
				memory = w.getNode(rune(id[0])).identityDisk
			}
			require.NoError(w.t, durable.CreateDirectory(memory, path.Dir("/"+filePath)))
			require.NoError(w.t, durable.WriteFile(memory, "/"+filePath, content))
		}
	}
	for _, entry := range manifest {
		if b := w.addBlob(entry.getContent()); entry.IsReadable {
			certificate, err := committee.ParseCertificate(entry.Certificate, getPublicKey(clusterKey))
			require.NoError(w.t, err)
			require.Equal(w.t, b.id, certificate.Record.ID)
			b.certificates = []timedCertificate{{certificate, time.Now(), time.Now()}}
			b.addSentRecord(certificate.Record)
			b.writes = []*history.Operation{{
				Kind: history.Put, Format: 2, Status: http.StatusCreated, IsPrivate: entry.Owner != "",
				Owner: certificate.Record.Reference.Owner, Reference: certificate.Record.Reference.Name,
				Certificate: &history.Certificate{ExpiresAt: certificate.Record.GetExpiryTime()},
			}}
		}
	}
	return manifest
}
