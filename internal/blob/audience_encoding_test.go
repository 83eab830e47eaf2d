package blob

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzExcludesEncodedReference(f *testing.F) {
	for _, name := range []string{"", "plain", "s3", "s3/object", "s3-deleted-key/key", RetainedPrefix + "object", strings.Repeat("a", 40) + "/s3/"} {
		for _, owner := range []string{"a", "b"} {
			encoded := Record{Reference: Reference{Owner: owner, Name: name}, Generation: uint32(KindPrivate), ExpiresAt: NoExpiry}.Bytes()
			f.Add(encoded)
			f.Add(encoded[:commonFieldsSize+addedFieldsSize])
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, scope := range []Scope{ScopeAll, ScopeUnretained, ScopeOutsideS3} {
			audience, record := Audience{Owner: "a", Scope: scope}, Record{}
			if isExcluded := audience.ExcludesEncodedReference(encoded); record.UnmarshalBinary(encoded) == nil && record.IsPrivate() {
				require.Equal(t, !audience.CanRead(&record), isExcluded, "scope %d, reference %v", scope, record.Reference)
			}
		}
	})
}

// Bug 8263.
func TestSignedTokenReadsThroughNoPartReference(t *testing.T) {
	record := Record{Reference: Reference{Owner: "a", Name: "s3-part/upload"}, Generation: uint32(KindPrivate), ExpiresAt: NoExpiry}
	require.True(t, Audience{Owner: "a"}.CanRead(&record))
	require.False(t, Audience{Owner: "a", Scope: ScopeUnretained}.CanRead(&record))
}
