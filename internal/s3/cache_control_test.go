package s3

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCachePolicy(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, test := range []struct{ cacheControl, expires, expectedPublic, expectedPrivate string }{
		{"", "", "max-age=0, s-maxage=120", "private, no-store"},
		{"Public,MAX-AGE=600, immutable", "", "max-age=600, s-maxage=120, immutable", "private, max-age=600, immutable"},
		{`max-age="5", max-age=9`, "", "max-age=5, s-maxage=5", "private, max-age=5"},
		{"s-maxage=9999, stale-if-error=9999", "", "max-age=0, s-maxage=120", "private, no-store"},
		{"max-age=60, s-maxage=7", "", "max-age=60, s-maxage=7", "private, max-age=60"},
		{"max-age=99999999999999999999", "", "max-age=2147483647, s-maxage=120", "private, max-age=2147483647"},
		{"max-age=-1", "", "max-age=0, s-maxage=0", "private, max-age=0"},
		{`private="a, b", max-age=60`, "", "max-age=60, s-maxage=0, private", "private, max-age=60"},
		{"no-store", "", "max-age=0, s-maxage=0, no-store", "private, no-store"},
		{"no-cache, max-age=9", "", "max-age=9, s-maxage=0, no-cache", "private, max-age=9, no-cache"},
		{"", "Fri, 01 Jan 2027 01:00:00 GMT", "max-age=3600, s-maxage=120", "private, max-age=3600"},
		{"max-age=5", "Fri, 01 Jan 2027 01:00:00 GMT", "max-age=5, s-maxage=5", "private, max-age=5"},
		{"", "0", "max-age=0, s-maxage=0", "private, max-age=0"},
	} {
		expectedPublic := regexp.MustCompile(`s-maxage=\d+`).ReplaceAllString(test.expectedPublic, "$0, stale-while-revalidate=0")
		assert.Equal(t, expectedPublic, parseCachePolicy(test.cacheControl, test.expires, now).formatPublic(), test)
		assert.Equal(t, test.expectedPrivate, parseCachePolicy(test.cacheControl, test.expires, now).formatPrivate(), test)
	}
}

func FuzzCachePolicy(f *testing.F) {
	f.Add(`x="s-maxage=9999, max-age=1`, "Fri, 01 Jan 2027 01:00:00 GMT")
	publicPattern := regexp.MustCompile(`^max-age=\d+, s-maxage=(\d\d?|1[01]\d|120), stale-while-revalidate=0(, [a-z-]+)*$`)
	f.Fuzz(func(t *testing.T, cacheControl, expires string) {
		require.Regexp(t, publicPattern, parseCachePolicy(cacheControl, expires, time.Now()).formatPublic())
		require.Regexp(t, `^private, (no-store|max-age=\d+)(, [a-z-]+)*$`, parseCachePolicy(cacheControl, expires, time.Now()).formatPrivate())
	})
}

func TestOnlyAPlayerKeepsItsOrigin(t *testing.T) {
	for contentType, expected := range map[string]bool{
		"video/mp4": true, `Audio/WebM; codecs="opus, vorbis"`: true, "application/ogg": true,
		"text/html": false, "image/svg+xml": false, "video/a+xml": false, "video/mp4, text/html": false, "video/mp4; a=b, text/html": false,
	} {
		assert.Equal(t, expected, mediaTypePattern.MatchString(contentType), contentType)
	}
}
