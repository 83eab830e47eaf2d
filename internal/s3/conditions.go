package s3

import (
	"bytes"
	"regexp"

	versity "github.com/versity/versitygw/backend"
)

// etagPattern matches one member of a list of ETags. S3 accepts an ETag without quotes.
var etagPattern = regexp.MustCompile(`(W/)?("[^"]*"|[^",\s]+)`)

// resolveETagLists replaces each ETag condition with * if its header lists etag, because versitygw compares a header as
// one strong ETag. The names of the headers start with headerPrefix.
func (r *request) resolveETagLists(conditions versity.PreConditions, headerPrefix, etag string) versity.PreConditions {
	if r.listsETag(headerPrefix+"If-Match", etag, false) {
		conditions.IfMatch = new("*")
	}
	if r.listsETag(headerPrefix+"If-None-Match", etag, true) {
		conditions.IfNoneMatch = new("*")
	}
	return conditions
}

func (r *request) listsETag(headerName, etag string, acceptsWeak bool) bool {
	list := string(bytes.Join(r.Request().Header.PeekAll(headerName), []byte(",")))
	for _, member := range etagPattern.FindAllStringSubmatch(list, -1) {
		if isStrong := member[1] == ""; (isStrong || acceptsWeak) && versity.AreEtagsSame(member[2], etag) {
			return true
		}
	}
	return false
}
