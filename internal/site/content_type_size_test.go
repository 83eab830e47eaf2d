package site

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Bug 7262.
func TestLongContentTypeIsRefusedWithoutParsingIt(t *testing.T) {
	const parameterCount = 10_000
	var contentType strings.Builder
	for index := range parameterCount {
		fmt.Fprintf(&contentType, ";p%d*=b", index)
	}
	encoded := []byte(formatManifest(formatMember("a", `,"content_type":"text/plain`+contentType.String()+`"`)))
	allocationCount := testing.AllocsPerRun(1, func() {
		_, err := ParseManifest(encoded)
		require.ErrorContains(t, err, "content_type")
	})
	require.Less(t, allocationCount, float64(parameterCount/10))
}
