package peers

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/vanterra/gimbal/internal/cluster"
)

const (
	bucketName       = "blobs"
	s3Region         = "us-east-1"
	unsignedPayload  = "UNSIGNED-PAYLOAD"
	maxResponseBytes = 16 << 20
)

var s3Signer = v4.NewSigner()

type s3Endpoint struct {
	url string
	key cluster.S3Key
}

func (e s3Endpoint) getBucketURL() string { return e.url + "/" + bucketName }

func (e s3Endpoint) signRequest(request *http.Request) error {
	request.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	credentials := aws.Credentials{AccessKeyID: e.key.AccessKey, SecretAccessKey: e.key.SecretKey}
	return s3Signer.SignHTTP(request.Context(), credentials, request, unsignedPayload, "s3", s3Region, time.Now())
}

// sendRequest returns the body of a successful response.
func (e s3Endpoint) sendRequest(ctx context.Context, method, path, body string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, e.url+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	if err := e.signRequest(request); err != nil {
		return nil, err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err == nil && response.StatusCode/100 != 2 {
		err = fmt.Errorf("%s %s: status %d: %s", method, path, response.StatusCode, content)
	}
	return content, err
}

func (e s3Endpoint) createBucket(ctx context.Context) error {
	_, err := e.sendRequest(ctx, http.MethodPut, "/"+bucketName, "")
	return err
}

// getEnvironment returns the variables with which the aws command uses this endpoint, and no other.
func (e s3Endpoint) getEnvironment() []string {
	return []string{
		"AWS_ACCESS_KEY_ID=" + e.key.AccessKey, "AWS_SECRET_ACCESS_KEY=" + e.key.SecretKey,
		"AWS_DEFAULT_REGION=" + s3Region, "AWS_EC2_METADATA_DISABLED=true",
	}
}
