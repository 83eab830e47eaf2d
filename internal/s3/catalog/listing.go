package catalog

import (
	"bytes"
	"context"
	"encoding/xml"
	"strings"
)

// MaxKeySize is S3's limit on the bytes of an object's key.
const MaxKeySize = 1024

// maxPageKeysSize bounds the XML of a page's keys. versitygw refuses to send a document above 4 MiB.
const maxPageKeysSize = 3 << 20

// Position is a point in a listing. UploadID orders the uploads of one key; if it is empty, they all precede the point.
type Position struct{ Key, UploadID string }

// Query selects a page of a listing.
type Query struct {
	Prefix, Delimiter string
	// After is the last entry of the previous page.
	After Position
	Limit int
	// IsPublicOnly omits private objects, also from the common prefixes and the Next of the page.
	IsPublicOnly bool
}

// Page holds up to Query.Limit rows and common prefixes together.
type Page[T any] struct {
	Rows     []T
	Prefixes []string
	// Next is the After of the next page, if IsTruncated.
	Next        Position
	IsTruncated bool
}

func (s Summary) getPosition() Position { return Position{Key: s.Key} }
func (u Upload) getPosition() Position  { return Position{u.Key, u.ID} }

// getSuccessor returns the lowest position that follows p.
func (p Position) getSuccessor() Position {
	if p.UploadID == "" {
		return Position{Key: p.Key + "\x00"}
	}
	return Position{p.Key, p.UploadID + "\x00"}
}

// getPrefixEnd returns a string that follows every key with prefix, and no greater key.
func getPrefixEnd(prefix string) string {
	end := []byte(prefix)
	for i := len(end) - 1; i >= 0; i-- {
		if end[i]++; end[i] != 0 {
			return string(end[:i+1])
		}
	}
	return strings.Repeat("\xff", MaxKeySize+1)
}

// getCommonPrefix returns the common prefix that stands for key, or "".
func (q Query) getCommonPrefix(key string) string {
	rest, hasPrefix := strings.CutPrefix(key, q.Prefix)
	if index := strings.Index(rest, q.Delimiter); hasPrefix && q.Delimiter != "" && index >= 0 {
		return key[:len(q.Prefix)+index+len(q.Delimiter)]
	}
	return ""
}

// getNextStart returns the lowest position that neither is p nor shares its common prefix.
func (q Query) getNextStart(p Position) Position {
	if prefix := q.getCommonPrefix(p.Key); prefix != "" {
		return Position{Key: getPrefixEnd(prefix)}
	}
	return p.getSuccessor()
}

// listPage calls scanRows for the first rowCount rows from start. It seeks past each common prefix, so its work
// is proportional to the page, not to the keys under the prefixes.
func listPage[T interface{ getPosition() Position }](
	query Query, scanRows func(start Position, rowCount int) ([]T, error),
) (page Page[T], err error) {
	start := query.getNextStart(query.After)
	if start.Key < query.Prefix {
		start = Position{Key: query.Prefix}
	}
	var encodedKeys bytes.Buffer
	for rowCount, entryCount := query.Limit+1, 0; query.Limit > 0; {
		rows, err := scanRows(start, rowCount)
		if err != nil {
			return page, err
		}
		previousEntryCount := entryCount
		for _, row := range rows {
			prefix := query.getCommonPrefix(row.getPosition().Key)
			switch {
			case prefix != "" && prefix == page.Next.Key:
				continue
			case entryCount == query.Limit || encodedKeys.Len() >= maxPageKeysSize:
				page.IsTruncated = true
				return page, nil
			case prefix != "":
				page.Prefixes, page.Next = append(page.Prefixes, prefix), Position{Key: prefix}
			default:
				page.Rows, page.Next = append(page.Rows, row), row.getPosition()
			}
			_ = xml.EscapeText(&encodedKeys, []byte(page.Next.Key)) // A bytes.Buffer does not fail.
			entryCount++
		}
		if len(rows) < rowCount {
			break
		}
		start = query.getNextStart(page.Next)
		rowCount = min(2*(entryCount-previousEntryCount), query.Limit+1-entryCount)
	}
	return page, nil
}

// ListObjects returns a page of the objects in bucket, in byte order.
func (c *Catalog) ListObjects(ctx context.Context, bucket *Bucket, query Query) (Page[Summary], error) {
	condition := ""
	if query.IsPublicOnly {
		condition = " AND is_public"
	}
	return listPage(query, func(start Position, rowCount int) ([]Summary, error) {
		return queryRows[Summary](ctx, c, `SELECT object_key, size, etag, modified_at FROM objects
			WHERE bucket_id = $1 AND object_key >= $2 AND object_key < $3`+condition+` ORDER BY object_key LIMIT $4`,
			bucket.ID, start.Key, getPrefixEnd(query.Prefix), rowCount)
	})
}

// ListUploads returns a page of the uploads in progress in bucket, ordered by key and ID.
func (c *Catalog) ListUploads(ctx context.Context, bucket *Bucket, query Query) (Page[Upload], error) {
	return listPage(query, func(start Position, rowCount int) ([]Upload, error) {
		return queryRows[Upload](ctx, c, selectUploads+` WHERE bucket_id = $1 AND is_complete = FALSE
			AND (object_key, id) >= ($2, $3) AND object_key < $4 AND expires_at > $5 ORDER BY object_key, id LIMIT $6`,
			bucket.ID, start.Key, start.UploadID, getPrefixEnd(query.Prefix), c.GetEarliestTime(), rowCount)
	})
}
