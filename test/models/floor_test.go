package models

import (
	"fmt"
	"strings"
	"testing"
)

func TestFloorRules(t *testing.T) {
	for _, c := range []struct {
		// operations has a U for each upload, and a D for each deletion.
		operations        string
		model             FloorModel
		isLarge           bool
		expectedViolation string
	}{
		{operations: "UD", model: FloorModel{Variant: FinalRules, MaxEra: 3}},
		{operations: "UD", model: FloorModel{Variant: FinalRules, MaxEra: 3, IsGrant: true}},
		{operations: "UD", model: FloorModel{Variant: FinalRules, MaxEra: 3, ConfirmsDrops: true}},
		{operations: "UD", model: FloorModel{Variant: FinalRules, MaxEra: 5, ConfirmsDrops: true}, isLarge: true},
		{operations: "UD", model: FloorModel{Variant: FinalRules, MaxEra: 4, ExtraEraCount: 1, ConfirmsDrops: true}, isLarge: true},
		{operations: "UD", model: FloorModel{Variant: FinalRules, MaxEra: 3, HasLegacyReference: true}, isLarge: true},
		{operations: "UD", model: FloorModel{Variant: FinalRules, MaxEra: 3, HasImport: true}, isLarge: true},
		{operations: "UD", model: FloorModel{Variant: FinalRules, MaxEra: 6}, isLarge: true},
		{operations: "UD", model: FloorModel{Variant: FinalRules, MaxEra: 4, HasImport: true}, isLarge: true},
		{operations: "UD", model: FloorModel{Variant: FinalRules, MaxEra: 4, ExtraEraCount: 1}, isLarge: true},
		{operations: "UD", model: FloorModel{Variant: FinalRules, MaxEra: 4, ExtraEraCount: 1, IsGrant: true}, isLarge: true},
		{operations: "UU", model: FloorModel{Variant: FinalRules, MaxEra: 4, HasTwoExpiries: true}, isLarge: true},
		{operations: "UUD", model: FloorModel{Variant: FinalRules, MaxEra: 4}, isLarge: true},
		{operations: "UUD", model: FloorModel{Variant: FinalRules, MaxEra: 3, HasTwoExpiries: true}, isLarge: true},
		{operations: "UDD", model: FloorModel{Variant: FinalRules, MaxEra: 4}, isLarge: true},
		{operations: "UUDD", model: FloorModel{Variant: FinalRules, MaxEra: 3}, isLarge: true},
		{operations: "UUD", model: FloorModel{Variant: FinalRules, MaxEra: 3, IsGrant: true}, isLarge: true},
		{operations: "UDD", model: FloorModel{Variant: FinalRules, MaxEra: 3, HasLegacyReference: true}, isLarge: true},
		{operations: "UD", model: FloorModel{Variant: AnyOldRecordMerges, MaxEra: 3}, expectedViolation: Revival},
		{operations: "U", model: FloorModel{Variant: NoOldRecordMerges, MaxEra: 3}, expectedViolation: LostWrite},
		{operations: "UD", model: FloorModel{Variant: AnyOldVoteCounts, MaxEra: 3}, expectedViolation: Revival},
		{operations: "UD", model: FloorModel{Variant: BehindIndexVotes, MaxEra: 3}, expectedViolation: LostWrite},
		{operations: "UD", model: FloorModel{Variant: BehindIndexIsPeer, MaxEra: 3}, expectedViolation: Revival},
		{operations: "UD", model: FloorModel{Variant: NoPurge, MaxEra: 3}, expectedViolation: Revival},
		{operations: "UD", model: FloorModel{Variant: CatchUpDropsRecords, MaxEra: 3, HasLegacyReference: true}, isLarge: true, expectedViolation: Revival},
		{operations: "U", model: FloorModel{Variant: OneLackingShardPurges, MaxEra: 3}, expectedViolation: LostWrite},
		{operations: "UU", model: FloorModel{Variant: PurgeCountsPerRecord, MaxEra: 3, HasTwoExpiries: true}, expectedViolation: LostWrite},
		{operations: "UUD", model: FloorModel{Variant: ReplacementCountsAsHeld, MaxEra: 3}, isLarge: true, expectedViolation: Revival},
		{operations: "U", model: FloorModel{Variant: RoundSpansEras, MaxEra: 3}, expectedViolation: LostWrite},
		{operations: "UD", model: FloorModel{Variant: LowRankIsAcknowledged, MaxEra: 3}, expectedViolation: LostWrite},
		{operations: "UD", model: FloorModel{Variant: FloorIsBase, MaxEra: 2}, expectedViolation: LostWrite},
		{operations: "UUD", model: FloorModel{Variant: RanksRestart, MaxEra: 3}, isLarge: true, expectedViolation: LostWrite},
		{operations: "UD", model: FloorModel{Variant: EraDecreases, MaxEra: 3}, expectedViolation: Revival},
		{operations: "UD", model: FloorModel{Variant: AnyIndexIsImported, MaxEra: 3, HasImport: true}, isLarge: true, expectedViolation: Revival},
		{operations: "UD", model: FloorModel{Variant: AddNamesNoEra, MaxEra: 3, IsGrant: true}, expectedViolation: Revival},
		{operations: "UD", model: FloorModel{Variant: NoPinnedTombstone, MaxEra: 3, HasLegacyReference: true}, expectedViolation: FallThrough},
		{operations: "UD", model: FloorModel{Variant: LateOldRecordMerges, MaxEra: 3}, expectedViolation: Revival},
		{operations: "D", model: FloorModel{Variant: FinalRules, MaxEra: 5, StartsWithRestore: true}},
		{model: FloorModel{Variant: ImportNeedsOnlyAQuorum, MaxEra: 3, StartsWithRestore: true}, expectedViolation: LostWrite},
		{model: FloorModel{Variant: SuccessorSkipsOldRecords, MaxEra: 3, StartsWithRestore: true}, expectedViolation: LostWrite},
		{operations: "UD", model: FloorModel{Variant: FinalRules, MaxEra: 3, HasLease: true}},
		{operations: "UU", model: FloorModel{Variant: FinalRules, MaxEra: 2, HasLease: true, HasTwoExpiries: true}},
		{operations: "UD", model: FloorModel{Variant: LeaseOutlivesFloor, MaxEra: 3, HasLease: true}, expectedViolation: Revival},
		{operations: "UU", model: FloorModel{Variant: FirstUploadIsUnreserved, MaxEra: 2, HasLease: true, HasTwoExpiries: true}, expectedViolation: UnrevokedLease},
		{operations: "UD", model: FloorModel{Variant: OldPreconditionIsMissed, MaxEra: 3}, expectedViolation: Revival},
		{operations: "UD", model: FloorModel{Variant: Every404IsFinal, MaxEra: 3}, expectedViolation: Revival},
	} {
		m := c.model
		m.UploadCount, m.DeleteCount = uint8(strings.Count(c.operations, "U")), uint8(strings.Count(c.operations, "D"))
		name := fmt.Sprintf("%s,%s,eras=%d,extra=%d,expiries=%t,import=%t,grant=%t,legacy=%t,lease=%t,confirms=%t",
			m.Variant, c.operations, m.MaxEra, m.ExtraEraCount, m.HasTwoExpiries, m.HasImport, m.IsGrant, m.HasLegacyReference, m.HasLease, m.ConfirmsDrops)
		t.Run(name, func(t *testing.T) {
			if c.isLarge && !*searchesLargeModels {
				t.Skip("needs -large")
			}
			t.Parallel()
			result := SearchStates(m)
			t.Logf("%s: %d states, %d steps\n%s", t.Name(), result.StateCount, len(result.Schedule), strings.Join(result.Schedule, "\n"))
			if result.Violation != c.expectedViolation {
				t.Errorf("violation is %q, expected %q", result.Violation, c.expectedViolation)
			}
			actions := []string{"certify write", "start era", "hand over", "poll peer"}
			if m.ConfirmsDrops {
				actions = append(actions, "answer 404", "drop tombstone")
			}
			for _, action := range actions {
				if c.expectedViolation == "" && !result.Actions[action] {
					t.Errorf("action %q was never enabled", action)
				}
			}
		})
	}
}

