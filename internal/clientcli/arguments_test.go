package clientcli

import (
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/blob"
)

type testArguments struct {
	Count    int
	Port     uint16
	Weight   *int
	Sizes    []int64
	Duration time.Duration
	IDs      []blob.ID `arg:"" optional:""`
}

func parseTestArguments(arguments ...string) (parsed testArguments, err error) {
	_, err = kong.Must(&parsed, KeepArgumentBytes()).Parse(arguments)
	return parsed, err
}

// Bug 8280.
func TestIntegerFlagsAreDecimal(t *testing.T) {
	parsed, err := parseTestArguments("--count=-0100", "--port", "08080", "--weight=010", "--sizes=1_000,017", "--duration=1s")
	require.NoError(t, err)
	require.Equal(t, testArguments{Count: -100, Port: 8080, Weight: new(10), Sizes: []int64{1000, 17}, Duration: time.Second}, parsed)
	for _, argument := range []string{"--port=65536", "--port=-1", "--count=0x10", "--count=1.5", "--count=", "--count=_"} {
		_, err := parseTestArguments(argument)
		require.ErrorContains(t, err, "expected a decimal", argument)
	}
}

// Bug 8281.
func TestIDsMayComeFromAWindowsTextFile(t *testing.T) {
	first, second := blob.ID{1}, blob.ID{2}
	parsed, err := parseTestArguments("\ufeff"+first.String()+"\r", second.String()+"\r")
	require.NoError(t, err)
	require.Equal(t, []blob.ID{first, second}, parsed.IDs)
	_, err = parseTestArguments(first.String() + "0")
	require.ErrorContains(t, err, "65 characters")
}
