package models

import (
	"flag"
	"fmt"
	"strings"
	"testing"
)

var searchesLargeModels = flag.Bool("large", false, "also search the models that need minutes and gigabytes")

// checkResult also fails if a search without a violation has never taken one of the actions that the properties concern.
func checkResult(t *testing.T, result Result, expectedViolation string) {
	t.Helper()
	t.Logf("%s: %d states, %d steps\n%s", t.Name(), result.StateCount, len(result.Schedule), strings.Join(result.Schedule, "\n"))
	if result.Violation != expectedViolation {
		t.Errorf("violation is %q, expected %q", result.Violation, expectedViolation)
	}
	for _, action := range []string{"answer 404", "certify write", "hand over"} {
		if expectedViolation == "" && !result.Actions[action] {
			t.Errorf("action %q was never enabled", action)
		}
	}
}

func parseRoles(letters string) (roles []Role) {
	for _, letter := range letters {
		roles = append(roles, map[rune]Role{'W': Writer, 'P': Publisher, 'R': Resolver, 'D': Deleter}[letter])
	}
	return roles
}

func TestIntentRules(t *testing.T) {
	for _, c := range []struct {
		variant                              Variant
		roles                                string
		maxRank                              uint8
		isAddition, hasMissedUpload, isLarge bool
		hasCollection                        bool
		expectedViolation                    string
	}{
		{variant: FinalRules, roles: "WR", maxRank: 3},
		{variant: FinalRules, roles: "WD", maxRank: 3},
		{variant: FinalRules, roles: "WR", maxRank: 1, isAddition: true},
		{variant: FinalRules, roles: "WD", maxRank: 2, hasMissedUpload: true},
		{variant: FinalRules, roles: "WR", maxRank: 1, isAddition: true, hasMissedUpload: true},
		{variant: FinalRules, roles: "WR", maxRank: 5, hasMissedUpload: true, isLarge: true},
		{variant: FinalRules, roles: "WR", maxRank: 3, isAddition: true, hasMissedUpload: true, isLarge: true},
		{variant: FinalRules, roles: "WRR", maxRank: 3, isLarge: true},
		{variant: FinalRules, roles: "WRD", maxRank: 3, hasMissedUpload: true, isLarge: true},
		{variant: FinalRules, roles: "WWR", maxRank: 2, isLarge: true},
		{variant: FinalRules, roles: "WPR", maxRank: 3, isLarge: true},
		{variant: FinalRules, roles: "WPD", maxRank: 3, isLarge: true},
		{variant: FinalRules, roles: "WRR", maxRank: 1, isAddition: true, isLarge: true},
		{variant: FinalRules, roles: "WRD", maxRank: 2, isAddition: true, isLarge: true},
		{variant: FinalRules, roles: "WWR", maxRank: 1, isAddition: true, isLarge: true},
		{variant: FinalRules, roles: "WPR", maxRank: 2, isAddition: true, isLarge: true},
		{variant: AnyCertificateSettles, roles: "WPR", maxRank: 2, isLarge: true},
		{variant: AnyCertificateSettles, roles: "WPD", maxRank: 3, isLarge: true},
		{variant: FinalRules, roles: "WR", maxRank: 1, hasCollection: true},
		{variant: FinalRules, roles: "WR", maxRank: 3, hasCollection: true, hasMissedUpload: true, isLarge: true},
		{variant: FinalRules, roles: "WR", maxRank: 2, hasCollection: true, isAddition: true, hasMissedUpload: true, isLarge: true},
		{variant: FinalRules, roles: "WRD", maxRank: 2, hasCollection: true, isLarge: true},
		{variant: SmallAbandonmentQuorum, roles: "WR", maxRank: 1, hasCollection: true, hasMissedUpload: true, expectedViolation: LostWrite},
		{variant: DenialIgnoresIntent, roles: "WR", maxRank: 1, hasCollection: true, expectedViolation: Revival},
		{variant: DoubtInMemory, roles: "WR", expectedViolation: Revival},
		{variant: DoubtInMemory, roles: "WR", isAddition: true, expectedViolation: Revival},
		{variant: DoubtEndedByQuery, roles: "WR", expectedViolation: Revival},
		{variant: DoubtEndedByQuery, roles: "WR", isAddition: true, expectedViolation: Revival},
		{variant: FirstSketch, roles: "WR", maxRank: 2, expectedViolation: Revival},
		{variant: FirstSketch, roles: "WR", maxRank: 2, isAddition: true, expectedViolation: Revival},
		{variant: ResolverCopiesRecord, roles: "WR", maxRank: 2, expectedViolation: Revival},
		{variant: TombstoneEndsIntent, roles: "WR", maxRank: 2, expectedViolation: Revival},
		{variant: NoSettlementDelay, roles: "WR", maxRank: 2, expectedViolation: Revival},
		{variant: HigherRankSettlesAtOnce, roles: "WP", maxRank: 2, expectedViolation: Revival},
		{variant: HandoverDropsIntents, roles: "WR", expectedViolation: Revival},
		{variant: LateIntentCounts, roles: "WR", expectedViolation: Revival},
		{variant: SmallIntentQuorum, roles: "WR", expectedViolation: Revival},
		{variant: NoResolverReservation, roles: "WR", maxRank: 2, expectedViolation: LostWrite},
		{variant: ResolverCopiesLiveRecord, roles: "WRD", maxRank: 2, expectedViolation: Revival},
		{variant: TombstoneAllowsIntent, roles: "WD", maxRank: 2, expectedViolation: Revival},
		{variant: PublisherHasNoIntent, roles: "PD", maxRank: 2, expectedViolation: Revival},
		{variant: NoWriteBack, roles: "WD", maxRank: 2, hasMissedUpload: true, expectedViolation: Revival},
		{variant: NoWriteBack, roles: "WR", isAddition: true, hasMissedUpload: true, expectedViolation: Revival},
	} {
		name := fmt.Sprintf("%s,%s,rank=%d,addition=%t,missed=%t,collection=%t", c.variant, c.roles, c.maxRank, c.isAddition, c.hasMissedUpload, c.hasCollection)
		t.Run(name, func(t *testing.T) {
			if c.isLarge && !*searchesLargeModels {
				t.Skip("needs -large")
			}
			t.Parallel()
			result := SearchStates(IntentModel{
				Variant: c.variant, Roles: parseRoles(c.roles), MaxRank: c.maxRank, IsAddition: c.isAddition, HasMissedUpload: c.hasMissedUpload,
				HasCollection: c.hasCollection,
			})
			checkResult(t, result, c.expectedViolation)
		})
	}
}
