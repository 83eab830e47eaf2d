package s3

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog"
)

func TestParseInvocation(t *testing.T) {
	for fields, expected := range map[string][2]uint16{
		"": {}, "attempt=1": {1, 0}, "attempt=2; max=3": {2, 3}, "ttl=20260101T000000Z;attempt=4;max=5": {4, 5}, "attempt=-1; max": {},
	} {
		require.Equal(t, catalog.Invocation{ID: "id", Attempt: expected[0], MaxAttempts: expected[1]}, parseInvocation("id", fields), fields)
	}
}

func FuzzParseInvocation(f *testing.F) {
	f.Add("attempt=2; max=3")
	f.Fuzz(func(t *testing.T, fields string) {
		parsed := parseInvocation("id", fields)
		require.Equal(t, parsed, parseInvocation("id", fmt.Sprintf("attempt=%d; max=%d", parsed.Attempt, parsed.MaxAttempts)))
	})
}
