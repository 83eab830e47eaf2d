// Package networktest runs tests inside an isolated network namespace.
package networktest

import (
	"testing"

	"github.com/vanterra/gimbal/internal/lab/network"
)

var isolationError error

// RunMain is the body of TestMain in a package whose tests create networks.
func RunMain(m *testing.M) {
	isolationError = network.Isolate()
	m.Run()
}

// RequireNamespaces skips the test if the process may not create network namespaces.
func RequireNamespaces(t testing.TB) {
	if testing.Short() {
		t.Skip("-short creates no network namespace")
	}
	if isolationError != nil {
		t.Skipf("network namespaces are unavailable: %v", isolationError)
	}
}
