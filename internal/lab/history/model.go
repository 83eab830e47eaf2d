package history

import (
	"net/http"
	"slices"
	"time"
)

// reference identifies a reference of one blob.
type reference struct{ owner, name string }

// format1Reference is the single public reference of a blob that was stored in format 1.
var format1Reference = reference{}

// write is an operation other than a read, with what the history tells of its effect.
type write struct {
	*Operation
	// targets are the references on one of which it acts. A DeleteAll acts on every reference.
	targets []reference
	// mayHaveEffect is false if the write certainly changed no live reference.
	mayHaveEffect bool
	// keepsPrivate means that it omits the visibility while its reference is certainly live and private.
	keepsPrivate bool
}

// Model bounds the state of one blob's references at any time, from the writes of that blob.
//
// Clients see neither the order of concurrent writes nor the outcome of failed ones, and reads may be
// stale. So a method named find returns a write that guarantees a condition in every possible order,
// and a method named may reports whether some order allows it.
type Model []*write

// NewModel takes the operations on one blob. One that is still running needs Status 0 and an End in the future.
func NewModel(operations []*Operation) Model {
	var m Model
	for _, o := range operations {
		if !o.Kind.IsRead() {
			m = append(m, &write{Operation: o})
		}
	}
	for _, w := range m {
		w.targets = m.resolveTargets(w)
	}
	for _, w := range m {
		w.mayHaveEffect = w.HasSucceeded() || w.Kind != AddReference && w.IsUnknown() && !w.IsUnsent
	}
	for _, w := range m {
		w.keepsPrivate = w.OmitsVisibility && w.Status != 0 && m.findConflictingWrite(w) != nil
	}
	// A failed AddReference has an effect only if its caller could read the blob, maybe through another one.
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, w := range m {
			if !w.mayHaveEffect && w.IsUnknown() && !w.IsUnsent && m.mayBeReadable(w.Operation, newReadWindow(w.Operation)) {
				w.mayHaveEffect, hasChanged = true, true
			}
		}
	}
	return m
}

// resolveTargets applies the rule that a request without a name acts on the format 1 reference while
// its caller has no record of its own.
func (m Model) resolveTargets(w *write) []reference {
	own := reference{w.Owner, w.Reference}
	switch {
	case w.Format == 1:
		return []reference{format1Reference}
	case w.Reference != "" || own == format1Reference || w.Format == 2 && (w.Kind.IsCreation() || w.Kind == Publish):
		return []reference{own}
	}
	var mayHaveFormat1Record, mayHaveOwnRecord, hasOwnRecord bool
	for _, other := range m {
		if other == w || !other.Start.Before(w.End) {
			continue
		}
		mayHaveFormat1Record = mayHaveFormat1Record || other.Kind == Put && other.Format != 2 && other.Reference == ""
		if other.Format == 1 || (reference{other.Owner, other.Reference}) != own {
			continue
		}
		mayHaveOwnRecord = mayHaveOwnRecord || other.Kind.IsCreation() || other.Kind == Delete
		hasOwnRecord = hasOwnRecord ||
			other.Format == 2 && other.Kind.IsCreation() && other.HasSucceeded() && other.End.Before(w.Start)
	}
	switch {
	case w.Format == 2 && (hasOwnRecord || !mayHaveFormat1Record):
		return []reference{own}
	case w.Format == 2 && !mayHaveOwnRecord:
		return []reference{format1Reference}
	}
	return []reference{own, format1Reference}
}

func (w *write) mayActOn(r reference) bool {
	return w.Kind == DeleteAll || slices.Contains(w.targets, r)
}

func (w *write) actsOn(r reference) bool {
	return w.Kind == DeleteAll || len(w.targets) == 1 && w.targets[0] == r
}

func (w *write) mayShareTarget(other *write) bool {
	return other.Kind == DeleteAll || slices.ContainsFunc(other.targets, w.mayActOn)
}

func (w *write) hasTTLParameter() bool { return w.Kind.IsCreation() || w.Kind == Extend }

func (w *write) mayPublish() bool {
	return w.Kind == Publish || w.Kind.IsCreation() && !w.IsPrivate && !w.keepsPrivate
}

func (w *write) isPublishing() bool { return w.mayPublish() && !w.OmitsVisibility }

func (m Model) excludeWrite(w *write) Model {
	return slices.DeleteFunc(slices.Clone(m), func(other *write) bool { return other == w })
}

// hasFollowing reports whether a write that matches may have changed the reference of earlier before end.
func (m Model) hasFollowing(earlier *write, end time.Time, matches func(*write) bool) bool {
	return slices.ContainsFunc(m, func(w *write) bool {
		return w.mayHaveEffect && matches(w) && w.mayShareTarget(earlier) && w.Start.Before(end) && w.End.After(earlier.Start)
	})
}

