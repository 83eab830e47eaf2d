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

func TestOldRecordLeaseRules(t *testing.T) {
	for model, expectedViolation := range map[FloorModel]string{
		{Variant: OneOldRecordIsIgnored}:        UnrevokedLease,
		{Variant: FinalRules, KeepsHints: true}: "",
	} {
		t.Run(string(model.Variant), func(t *testing.T) {
			if !*searchesLargeModels {
				t.Skip("needs -large")
			}
			t.Parallel()
			model.UploadCount, model.MaxEra, model.HasLease, model.HasTwoExpiries = 2, 3, true, true
			result := SearchStates(model)
			t.Logf("%d states, %d steps", result.StateCount, len(result.Schedule))
			if result.Violation != expectedViolation {
				t.Errorf("violation is %q, expected %q:\n%s", result.Violation, expectedViolation, strings.Join(result.Schedule, "\n"))
			}
		})
	}
}
