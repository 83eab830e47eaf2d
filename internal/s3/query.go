package s3

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/versity/versitygw/s3err"
)

var (
	// bucketParameters and objectParameters list the implemented query parameters of each method that writes.
	bucketParameters = map[string][]string{"PUT": {"cors"}, "DELETE": {"cors"}, "POST": {"delete"}}
	objectParameters = map[string][]string{
		"PUT":    {"acl", "partNumber", "uploadId", "versionId"},
		"DELETE": {"uploadId", "versionId"},
		"POST":   {"uploadId", "uploads"},
	}
	// unroutedSubresources are those of reads for which versitygw has no route. Like S3, a read ignores other unknown
	// parameters, which pages add to bypass caches.
	unroutedSubresources = []string{"abac", "metadataConfiguration", "metadataTable", "session"}
	// headerPrefixes start the names of the conditions and checksums that versitygw reads only from headers.
	headerPrefixes = []string{
		"x-amz-checksum-", "x-amz-copy-source", "x-amz-expected-bucket-owner", "x-amz-if-", "x-amz-metadata-directive",
		"x-amz-mp-object-size", "x-amz-source-expected-bucket-owner",
	}
	// ignoredParameters do not select an operation. SDKs add them to presigned URLs.
	ignoredParameters = []string{"awsaccesskeyid", "signature"}
)

// checkQuery refuses the query parameters that versitygw would ignore. It routes an unknown subresource to the plain
// operation of the method, such as PutObject or DeleteBucket.
func (r *request) checkQuery() error {
	parameters := bucketParameters
	if _, key, _ := strings.Cut(strings.TrimPrefix(r.getOriginalPath(), "/"), "/"); key != "" {
		parameters = objectParameters
	}
	implemented, isWrite := parameters[r.Method()]
	query := r.Request().URI().QueryArgs()
	for key, value := range query.All() {
		name := strings.ToLower(string(key))
		switch {
		case name == "x-amz-checksum-mode":
		case name == "x-amz-checksum-crc32" && string(value) == "AAAAAA==":
			// The JavaScript SDK presigns every upload with the checksum of the body that it does not have.
		case r.Method() != "OPTIONS" && hasAnyPrefix(name, headerPrefixes):
			return newNotImplementedError("%q must be a header, not a query parameter.", name)
		case strings.HasPrefix(name, "x-") || slices.Contains(ignoredParameters, name) || slices.Contains(storedHeaders, name):
		case isWrite && !slices.Contains(implemented, string(key)),
			r.Method() == "PUT" && string(key) == "versionId" && !query.Has("acl"),
			r.isRead() && len(value) == 0 && slices.Contains(unroutedSubresources, string(key)):
			return newNotImplementedError("The query parameter %q is not implemented for this request.", key)
		case r.Method() != "OPTIONS" && string(key) == "partNumber" && overflowsInt32(string(value)):
			// versitygw converts the number to int32 before it checks the range.
			return s3err.GetInvalidArgumentErr(s3err.InvalidArgPartNumber, string(value))
		}
	}
	return nil
}

func overflowsInt32(number string) bool {
	_, err := strconv.ParseInt(number, 10, 32)
	return errors.Is(err, strconv.ErrRange)
}

// getVersionID returns the query parameter versionId, which versitygw does not pass to the operations on ACLs.
func (r *request) getVersionID() *string { return new(r.Query("versionId")) }

func hasAnyPrefix(name string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}
