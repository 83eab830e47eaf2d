package e2e_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/s3/catalog/catalogtest"
)

// s3cmd copies the ACL document of a source to its copy, and ignores NotImplemented. It does so even if the copy names the
// ACL private, so the document of a public object must not publish it.
func TestS3AppliesTheACLDocumentOfAnotherObject(t *testing.T) {
	t.Parallel()
	s := startS3Setup(t, catalogtest.NewSQLiteLocation(t))
	b := createS3Bucket(t, s.server.url, s.alice, "bucket", "public-read")
	require.NoError(t, b.putObject("key", []byte("content")))
	s.sendSigned(t, http.MethodPut, "/bucket/private", "other", "X-Amz-Acl", "private").requireStatus(t, http.StatusOK)
	getDocument := func(key string) string {
		return string(s.sendSigned(t, http.MethodGet, "/bucket/"+key+"?acl", "").requireStatus(t, http.StatusOK).body)
	}
	public, private := getDocument("key"), getDocument("private")
	s.sendSigned(t, http.MethodPut, "/bucket/key?acl", private).requireStatus(t, http.StatusOK)
	s.waitUntilPrivateByID(t, "content")
	for _, unsupported := range []string{
		public, strings.Replace(private, "alice", "bob", 1), strings.ReplaceAll(private, "alice", "bob"),
		"", private[:len(private)/2], "<AccessControlPolicy/>", strings.Replace(public, "READ", "WRITE", 1),
		strings.Replace(public, "AllUsers", "AuthenticatedUsers", 1), strings.Replace(public, "alice", "bob", 1),
		strings.ReplaceAll(public, "alice", "bob"),
	} {
		s.sendSigned(t, http.MethodPut, "/bucket/key?acl", unsupported).requireStatus(t, http.StatusNotImplemented)
	}
	s.byKey.sendRequest(t, http.MethodGet, "/bucket/key", nil).requireStatus(t, http.StatusForbidden)
}
