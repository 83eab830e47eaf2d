package s3

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/versity/versitygw/s3err"

	"github.com/vanterra/gimbal/client"
)

var (
	errAccessDenied   = s3err.GetAPIError(s3err.ErrAccessDenied)
	errIncompleteBody = s3err.GetAPIError(s3err.ErrIncompleteBody)
	errNoSuchKey      = s3err.GetAPIError(s3err.ErrNoSuchKey)
	errBlobDeleted    = newError(http.StatusGone, "BlobDeleted", "The object's reference was deleted outside S3.")
	errBlobBlocked    = newError(http.StatusUnavailableForLegalReasons, "BlobBlocked", "The operator has blocked this content.")
	errSlashKey       = newError(http.StatusBadRequest, "InvalidURI", "The key consists only of slashes.")
	errRequestTimeout = newError(http.StatusBadRequest, "RequestTimeout", "The body stalled for %v.", clientTimeout)
)

func newError(status int, code, format string, arguments ...any) s3err.APIError {
	return s3err.APIError{Code: code, Description: fmt.Sprintf(format, arguments...), HTTPStatusCode: status}
}

func newNotImplementedError(format string, arguments ...any) error {
	return newError(http.StatusNotImplemented, "NotImplemented", format, arguments...)
}

// hasGatewayCode reports whether err is a gateway's refusal with one of codes. A status alone may come from a proxy.
func hasGatewayCode(err error, codes ...string) bool {
	refusal, _ := errors.AsType[*client.StatusError](err)
	return refusal != nil && slices.Contains(codes, refusal.Code)
}

var errClusterUnavailable = newError(http.StatusServiceUnavailable, "ServiceUnavailable", "The cluster is unavailable.")
