package s3

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// versitygw answers a wrapped S3 error with 500.
func TestTranslateErrorUnwrapsAnS3Error(t *testing.T) {
	require.Equal(t, errClusterUnavailable, new(gateways).translateError(fmt.Errorf("certify: %w", errClusterUnavailable)))
}
