package gateway

import (
	"context"

	"github.com/vanterra/gimbal/internal/blob"
)

// maxReferenceSearchCount sizes Gateway.referenceSearches.
const maxReferenceSearchCount = 4

// ReferenceFinder is liveness.LookUpReference.
type ReferenceFinder func(ctx context.Context, id blob.ID, reference blob.Reference) (expiresAt int64, err error)
