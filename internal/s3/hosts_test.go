package s3

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var testDomains = []string{"storage.test", "S3.storage.test."}

func TestParseHost(t *testing.T) {
	for authority, expected := range map[string]string{
		"": "", "127.0.0.1:80": "", "[::1]:80": "", "localhost:80": "", "s3.": "", "storage.test": "", "s3.storage.test.:443": "",
		"a.b.S3.storage.test:80": "a.b", "drafts.storage.test": "drafts",
	} {
		bucket, isKnown := parseHost(authority, testDomains)
		assert.True(t, isKnown, authority)
		assert.Equal(t, expected, bucket, authority)
	}
	for _, authority := range []string{"drafts.storage.test.cdn", "otherstorage.test", "drafts.localhost:80", "drafts.127.0.0.1", ".storage.test"} {
		_, isKnown := parseHost(authority, testDomains)
		assert.False(t, isKnown, authority)
	}
}

func TestCheckDomain(t *testing.T) {
	for _, domain := range append(testDomains, "localhost") {
		assert.NoError(t, CheckDomain(domain))
	}
	for _, domain := range []string{"", "https://s3.test", "s3.test:80", "*.s3.test", ".s3.test", "127.0.0.1"} {
		assert.Error(t, CheckDomain(domain), domain)
	}
}

func FuzzParseHost(f *testing.F) {
	f.Add("drafts.s3.storage.test:80")
	f.Fuzz(func(t *testing.T, authority string) {
		bucket, isKnown := parseHost(authority, testDomains)
		require.True(t, isKnown || bucket == "")
	})
}
