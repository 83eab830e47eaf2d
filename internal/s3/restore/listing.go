package restore

import (
	"context"
	"database/sql"
	"errors"
	"net/textproto"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/blob"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const (
	deletedKeyPrefix = "s3-deleted-key/"
	unnamedPageSize  = 1000
)

// referenceState says what the catalog knows of a listed reference.
type referenceState int

const (
	stateUnknown referenceState = iota
	// stateRelated marks a reference of the same write as a row or garbage, whose content needs it no longer. That attributes
	// the names of 81d8f49, which contain no catalog ID.
	stateRelated
	// stateNamed marks a reference that a row names, or that is queued for its deletion.
	stateNamed
)

// listedReference is a retention reference or a grant in the cluster.
type listedReference struct {
	catalog.Reference
	isPublic bool
	state    referenceState
}

// listing is one complete listing of the cluster. The references of objects are in a temporary database, since they may
// not fit in memory. Its methods must not be called concurrently.
type listing struct {
	database *sql.DB
	// scratch spans the database's life. SQLite spills it into the file.
	scratch    *sql.Tx
	statements map[string]*sql.Stmt
	// records has the live references of catalog.RecordOwner.
	records []catalog.Reference
	// deletedKeys has an element for the record of each deleted access key.
	deletedKeys map[deletedKey]bool
}

type deletedKey struct{ owner, accessKey string }

// fetchListing keeps its database in an unlinked file in directory. The caller must close the result.
func fetchListing(ctx context.Context, lister Lister, directory string) (_ *listing, err error) {
	l := &listing{statements: map[string]*sql.Stmt{}, deletedKeys: map[deletedKey]bool{}}
	if err := l.openDatabase(directory); err != nil {
		return nil, err
	}
	err = lister.ListReferences(ctx, func(page []client.ListedReference) (err error) {
		for index := 0; index < len(page) && err == nil; index++ {
			err = l.addReference(page[index])
		}
		return err
	})
	if err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

func (l *listing) openDatabase(directory string) error {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, "listing-*.tmp")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	address := url.URL{Scheme: "file", Path: file.Name(), RawQuery: "_pragma=journal_mode(OFF)&_pragma=synchronous(OFF)&_pragma=cache_size(-262144)"}
	if l.database, err = sql.Open("sqlite", address.String()); err != nil {
		return err
	}
	if l.scratch, err = l.database.Begin(); err != nil {
		return errors.Join(err, l.database.Close())
	}
	if _, err := l.runStatement(`CREATE TABLE listed (blob_id BLOB, owner TEXT, name TEXT, is_public BOOLEAN, is_live BOOLEAN,
		state INTEGER, PRIMARY KEY (blob_id, name, owner)) WITHOUT ROWID`); err != nil {
		l.close()
		return err
	}
	return nil
}

func (l *listing) close() {
	_ = l.scratch.Rollback()
	_ = l.database.Close()
}

func (l *listing) prepareStatement(text string) (statement *sql.Stmt, err error) {
	if statement = l.statements[text]; statement == nil {
		statement, err = l.scratch.Prepare(text)
		l.statements[text] = statement
	}
	return statement, err
}

// runStatement returns the number of rows that it has changed.
func (l *listing) runStatement(text string, arguments ...any) (int64, error) {
	statement, err := l.prepareStatement(text)
	if err != nil {
		return 0, err
	}
	result, err := statement.Exec(arguments...)
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}

func (l *listing) addReference(listed client.ListedReference) error {
	if accessKey, isDeletedKey := strings.CutPrefix(listed.Reference, deletedKeyPrefix); isDeletedKey {
		l.deletedKeys[deletedKey{listed.Owner, accessKey}] = true
	} else if listed.Owner == catalog.RecordOwner && listed.IsLive {
		l.records = append(l.records, catalog.Reference{Name: listed.Reference, BlobID: listed.ID, Owner: listed.Owner})
	} else if _, isValid := catalog.ParseName(listed.Reference); isValid {
		_, err := l.runStatement("INSERT OR REPLACE INTO listed VALUES (?, ?, ?, ?, ?, ?)",
			listed.ID[:], listed.Owner, listed.Reference, listed.Visibility == client.Public, listed.IsLive, stateUnknown)
		return err
	}
	return nil
}

// getClusterOwner returns the owner under which the cluster has the references of owner. HTTP trims the header that names it.
func getClusterOwner(owner string) string { return textproto.TrimString(owner) }

// markName raises the state of every reference with the blob and the name of reference.
func (l *listing) markName(reference catalog.Reference, state referenceState) error {
	_, err := l.runStatement("UPDATE listed SET state = ?1 WHERE blob_id = ?2 AND name = ?3 AND state < ?1", state, reference.BlobID[:], reference.Name)
	return err
}

