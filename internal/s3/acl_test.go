package s3

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzCheckPrivateACLDocument(f *testing.F) {
	f.Add([]byte(`<AccessControlPolicy><AccessControlList>
		<Grant><Grantee><ID>owner</ID></Grantee><Permission>FULL_CONTROL</Permission></Grant>
		</AccessControlList></AccessControlPolicy>`))
	f.Fuzz(func(t *testing.T, content []byte) {
		if checkPrivateACLDocument(content, "owner") == nil {
			require.Error(t, checkPrivateACLDocument(content, "other"))
		}
	})
}
