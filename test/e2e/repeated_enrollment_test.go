package e2e_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNewKeysOfAOnceReplacedReadOnlyGatewayLeaveNoOldCertificateValid(t *testing.T) {
	t.Parallel()
	directory, hosts, gateway := deployCluster(t)
	newHost(t, "gateway", "second").enrollProcess(t, directory)
	requireSuccess(t, "", "revoke", "gateway", "second", "--dir", directory)
	readOnly := newHost(t, "gateway", "second")
	readOnly.enrollProcess(t, directory)
	readOnly.startProcess(t)
	newGatewayClient("http://"+readOnly.ip+testPort, gateway.token).waitUntilWritable(t)
	for line := range strings.Lines(requireSuccess(t, "", "writer-key", "list", "--dir", directory)) {
		if strings.Contains(line, "second") {
			requireSuccess(t, "", "writer-key", "retire", line[:8], "--dir", directory)
		}
	}
	request := newHost(t, "gateway", "second").createRequest(t)
	require.Contains(t, runCommand(t, request, "enroll", "approve", "--dir", directory).stderr, "--replace")
	require.True(t, isAdmitted(t, readOnly.directory, hosts[3].ip+testPort))

	readOnly.process.stopWithSignal(t, syscall.SIGTERM)
	require.Contains(t, runCommand(t, request, "enroll", "approve", "--dir", directory).stderr, "--replace")
	requireSuccess(t, request, "enroll", "approve", "--replace", "--dir", directory)
	waitUntil(t, func(c *assert.CollectT) { assert.False(c, isAdmitted(c, readOnly.directory, hosts[3].ip+testPort)) })
}
