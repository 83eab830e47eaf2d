package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/identity"
)

// connectToStandardServer returns a crypto/tls server, and the connection and ciphers of its client.
func connectToStandardServer(t *testing.T) (server *tls.Conn, conn net.Conn, writeCipher, readCipher *Cipher) {
	authority, err := identity.NewAuthority()
	require.NoError(t, err)
	self, err := authority.Issue(identity.Peer{Role: identity.RoleNode, ID: "node-1"})
	require.NoError(t, err)
	secrets, clientConfig, serverConfig := new(Secrets), self.GetClientTLSConfig(self.Peer), self.GetServerTLSConfig()
	clientConfig.KeyLogWriter, serverConfig.SessionTicketsDisabled = secrets, true
	conn, serverConn := net.Pipe()
	t.Cleanup(func() { conn.Close() })
	client, server := tls.Client(conn, clientConfig), tls.Server(serverConn, serverConfig)
	var group errgroup.Group
	group.Go(client.Handshake)
	group.Go(server.Handshake)
	require.NoError(t, group.Wait())

	writeCipher, readCipher, err = secrets.TakeCiphers(client.ConnectionState().CipherSuite)
	require.NoError(t, err)
	_, _, err = secrets.TakeCiphers(client.ConnectionState().CipherSuite)
	require.Error(t, err)
	return server, conn, writeCipher, readCipher
}

func openRecords(readCipher *Cipher, records []byte) (data []byte, err error) {
	for len(records) > 0 {
		size := min(GetRecordSize(records), len(records))
		content, err := readCipher.Open(records[:size])
		if err != nil {
			return data, err
		}
		data, records = append(data, content...), records[size:]
	}
	return data, nil
}

func TestStandardLibraryReadsRecordsAndKeyUpdates(t *testing.T) {
	server, conn, writeCipher, _ := connectToStandardServer(t)
	var expected, records []byte
	random := rand.NewChaCha8([32]byte{})
	for _, size := range []int{0, 1, maxContentSize, maxContentSize + 1, 300 * maxContentSize} {
		data := generateBytes(random, size)
		var err error
		records, err = writeCipher.Seal(records, data)
		require.NoError(t, err)
		records = writeCipher.sealRecord(records, typeHandshake, keyUpdate)
		require.NoError(t, writeCipher.updateKey())
		expected = append(expected, data...)
	}
	go func() {
		_, _ = conn.Write(records)
		conn.Close()
	}()
	actual, err := io.ReadAll(server)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestOpensRecordsAndAlertsOfStandardLibrary(t *testing.T) {
	server, conn, _, readCipher := connectToStandardServer(t)
	expected := generateBytes(rand.NewChaCha8([32]byte{}), 300*maxContentSize)
	go func() {
		_, _ = server.Write(expected)
		server.Close()
	}()
	records, err := io.ReadAll(conn)
	require.NoError(t, err)
	actual, err := openRecords(readCipher, records)
	require.ErrorContains(t, err, "close notify")
	require.True(t, bytes.Equal(expected, actual))
}

func newCipherPair(t testing.TB, suiteID uint16) (writeCipher, readCipher *Cipher) {
	secret := make([]byte, suites[suiteID].newHash().Size())
	writeCipher, readCipher, err := (&Secrets{secret, secret}).TakeCiphers(suiteID)
	require.NoError(t, err)
	return writeCipher, readCipher
}

func TestKeyChangesAtItsLimit(t *testing.T) {
	for suiteID := range suites {
		writeCipher, readCipher := newCipherPair(t, suiteID)
		writeCipher.sequenceNumber, readCipher.sequenceNumber = maxRecordsPerKey, maxRecordsPerKey
		firstSecret, expected := writeCipher.secret, make([]byte, maxContentSize+1)
		records, err := writeCipher.Seal(nil, expected)
		require.NoError(t, err)
		require.LessOrEqual(t, len(records), GetMaxSealedSize(len(expected)))
		require.NotEqual(t, firstSecret, writeCipher.secret)
		actual, err := openRecords(readCipher, records)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestRejectsReplayedReorderedAndUnexpectedRecords(t *testing.T) {
	for name, edit := range map[string]func(c *Cipher, first, second []byte) []byte{
		"replayed":  func(_ *Cipher, first, _ []byte) []byte { return slices.Concat(first, first) },
		"reordered": func(_ *Cipher, first, second []byte) []byte { return slices.Concat(second, first) },
		"handshake": func(c *Cipher, first, second []byte) []byte {
			return c.sealRecord(slices.Concat(first, second), typeHandshake, []byte{24, 0, 0, 1, 1})
		},
	} {
		writeCipher, readCipher := newCipherPair(t, tls.TLS_AES_128_GCM_SHA256)
		first := writeCipher.sealRecord(nil, typeApplicationData, []byte("first"))
		second := writeCipher.sealRecord(nil, typeApplicationData, []byte("second"))
		_, err := openRecords(readCipher, edit(writeCipher, first, second))
		require.Error(t, err, name)
	}
}

// FuzzOpen checks that no record but the sealed one is accepted.
func FuzzOpen(f *testing.F) {
	writeCipher, _ := newCipherPair(f, tls.TLS_AES_128_GCM_SHA256)
	sealed := writeCipher.sealRecord(nil, typeApplicationData, []byte("content"))
	f.Add(sealed)
	f.Add(sealed[:HeaderSize+tagSize])
	f.Add(slices.Concat([]byte{typeApplicationData, 3, 1}, sealed[3:]))
	f.Fuzz(func(t *testing.T, record []byte) {
		_, readCipher := newCipherPair(t, tls.TLS_AES_128_GCM_SHA256)
		_, err := readCipher.Open(slices.Clone(record))
		require.Equal(t, bytes.Equal(record, sealed), err == nil)
	})
}
