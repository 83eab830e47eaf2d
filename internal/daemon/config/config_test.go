package config_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/daemon/config"
)

type testFlags struct {
	config.File

	Dir        string
	Listen     string `default:"default"`
	Controller []string
	CacheBytes config.ByteCount
	Epoch      time.Duration
}

func parseFlags(t *testing.T, fileContent string, arguments ...string) (flags testFlags, err error) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, config.FileName), []byte(fileContent), 0o600))
	_, err = kong.Must(&flags, kong.DefaultEnvars("TEST")).Parse(append(arguments, "--dir", directory))
	return flags, err
}

func TestFlagOverridesEnvironmentOverridesFile(t *testing.T) {
	requireListen := func(expected, fileContent string, arguments ...string) {
		flags, err := parseFlags(t, fileContent, arguments...)
		require.NoError(t, err)
		require.Equal(t, expected, flags.Listen)
	}
	requireListen("default", "# empty\n")
	requireListen("file", "listen: file")
	t.Setenv("TEST_LISTEN", "environment")
	requireListen("environment", "listen: file")
	requireListen("flag", "listen: file", "--listen=flag")
}

func TestFileAcceptsTheSpellingsOfFlags(t *testing.T) {
	for _, content := range []string{
		"controller: [a:1, b:2]\ncache-bytes: 1KiB\nepoch: 1m",
		"\ufeff---\r\ncontroller:\r\n  - a:1\r\n  - 'b:2'\r\ncache-bytes: 1024 # bytes\r\nepoch: 60s\r\n",
		`{"controller": "a:1,b:2", "cache-bytes": "1 KiB", "epoch": "1m"}`,
	} {
		flags, err := parseFlags(t, content)
		require.NoError(t, err, content)
		require.Equal(t, []string{"a:1", "b:2"}, flags.Controller)
		require.EqualValues(t, 1024, flags.CacheBytes)
		require.Equal(t, time.Minute, flags.Epoch)
	}
}

func TestInvalidFilesAreRejected(t *testing.T) {
	for content, expectedCause := range map[string]string{
		"listen: a\ncache_bytes: 1":  `line 2: unknown key "cache_bytes"`,
		"dir: elsewhere":             `unknown key "dir"`,
		"listen: a\nlisten: b":       "already defined",
		"listen:":                    "no value",
		"listen: [a, b]":             "wrong type",
		"cache-bytes: 1,5GB":         "invalid byte count",
		"epoch: 60":                  "--epoch",
		"listen: a\n---\nepoch: 60s": "one YAML document",
	} {
		_, err := parseFlags(t, content)
		require.ErrorContains(t, err, expectedCause, content)
	}
	_, err := parseFlags(t, "", "--config=missing.yaml")
	require.ErrorIs(t, err, os.ErrNotExist)
}

func FuzzConfigurationFile(f *testing.F) {
	for _, content := range []string{"listen: a\ncontroller: [b, c]\ncache-bytes: 1GiB", "epoch: {}", "a: &a [*a]"} {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content string) {
		if flags, err := parseFlags(t, content, "--listen", "flag"); err == nil {
			require.Equal(t, "flag", flags.Listen)
			require.GreaterOrEqual(t, flags.CacheBytes, config.ByteCount(0))
		}
	})
}