func TestFloorLossRules(t *testing.T) {
	for _, c := range []struct {
		model             FloorLossModel
		isLarge           bool
		expectedViolation string
	}{
		{model: FloorLossModel{Variant: FinalRules, MaxEra: 3}},
		{model: FloorLossModel{Variant: FinalRules, MaxEra: 4}, isLarge: true},
		{model: FloorLossModel{Variant: FinalRules, MaxEra: 3, HasOtherReference: true}, isLarge: true},
		{model: FloorLossModel{Variant: LackProvesDeletion, MaxEra: 3}, expectedViolation: ErasedSavedPair},
		{model: FloorLossModel{Variant: ReleaseErasesUnknown, MaxEra: 3}, expectedViolation: ErasedSavedPair},
		{model: FloorLossModel{Variant: OnlyTotalLossCounts, MaxEra: 3}, expectedViolation: ErasedSavedPair},
		{model: FloorLossModel{Variant: EveryLackIsSetAside, MaxEra: 3}, expectedViolation: NeedlessArchive},
		{model: FloorLossModel{Variant: LastMarkerSurvives, MaxEra: 3, HasOtherReference: true}, isLarge: true, expectedViolation: Revival},
		{model: FloorLossModel{Variant: AnyArchiveIsRestored, MaxEra: 3}, expectedViolation: Revival},
		{model: FloorLossModel{Variant: MarkerEraIsTakenForAge, MaxEra: 4}, isLarge: true, expectedViolation: Revival},
	} {
		t.Run(fmt.Sprintf("%+v", c.model), func(t *testing.T) {
			if c.isLarge && !*searchesLargeModels {
				t.Skip("needs -large")
			}
			t.Parallel()
			result := SearchStates(c.model)
			t.Logf("%s: %d states, %d steps\n%s", t.Name(), result.StateCount, len(result.Schedule), strings.Join(result.Schedule, "\n"))
			if result.Violation != c.expectedViolation {
				t.Errorf("violation is %q, expected %q", result.Violation, c.expectedViolation)
			}
			for _, action := range []string{"declare lost", "return disk", "release pair", "import archive"} {
				if c.expectedViolation == "" && !result.Actions[action] {
					t.Errorf("action %q was never enabled", action)
				}
			}
		})
	}
}
