package s3

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseACLDocument(f *testing.F) {
	f.Add([]byte(`<AccessControlPolicy><AccessControlList>
		<Grant><Grantee><ID>owner</ID></Grantee><Permission>FULL_CONTROL</Permission></Grant>
		<Grant><Grantee><URI>` + allUsersURI + `</URI></Grantee><Permission>READ</Permission></Grant>
		</AccessControlList></AccessControlPolicy>`))
	f.Fuzz(func(t *testing.T, content []byte) {
		if isPublic, err := parseACLDocument(content, "owner"); isPublic {
			require.NoError(t, err)
			require.Contains(t, string(content), "URI")
		}
	})
}