// isLiveThrough reports whether the certificate of w guarantees that its reference is live until end.
// The effect of o is ignored.
func (m Model) isLiveThrough(w *write, end time.Time, o *Operation) bool {
	c := w.Certificate
	return c != nil && c.Error == "" && c.isLiveAt(end) &&
		!m.hasFollowing(w, end, func(later *write) bool { return later.Kind.IsDeletion() && later.Operation != o })
}

// findSavingWrite returns the write with the latest expiry among those that match and whose certificate
// guarantees that their reference is live throughout o, or nil.
func (m Model) findSavingWrite(o *Operation, matches func(*write) bool) (found *Operation) {
	for _, w := range m {
		if !w.End.Before(o.Start) || !m.isLiveThrough(w, o.End, o) || !matches(w) {
			continue
		}
		if w.Certificate.ExpiresAt == nil {
			return w.Operation
		}
		if found == nil || w.Certificate.isLiveAt(*found.Certificate.ExpiresAt) {
			found = w.Operation
		}
	}
	return found
}

// findReadableWrite returns a write that guarantees that the caller of o can read the blob until end, or nil.
// Either it precedes o, or another one guarantees that until it has ended.
func (m Model) findReadableWrite(o *Operation, end time.Time) *Operation {
	for _, w := range m {
		if w.End.Before(end) && m.isLiveThrough(w, end, o) && (o.mayUse(reference{w.Owner, w.Reference}) || m.isPublic(w)) &&
			(w.End.Before(o.Start) || m.findReadableWrite(o, w.End) != nil) {
			return w.Operation
		}
	}
	return nil
}

// findSavingWriteOfReference returns a write that guarantees that the reference of w is live throughout w, or nil.
func (m Model) findSavingWriteOfReference(w *write) *Operation {
	return m.findSavingWrite(w.Operation, func(earlier *write) bool {
		return w.Kind == DeleteAll || len(earlier.targets) == 1 && w.actsOn(earlier.targets[0])
	})
}

// findConflictingWrite returns a write that guarantees that the reference of the creation w is live with
// the other visibility throughout w, or nil.
func (m Model) findConflictingWrite(w *write) *Operation {
	return m.findSavingWrite(w.Operation, func(earlier *write) bool {
		if len(earlier.targets) != 1 || !w.actsOn(earlier.targets[0]) {
			return false
		}
		if w.IsPrivate {
			return m.isPublic(earlier)
		}
		return earlier.IsPrivate && !m.hasFollowing(earlier, w.End, func(w *write) bool { return w.Kind == Publish })
	})
}

// isPublic reports whether the certificate of w is certainly of a public reference.
func (m Model) isPublic(w *write) bool {
	if w.Kind.IsCreation() && !w.OmitsVisibility || w.Kind == Publish {
		return w.isPublishing()
	}
	return !slices.ContainsFunc(w.targets, func(r reference) bool { return m.mayBePrivate(r, newWriteWindow(w)) })
}

// window is the span of an operation. It may miss the writes that ended after staleLimit.
type window struct{ staleLimit, start, end time.Time }

func newReadWindow(o *Operation) window { return window{o.Start.Add(-DeletionDelay), o.Start, o.End} }

func newWriteWindow(w *write) window { return window{w.Start, w.Start, w.End} }

// hasCancelled reports whether w has certainly removed its reference, or any failed write of it.
func (w *write) hasCancelled() bool {
	return w.Kind.IsDeletion() && (w.HasSucceeded() || w.Status == http.StatusNotFound && w.Format == 2)
}

// hasCurrent reports whether a write that matches may still determine the state of r in the window:
// no deletion, and no successful write for which overrides is true, certainly lies between the two.
func (m Model) hasCurrent(r reference, span window, matches, overrides func(*write) bool) bool {
	return slices.ContainsFunc(m, func(w *write) bool {
		return w.mayHaveEffect && w.Start.Before(span.end) && w.mayActOn(r) && matches(w) &&
			!slices.ContainsFunc(m, func(later *write) bool {
				return w.End.Before(later.Start) && later.End.Before(span.staleLimit) && later.actsOn(r) &&
					(later.hasCancelled() || overrides != nil && later.HasSucceeded() && overrides(later))
			})
	})
}

// mayOutlast reports whether w may have given its reference a life that lasts into the window.
func (w *write) mayOutlast(span window) bool {
	return !w.Kind.IsDeletion() && (w.Certificate == nil && w.hasTTLParameter() ||
		w.Certificate != nil && w.Certificate.isLiveAt(span.start.Add(-expiryTolerance)))
}

