package s3

import (
	"errors"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"

	"github.com/vanterra/gimbal/client"
)

// minKeyCheckValidity keeps the result of a key check from expiring before versitygw reads it.
const minKeyCheckValidity = 500 * time.Millisecond

var credentialPattern = regexp.MustCompile(`Credential=([^/]+)/`)

// getClaimedAccessKey returns the access key in the header or the query of r, or "".
func (r *request) getClaimedAccessKey() string {
	if match := credentialPattern.FindStringSubmatch(r.Get("Authorization")); match != nil {
		return match[1]
	}
	accessKey, _, _ := strings.Cut(r.Query("X-Amz-Credential"), "/")
	return accessKey
}

// waitForWriteAuthentication delays a write while its access key cannot be checked. GetUserAccount cannot do so, because
// versitygw does not pass it the request, and a read must fail fast. It authenticates nothing.
func (b *backend) waitForWriteAuthentication(r *request) error {
	if r.isRead() && !b.accounts.hasRecentForm() || r.Method() == http.MethodOptions {
		return nil
	}
	accessKey := r.getClaimedAccessKey()
	if accessKey != "" && r.isRead() {
		// GetUserAccount would take this read for the form, and wait unless the check is valid for minKeyCheckValidity.
		if _, err := b.accounts.getAccountForRead(accessKey, 2*minKeyCheckValidity); errors.Is(err, errClusterUnavailable) {
			return err
		}
		return nil
	}
	if accessKey != "" {
		if err := b.accounts.waitForKeyCheck(accessKey, minKeyCheckValidity); errors.Is(err, errClusterUnavailable) {
			return err
		}
	} else if r.Method() == http.MethodPost && strings.HasPrefix(r.Get("Content-Type"), fiber.MIMEMultipartForm) {
		// The access key of a form is in its unread body, so this only waits until a gateway answers.
		if _, err := b.gateways.getTokenClient("", false).DescribeToken(b.ctx); !errors.Is(err, client.ErrUnauthorized) {
			return b.gateways.translateError(err)
		}
		b.accounts.formTime.Store(new(time.Now()))
	}
	return nil
}
