package control

import (
	"bytes"
	"slices"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

// getWriterKeys returns the writer keys of the next committee.
func (s *snapshot) getWriterKeys() []committee.WriterKey {
	switch {
	case s.committee == nil:
		return s.genesis.WriterKeys
	case s.Changes.WriterKeys == nil:
		return s.committee.WriterKeys
	}
	// The pending list may precede the committee, so it must neither remove a key nor reactivate one.
	keys := slices.Clone(s.committee.WriterKeys)
	for _, pending := range s.Changes.WriterKeys {
		if index := slices.IndexFunc(keys, func(key committee.WriterKey) bool { return key.PublicKey.Equal(pending.PublicKey) }); index < 0 {
			keys = append(keys, pending)
		} else if pending.Retired {
			keys[index].Retired = true
		}
	}
	return keys
}

func (s *snapshot) editWriterKeys(keys []committee.WriterKey, change Change) error {
	if len(change.AddWriterKeys)+len(change.RetireWriterKeys)+len(change.Revoke) == 0 {
		return nil
	}
	keys = slices.Clone(keys)
	containsKey := func(list []committee.WriterKey, key committee.WriterKey) bool {
		return slices.ContainsFunc(list, func(listed committee.WriterKey) bool { return bytes.Equal(listed.PublicKey, key.PublicKey) })
	}
	for index, key := range keys {
		if slices.Contains(change.Revoke, identity.Peer{Role: identity.RoleGateway, ID: key.Gateway}) && !containsKey(change.AddWriterKeys, key) {
			keys[index].Retired = true
		}
	}
	for _, added := range change.AddWriterKeys {
		if !containsKey(keys, added) {
			keys = append(keys, added)
		}
	}
	for _, id := range change.RetireWriterKeys {
		index := slices.IndexFunc(keys, func(key committee.WriterKey) bool { return blob.GetWriterKeyID(key.PublicKey) == id })
		if index < 0 {
			return newInvalidError("no writer key has the ID %08x", id)
		}
		keys[index].Retired = true
	}
	s.Changes.WriterKeys = keys
	return nil
}

// newWriterCheck returns a function that reports whether a gateway may write. One that no key names may hold any key
// without a name.
func newWriterCheck(keys []committee.WriterKey) (hasActiveKey func(gateway string) bool) {
	isActive := make(map[string]bool, len(keys))
	for _, key := range keys {
		isActive[key.Gateway] = isActive[key.Gateway] || !key.Retired
	}
	return func(gateway string) bool {
		result, isNamed := isActive[gateway]
		return result || !isNamed && isActive[""]
	}
}
