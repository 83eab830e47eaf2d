package knownbug

import (
	"os"
	"path/filepath"
	"testing"
)

func TestPanicInExpectedFailureRunsAndDoesNotFailTheSuite(t *testing.T) {
	const markerVariable = "GIMBAL_TEST_MARKER_PATH"
	if os.Getenv(markerVariable) == "" {
		if os.Getenv(strictVariable) != "" {
			t.Skipf("%s is set", strictVariable)
		}
		t.Setenv(markerVariable, filepath.Join(t.TempDir(), "marker"))
	}
	markerPath := os.Getenv(markerVariable)
	t.Run("panic", func(t *testing.T) {
		ExpectFailure(t, 0)
		panic(os.WriteFile(markerPath, nil, 0o600))
	})
	if _, err := os.Stat(markerPath); err != nil {
		t.Fatalf("the test's body did not run: %v", err)
	}
}
