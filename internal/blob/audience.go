package blob

import "encoding/binary"

// Scope selects the private references of an Audience's owner that allow it to read.
type Scope uint8

// The scopes. Their values are part of the wire format.
const (
	// ScopeAll is that of a stored token.
	ScopeAll Scope = iota
	// ScopeUnretained excludes the references for which IsRetained holds. It is that of a signed token that names the blob.
	ScopeUnretained
	// ScopeOutsideS3 excludes the references for which IsS3 holds. It is that of a signed token that names no blob.
	ScopeOutsideS3
	// ScopeReference includes only Audience.ReferenceName. It is that of a signed token that names a site.
	ScopeReference
)

// Audience is the class of references that allow a read: every public one, and the private ones of Owner within Scope.
// The zero value is the public.
type Audience struct {
	Owner         string
	Scope         Scope
	ReferenceName string // only with ScopeReference
}

// CanRead reports whether record lets the audience read its blob until it expires.
func (a Audience) CanRead(record *Record) bool {
	return record.IsVisibleTo(a.Owner) && (!record.IsPrivate() || a.includesReference(record.Reference))
}

func (a Audience) includesReference(reference Reference) bool {
	switch a.Scope {
	case ScopeAll:
		return true
	case ScopeUnretained:
		return !reference.IsRetained()
	case ScopeOutsideS3:
		return !reference.IsS3()
	case ScopeReference:
		return reference.Name == a.ReferenceName
	}
	return false
}

// maxScopePrefixSize exceeds the size of each prefix that IsS3 and IsRetained look for.
const maxScopePrefixSize = 32

// ExcludesEncodedReference reports, without an allocation, whether an encoded record has another owner than a, or a prefix that
// its scope excludes. It returns false for a record without a reference and for a malformed one.
func (a Audience) ExcludesEncodedReference(encoded []byte) bool {
	const ownerStart = commonFieldsSize + addedFieldsSize
	if len(encoded) < ownerStart || encoded[0] != recordVersion && encoded[0] != intentRecordVersion {
		return false
	}
	nameStart := ownerStart + int(encoded[ownerStart-3])
	prefixEnd := nameStart + min(int(binary.BigEndian.Uint16(encoded[ownerStart-2:])), maxScopePrefixSize)
	return prefixEnd <= len(encoded) && (string(encoded[ownerStart:nameStart]) != a.Owner ||
		a.Scope != ScopeReference && !a.includesReference(Reference{Name: string(encoded[nameStart:prefixEnd])}))
}

// WidenScope returns the audience of all private references of the same owner.
func (a Audience) WidenScope() Audience { return Audience{Owner: a.Owner} }
