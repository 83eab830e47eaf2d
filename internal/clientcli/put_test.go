package clientcli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/client"
)

func TestIndeterminateUploadConcernsOneFileUnlessTheTokenIsRefused(t *testing.T) {
	require.True(t, isFileError(client.ErrIndeterminate))
	require.False(t, isFileError(fmt.Errorf("%w: %w", client.ErrIndeterminate, &client.StatusError{StatusCode: 401})))
}
