package committee

import "slices"

// MaxRevocationCount limits the revocations of a committee. Past it, the earliest is dropped.
const MaxRevocationCount = 1 << 14

// ProcessName names a node, a gateway or an operator, as its certificate does.
type ProcessName struct {
	Role string `cbor:"1,keyasint"`
	ID   string `cbor:"2,keyasint"`
}

// Revocation voids the certificates of Name that were enrolled before Epoch.
type Revocation struct {
	Name  ProcessName `cbor:"1,keyasint"`
	Epoch uint64      `cbor:"2,keyasint"`
}

// GetRevocationEpoch returns the epoch in which the process id of role was last revoked, or 0.
// c may be nil.
func (c *Committee) GetRevocationEpoch(role, id string) uint64 {
	if c == nil {
		return 0
	}
	return c.revocationEpochs[ProcessName{Role: role, ID: id}]
}

// AppendRevocations returns a copy of revocations in which names are revoked in epoch.
func AppendRevocations(revocations []Revocation, epoch uint64, names []ProcessName) []Revocation {
	result := slices.Clone(revocations)
	for _, name := range names {
		result = slices.DeleteFunc(result, func(revocation Revocation) bool { return revocation.Name == name })
		result = append(result, Revocation{Name: name, Epoch: epoch})
	}
	return result[max(0, len(result)-MaxRevocationCount):]
}

func indexRevocations(revocations []Revocation) map[ProcessName]uint64 {
	epochs := make(map[ProcessName]uint64, len(revocations))
	for _, revocation := range revocations {
		epochs[revocation.Name] = revocation.Epoch
	}
	return epochs
}
