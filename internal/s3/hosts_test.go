package s3

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var testDomains = []string{"storage.test", "S3.storage.test."}

func TestParseHost(t *testing.T) {
	for authority, expected := range map[string]host{
		"": {}, "127.0.0.1:80": {}, "[::1]:80": {}, "storage.test": {}, "s3.storage.test.:443": {},
		"a.b.S3.storage.test:80":   {bucket: "a.b"},
		"drafts.storage.test":      {bucket: "drafts"},
		"drafts.storage.test.cdn":  {unknownName: "drafts.storage.test.cdn"},
		"drafts.otherstorage.test": {unknownName: "drafts.otherstorage.test"},
	} {
		assert.Equal(t, expected, parseHost(authority, testDomains), authority)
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
		parsed := parseHost(authority, testDomains)
		require.False(t, parsed.bucket != "" && parsed.unknownName != "")
		require.LessOrEqual(t, len(listBucketPrefixes(parsed.unknownName)), 63)
	})
}
