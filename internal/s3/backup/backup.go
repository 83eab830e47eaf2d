// Package backup keeps copies of an SQLite catalog in the cluster, where a listing finds them without the catalog. A copy
// is compressed with zstd, encrypted with age and cut into parts. Each part is a record of the catalog.
package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const (
	timeLayout = "2006-01-02T15:04:05.000Z"
	// lastPartSuffix follows the index of the last part, which holds none of the copy and is stored after all others.
	lastPartSuffix = "-last"
)

// Backup is one copy of a catalog.
type Backup struct {
	CatalogID string
	Time      time.Time
	// Parts maps the index of each known part to its reference.
	Parts map[int]catalog.Reference
	// partCount is 0 unless the last part is known.
	partCount int
}

// GetName returns the name by which an operator selects b.
func (b *Backup) GetName() string { return b.CatalogID + "/" + b.Time.UTC().Format(timeLayout) }

// IsComplete reports whether b has all its parts.
func (b *Backup) IsComplete() bool { return b.partCount > 0 && len(b.Parts) == b.partCount }

func (b *Backup) formatPartName(index int, isLast bool) string {
	value := fmt.Sprintf("%s/%d", b.Time.UTC().Format(timeLayout), index)
	if isLast {
		value += lastPartSuffix
	}
	return catalog.Record{CatalogID: b.CatalogID, Kind: catalog.BackupRecord, Value: value}.GetName()
}

// groupParts returns the backups of which references has a part, the oldest first.
func groupParts(references []catalog.Reference) []*Backup {
	backups := map[string]*Backup{}
	for _, reference := range references {
		record, _ := catalog.ParseRecord(reference)
		timeText, indexText, _ := strings.Cut(record.Value, "/")
		indexText, isLast := strings.CutSuffix(indexText, lastPartSuffix)
		creationTime, timeErr := time.Parse(timeLayout, timeText)
		index, indexErr := strconv.Atoi(indexText)
		if record.Kind != catalog.BackupRecord || timeErr != nil || indexErr != nil {
			continue
		}
		backup := &Backup{CatalogID: record.CatalogID, Time: creationTime, Parts: map[int]catalog.Reference{}}
		backup = cmp.Or(backups[backup.GetName()], backup)
		backups[backup.GetName()], backup.Parts[index] = backup, reference
		if isLast {
			backup.partCount = index + 1
		}
	}
	return slices.SortedFunc(maps.Values(backups), func(a, b *Backup) int { return a.Time.Compare(b.Time) })
}

// ListBackups returns the complete backups of all catalogs in the cluster, the oldest first.
func ListBackups(ctx context.Context, service *client.Client) ([]*Backup, error) {
	var records []client.ListedReference
	err := service.ListReferences(ctx, func(page []client.ListedReference) error {
		for _, listed := range page {
			if listed.IsLive && listed.Owner == catalog.RecordOwner {
				records = append(records, listed)
			}
		}
		return nil
	})
	return selectCompleteBackups(records), err
}

// selectCompleteBackups also accepts a backup whose marker is missing, if a short part shows its end. The markers of d74b435e
// refer to the empty blob, which a takedown of any empty file deletes.
func selectCompleteBackups(records []client.ListedReference) []*Backup {
	var parts []catalog.Reference
	sizes := map[string]int64{}
	for _, listed := range records {
		parts, sizes[listed.Reference] = append(parts, catalog.Reference{Name: listed.Reference, BlobID: listed.ID, Owner: listed.Owner}), listed.Size
	}
	backups := groupParts(parts)
	for _, backup := range backups {
		markerIndex := len(backup.Parts)
		if last, isKnown := backup.Parts[markerIndex-1]; backup.partCount == 0 && isKnown && sizes[last.Name] < partSize {
			backup.Parts[markerIndex], backup.partCount = catalog.Reference{}, markerIndex+1
		}
	}
	return slices.DeleteFunc(backups, func(backup *Backup) bool { return !backup.IsComplete() })
}
