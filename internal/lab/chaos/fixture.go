package chaos

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/lab/history"
	"github.com/vanterra/gimbal/internal/site"
)

// fixture has the blobs of one phase, which no other client uses. They belong to credentialOwner, and are the files of a private site.
type fixture struct {
	credential, siteID string
	files              [][]byte
}

// request is an operation on the blob with this content.
type request struct {
	operation history.Operation
	content   []byte
}

// newProbeContent returns content that no other blob has.
func (s *scheduler) newProbeContent(size int) []byte {
	s.probeCount++
	return s.workload.generateContent(testBlob{index: -s.probeCount, size: size})
}

// createFixture creates a credential, and stores the manifest of fileCount files but not the files.
func (s *scheduler) createFixture(ctx context.Context, fileCount int) (f fixture, err error) {
	if f.credential, err = s.createCredential(ctx); err != nil {
		return f, err
	}
	manifest := site.Manifest{Files: map[string]site.File{}}
	for range fileCount {
		content := s.newProbeContent(probeSize + s.random.IntN(4*probeSize))
		id := blob.ID(blob.Sum(content))
		f.files = append(f.files, content)
		manifest.Files[id.String()] = site.File{BlobID: id, Size: int64(len(content)), ContentType: "application/octet-stream"}
	}
	encoded, err := manifest.Encode()
	if err != nil {
		return f, err
	}
	f.siteID = blob.ID(blob.Sum(encoded)).String()
	return f, s.workload.sendWrites(ctx, []request{{f.newWrite(history.Put, f.getSiteReference(), true), encoded}})
}

func (f fixture) getSiteReference() string { return history.SitePrefix + f.siteID }

// newWrite returns a write for the first gateway.
func (f fixture) newWrite(kind history.Kind, reference string, isPrivate bool) history.Operation {
	return history.Operation{Kind: kind, Owner: credentialOwner, Credential: f.credential, Reference: reference, IsPrivate: isPrivate}
}

// newRead returns a read with the stored token or, if claim is set, with a signed one.
func (f fixture) newRead(claim history.Claim) history.Operation {
	read := history.Operation{Kind: history.Get, Owner: credentialOwner, Credential: f.credential, Claim: claim}
	if claim == history.ClaimsSite {
		read.SiteID = f.siteID
	}
	return read
}

// listReads returns a read by each kind of caller: the public, another owner, a stored token and each kind of signed token.
func (f fixture) listReads() []history.Operation {
	return []history.Operation{
		{Kind: history.Get}, {Kind: history.Get, Owner: getOwnerName(0)},
		f.newRead(""), f.newRead(history.ClaimsNoBlob), f.newRead(history.ClaimsBlob), f.newRead(history.ClaimsSite),
	}
}

// sendWrites returns an error unless each of writes succeeds, in any order.
func (w *workload) sendWrites(ctx context.Context, writes []request) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readerCount)
	for _, write := range writes {
		group.Go(func() error {
			if o := w.sendUntilAnswered(ctx, write.operation, write.content, nil); !o.HasSucceeded() {
				return fmt.Errorf("%s of blob %s got status %d: %s%s", o.Kind, o.BlobID, o.Status, o.Error, o.Message)
			}
			return nil
		})
	}
	return group.Wait()
}
