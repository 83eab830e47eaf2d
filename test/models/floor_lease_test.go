package models

import (
	"strings"
	"testing"

	"github.com/vanterra/gimbal/internal/base/knownbug"
)

func TestFirstUploadEndsTheLeaseOfAFailedUploadThatIsOld(t *testing.T) {
	knownbug.ExpectFailure(t, 7113)
	result := SearchStates(FloorModel{Variant: FinalRules, UploadCount: 2, MaxEra: 3, HasLease: true, HasTwoExpiries: true})
	if result.Violation != "" {
		t.Errorf("%s:\n%s", result.Violation, strings.Join(result.Schedule, "\n"))
	}
}