func (m Model) mayBeLive(r reference, span window) bool {
	return m.hasCurrent(r, span, func(w *write) bool { return w.Kind.IsCreation() }, nil) &&
		m.hasCurrent(r, span, func(w *write) bool { return w.mayOutlast(span) }, nil)
}

func (m Model) mayBePublic(r reference, span window) bool {
	isPrivate := func(w *write) bool { return w.IsPrivate }
	// A failed Publish keeps the expiry of the private reference.
	mayOutlast := func(w *write) bool {
		return !w.IsPrivate && w.mayOutlast(span) || w.Kind == Publish && !w.HasSucceeded()
	}
	return m.mayBeLive(r, span) && m.hasCurrent(r, span, (*write).mayPublish, isPrivate) &&
		m.hasCurrent(r, span, mayOutlast, isPrivate)
}

func (m Model) mayBePrivate(r reference, span window) bool {
	return m.hasCurrent(r, span, func(w *write) bool { return w.IsPrivate }, (*write).isPublishing)
}

func (m Model) hasReference(matches func(reference) bool) bool {
	return slices.ContainsFunc(m, func(w *write) bool {
		return w.Kind.IsCreation() && slices.ContainsFunc(w.targets, matches)
	})
}

func (m Model) mayHaveLiveReference(span window) bool {
	return m.hasReference(func(r reference) bool { return m.mayBeLive(r, span) })
}

// mayBeReadable reports whether the caller of o may be served in the window.
func (m Model) mayBeReadable(o *Operation, span window) bool {
	return m.hasReference(func(r reference) bool {
		return o.mayUse(r) && m.mayBeLive(r, span) || m.mayBePublic(r, span)
	})
}

// mayBeLiveDuring reports whether writes other than w may have made its reference live.
func (m Model) mayBeLiveDuring(w *write) bool {
	return w.Kind.IsCreation() ||
		slices.ContainsFunc(w.targets, func(r reference) bool { return m.excludeWrite(w).mayBeLive(r, newWriteWindow(w)) })
}

// mayBePermanent reports whether w or another write may have removed the expiry of w's reference.
func (m Model) mayBePermanent(w *write) bool {
	isPermanent := func(w *write) bool { return w.hasTTLParameter() && w.TTL == 0 }
	return slices.ContainsFunc(w.targets, func(r reference) bool {
		return m.hasCurrent(r, newWriteWindow(w), isPermanent, nil)
	})
}

// mayConflict reports whether the creation w may get 409. Without a visibility, that needs another reference of its owner
// which may be live and private, while its own may be absent.
func (m Model) mayConflict(w *write) bool {
	if !w.OmitsVisibility {
		return m.mayHaveOtherVisibility(w)
	}
	span := newWriteWindow(w)
	return m.findSavingWriteOfReference(w) == nil && slices.ContainsFunc(m, func(other *write) bool {
		r := reference{other.Owner, other.Reference}
		return other.Owner == w.Owner && other.Reference != w.Reference && m.mayBeLive(r, span) && m.mayBePrivate(r, span)
	})
}

// findPrivateContent returns a write that requires 409 for the creation w, or nil. That needs a w without a visibility, whose
// own reference is not live, while its owner certainly reads the blob through another one and the public cannot.
func (m Model) findPrivateContent(w *write) *Operation {
	others, span := m.excludeWrite(w), newReadWindow(w.Operation)
	if !w.OmitsVisibility || w.Format != 2 || !w.HasFormat3 || others.mayBeReadable(anonymousRead, span) || others.mayBeLive(reference{w.Owner, w.Reference}, span) {
		return nil
	}
	return others.findSavingWrite(w.Operation, func(earlier *write) bool { return earlier.Owner == w.Owner })
}

// mayHaveOtherVisibility reports whether the reference of the creation w may be live with the other visibility.
func (m Model) mayHaveOtherVisibility(w *write) bool {
	span := newWriteWindow(w)
	return slices.ContainsFunc(w.targets, func(r reference) bool {
		if w.IsPrivate {
			return m.mayBePublic(r, span)
		}
		return m.excludeWrite(w).mayBeLive(r, span) && m.mayBePrivate(r, span)
	})
}

// findLastDeletion returns the last deletion that a read in the window cannot miss, or nil.
func (m Model) findLastDeletion(span window) (found *Operation) {
	for _, w := range m {
		if w.hasCancelled() && w.End.Before(span.staleLimit) && (found == nil || w.End.After(found.End)) {
			found = w.Operation
		}
	}
	return found
}