// markRelated raises the state of the references that 81d8f49 has derived from the same write as reference. It gave
// s3/NAME the successors s3/NAME/1, s3/NAME/2 and so on at each change of visibility.
func (l *listing) markRelated(reference catalog.Reference, state referenceState) error {
	name, isValid := catalog.ParseName(reference.Name)
	if !isValid || name.CatalogID != "" && (name.IsGrant || name.Sequence > 0) {
		return nil
	}
	_, err := l.runStatement(`UPDATE listed SET state = ?1 WHERE blob_id = ?2 AND owner = ?3 AND name >= ?4 AND name < ?4 || '0'
		AND state < ?1`, state, reference.BlobID[:], getClusterOwner(reference.Owner), "s3/"+name.Random)
	return err
}

// markMigrated raises to stateRelated the references of 81d8f49 from which the catalog with catalogID has derived a live
// retention reference.
func (l *listing) markMigrated(catalogID string) error {
	_, err := l.runStatement(`UPDATE listed SET state = ?1 WHERE state < ?1 AND EXISTS (SELECT 1 FROM listed AS derived
		WHERE derived.blob_id = listed.blob_id AND derived.owner = listed.owner AND derived.is_live
		AND derived.name = 's3/' || ?2 || '/0-' || substr(listed.name, 4, instr(substr(listed.name, 4) || '/', '/') - 1))`,
		stateRelated, catalogID)
	return err
}

// markNamed sets stateNamed if reference is listed with the given visibility, and reports whether it is then live.
func (l *listing) markNamed(reference catalog.Reference, isPublic bool) (isLive bool, _ error) {
	const update = "UPDATE listed SET state = ? WHERE blob_id = ? AND owner = ? AND name = ? AND is_public = ? AND is_live = ?"
	for _, isLive := range []bool{true, false} {
		rowCount, err := l.runStatement(update, stateNamed, reference.BlobID[:], getClusterOwner(reference.Owner), reference.Name, isPublic, isLive)
		if rowCount > 0 || err != nil {
			return isLive, err
		}
	}
	return false, nil
}

// hasPrivateSuccessor reports whether 81d8f49 has withdrawn the object of its public reference grant. It stored a private
// reference with a higher number at once, but deleted grant only after a delay.
func (l *listing) hasPrivateSuccessor(grant catalog.Reference) (isFound bool, _ error) {
	statement, err := l.prepareStatement(`SELECT EXISTS (SELECT 1 FROM listed WHERE blob_id = ?1 AND owner = ?2 AND NOT is_public
		AND name > ?3 AND name < ?3 || ':' AND CAST(substr(name, length(?3) + 1) AS INTEGER) > CAST(substr(?4, length(?3) + 1) AS INTEGER))`)
	if name, _ := catalog.ParseName(grant.Name); err == nil {
		err = statement.QueryRow(grant.BlobID[:], getClusterOwner(grant.Owner), "s3/"+name.Random+"/", grant.Name).Scan(&isFound)
	}
	return isFound, err
}

// hasLiveReference reports whether any object of owner keeps the blob id.
func (l *listing) hasLiveReference(id blob.ID, owner string) (isFound bool, _ error) {
	statement, err := l.prepareStatement("SELECT EXISTS (SELECT 1 FROM listed WHERE blob_id = ? AND owner = ? AND is_live)")
	if err == nil {
		err = statement.QueryRow(id[:], getClusterOwner(owner)).Scan(&isFound)
	}
	return isFound, err
}

// isListedAsPublic reports whether reference is live and public.
func (l *listing) isListedAsPublic(reference catalog.Reference) (isFound bool, _ error) {
	statement, err := l.prepareStatement("SELECT EXISTS (SELECT 1 FROM listed WHERE blob_id = ? AND name = ? AND owner = ? AND is_live AND is_public)")
	if err == nil {
		err = statement.QueryRow(reference.BlobID[:], reference.Name, getClusterOwner(reference.Owner)).Scan(&isFound)
	}
	return isFound, err
}

// visitUnnamed calls visit with each page of the references that lack stateNamed.
func (l *listing) visitUnnamed(visit func([]listedReference) error) error {
	rows, err := l.scratch.Query("SELECT blob_id, owner, name, is_public, state FROM listed WHERE state < ?", stateNamed)
	if err != nil {
		return err
	}
	defer rows.Close()
	var page []listedReference
	for rows.Next() {
		var listed listedReference
		var id sql.RawBytes
		if err := rows.Scan(&id, &listed.Owner, &listed.Name, &listed.isPublic, &listed.state); err != nil {
			return err
		}
		listed.BlobID = blob.ID(id)
		if page = append(page, listed); len(page) == unnamedPageSize {
			if err := visit(page); err != nil {
				return err
			}
			page = page[:0]
		}
	}
	if err := rows.Err(); err != nil {
		return err
	}
	return visit(page)
}
