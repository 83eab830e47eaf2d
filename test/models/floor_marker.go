package models

// The variants of MarkerModel.
const (
	CollectorFollowsCommittee Variant = "the collector drops below the floor of the committee"
	AdmissionFollowsCommittee Variant = "admission uses the floor of the committee"
)

// MarkerModel is one synced index whose node can lose its committee and get an outdated one. The reference has one upload and
// one deletion, and a liar replays the upload. The floor is one era below the base.
type MarkerModel struct {
	Variant Variant
	MaxEra  uint8
}

// MarkerState is a state of MarkerModel. Each record is its era, or 0 if it is absent.
type MarkerState struct {
	clusterEra, committeeEra, markerEra uint8
	// uploadEra and deletionEra are what the cluster has certified.
	uploadEra, deletionEra uint8
	liveRecord, tombstone  uint8
	hasMergedDeletion      bool
}

// GetInitialState implements Model.
func (MarkerModel) GetInitialState() MarkerState {
	return MarkerState{clusterEra: 1, committeeEra: 1, markerEra: 1}
}

// FindViolation implements Model.
func (MarkerModel) FindViolation(s MarkerState) string {
	if s.hasMergedDeletion && s.liveRecord != 0 {
		return Revival
	}
	return ""
}

// VisitSuccessors implements Model.
func (m MarkerModel) VisitSuccessors(s MarkerState, visit func(string, MarkerState)) {
	visitIf := func(isEnabled bool, action string, edit func(*MarkerState)) {
		if next := s; isEnabled {
			edit(&next)
			visit(action, next)
		}
	}
	collectorEra, admissionEra := s.markerEra, max(s.markerEra, s.committeeEra)
	switch m.Variant {
	case CollectorFollowsCommittee:
		collectorEra = s.committeeEra
	case AdmissionFollowsCommittee:
		admissionEra = s.committeeEra
	}
	visitIf(s.clusterEra < m.MaxEra, "start era", func(s *MarkerState) { s.clusterEra++ })
	visitIf(s.uploadEra == 0, "certify write", func(s *MarkerState) { s.uploadEra = s.clusterEra })
	visitIf(s.uploadEra != 0 && s.deletionEra == 0, "certify deletion", func(s *MarkerState) { s.deletionEra = s.clusterEra })
	for era := uint8(1); era <= s.clusterEra; era++ {
		visitIf(true, "install committee", func(s *MarkerState) { s.committeeEra = era })
	}
	visitIf(s.committeeEra == s.clusterEra, "complete round", func(s *MarkerState) {
		if s.markerEra = s.clusterEra; s.deletionEra != 0 && !s.hasMergedDeletion {
			s.liveRecord, s.tombstone, s.hasMergedDeletion = 0, s.deletionEra, true
		}
	})
	visitIf(s.tombstone+1 < collectorEra, "drop tombstone", func(s *MarkerState) { s.tombstone = 0 })
	visitIf(s.tombstone == 0 && s.uploadEra+1 >= admissionEra, "merge record", func(s *MarkerState) { s.liveRecord = s.uploadEra })
}
