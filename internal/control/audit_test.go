package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/base/codec"
)

func TestAuditLogNamesCallsThatOnlyRead(t *testing.T) {
	for expectedName, call := range map[string]struct {
		path       string
		request    []byte
		isReadOnly bool
	}{
		"backup":      {backupEndpoint.path, codec.Marshal(backupRequest{}), true},
		"read-state":  {backupEndpoint.path, codec.Marshal(backupRequest{IsLookup: true}), true},
		"policy":      {policyEndpoint.path, []byte(`{"revoke_tokens":["ci"]}`), false},
		"read-policy": {policyEndpoint.path, []byte(`{}`), true},
	} {
		name, isReadOnly := describeCall(call.path, call.request)
		require.Equal(t, expectedName, name)
		require.Equal(t, call.isReadOnly, isReadOnly, name)
	}
}
