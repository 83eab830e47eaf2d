package etcdstore

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

func TestDamagedDatabaseGivesAnErrorWithTheRemedy(t *testing.T) {
	headerSize := 2 * os.Getpagesize()
	for name, damageContent := range map[string]func([]byte) []byte{
		"zeroed header": func(content []byte) []byte { clear(content[:headerSize]); return content },
		"zeroed pages":  func(content []byte) []byte { clear(content[headerSize:]); return content },
		"truncated":     func(content []byte) []byte { return content[:headerSize] },
	} {
		t.Run(name, func(t *testing.T) {
			member := startMembers(t, 1)[0]
			require.Eventually(t, member.store.IsLeader, testTimeout, checkInterval)
			_, err := member.store.CompareAndSwap(t.Context(), 0, make([]byte, 10_000))
			require.NoError(t, err)
			member.stop()
			path := datadir.ToBackendFileName(member.store.getLogDirectory())
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, damageContent(content), 0o600))

			store, err := New(member.config)
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			require.ErrorContains(t, store.Run(ctx), "empty "+member.config.DataDirectory)
		})
	}
}
