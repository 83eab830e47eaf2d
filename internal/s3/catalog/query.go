package catalog

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/versity/versitygw/s3err"

	"github.com/vanterra/gimbal/internal/blob"
)

const (
	// queryTimeout bounds one transaction.
	queryTimeout = 30 * time.Second
	// readTimeout bounds one query outside a transaction. It covers the pings of two dead connections and a new one.
	readTimeout = 5 * time.Second
)

// querier is a Catalog, whose queries see the latest commit, or a transaction.
type querier interface {
	limitQuery(ctx context.Context) (context.Context, context.CancelFunc)
	runQuery(ctx context.Context, query string, arguments []any) (*sql.Rows, error)
}

// row lists the destinations of its columns, which are also the arguments that insert it.
type row[T any] interface {
	*T
	getColumns() []any
}

// limitQuery sets no timeout on SQLite, where a read waits for no server, and watching a context takes three goroutines.
func (c *Catalog) limitQuery(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.isPostgres {
		return context.WithTimeout(ctx, readTimeout)
	}
	return context.WithoutCancel(ctx), func() {}
}

func (c *Catalog) runQuery(ctx context.Context, query string, arguments []any) (*sql.Rows, error) {
	statement, isPrepared := c.statements.Load(query)
	if !isPrepared {
		prepared, err := c.reader.PrepareContext(ctx, query)
		if err != nil {
			return nil, err
		}
		if statement, isPrepared = c.statements.LoadOrStore(query, prepared); isPrepared {
			prepared.Close()
		}
	}
	return statement.(*sql.Stmt).QueryContext(ctx, arguments...)
}

// unavailableError is answered with 503, and shows its cause only to the log.
type unavailableError struct {
	s3err.APIError
	cause error
}

func (e unavailableError) Error() string { return e.cause.Error() }
func (e unavailableError) Unwrap() error { return e.cause }

// IsUnavailable reports whether err is a failure of the database, not a refusal.
func IsUnavailable(err error) bool {
	_, isUnavailable := errors.AsType[unavailableError](err)
	return isUnavailable
}

// convertError makes *err an S3 error.
func convertError(err *error) {
	if _, isConverted := errors.AsType[s3err.S3Error](*err); *err != nil && !isConverted {
		*err = unavailableError{s3err.APIError{
			Code: "ServiceUnavailable", Description: "The catalog failed.", HTTPStatusCode: http.StatusServiceUnavailable,
		}, *err}
	}
}

func queryRows[T any, P row[T]](
	ctx context.Context, source querier, query string, arguments ...any,
) (results []T, err error) {
	defer convertError(&err)
	arguments = encodeArguments(arguments) // This copies the strings, whose buffers the caller may reuse after a timeout.
	if c, isCatalog := source.(*Catalog); isCatalog && c.isPostgres && isPrompt(ctx) {
		return runPromptly(ctx, c.lookups, func(ctx context.Context) ([]T, error) { return scanRows[T, P](ctx, c, query, arguments) })
	}
	return scanRows[T, P](ctx, source, query, arguments)
}

func scanRows[T any, P row[T]](ctx context.Context, source querier, query string, arguments []any) ([]T, error) {
	ctx, cancel := source.limitQuery(ctx)
	defer cancel()
	if c, isCatalog := source.(*Catalog); isCatalog && c.isPooled.Load() {
		return scanPooledRows[T, P](ctx, c, query, arguments)
	}
	rows, err := source.runQuery(ctx, query, arguments)
	if err != nil {
		return nil, fmt.Errorf("query the catalog: %w", err)
	}
	return decodeRows[T, P](rows)
}

// decodeRows reads and closes rows.
func decodeRows[T any, P row[T]](rows *sql.Rows) (results []T, _ error) {
	defer rows.Close()
	for rows.Next() {
		results = append(results, *new(T))
		columns := P(&results[len(results)-1]).getColumns()
		for i, column := range columns {
			switch column.(type) {
			case *time.Time, *blob.ID, jsonColumn:
				columns[i] = columnScanner{column}
			}
		}
		if err := rows.Scan(columns...); err != nil {
			return nil, fmt.Errorf("read a row of the catalog: %w", err)
		}
	}
	if err := rows.Err(); err != nil {
		return nil, err
	}
	return results, nil
}

// queryRow returns the first row, or nil and missing if there is none.
func queryRow[T any, P row[T]](
	ctx context.Context, source querier, missing error, query string, arguments ...any,
) (*T, error) {
	results, err := queryRows[T, P](ctx, source, query, arguments...)
	if err != nil {
		return nil, err
	} else if len(results) == 0 {
		return nil, missing
	}
	return &results[0], nil
}

// number is a row of one integer.
type number int64

func (n *number) getColumns() []any { return []any{(*int64)(n)} }

// jsonColumn holds a pointer to a value that is stored as JSON.
type jsonColumn struct{ pointer any }

// columnScanner decodes what encodeArguments has encoded.
type columnScanner struct{ destination any }

func (s columnScanner) Scan(source any) error {
	content, _ := source.([]byte)
	switch destination := s.destination.(type) {
	case *time.Time:
		milliseconds, _ := source.(int64)
		*destination = time.UnixMilli(milliseconds).UTC()
	case *blob.ID:
		if len(content) != len(destination) {
			return fmt.Errorf("blob ID has %d bytes, expected %d", len(content), len(destination))
		}
		*destination = blob.ID(content)
	case jsonColumn:
		return json.Unmarshal(content, destination.pointer)
	}
	return nil
}

// encodeArguments converts arguments, in place, to the column types of the schema.
func encodeArguments(arguments []any) []any {
	for i, argument := range arguments {
		switch value := argument.(type) {
		case string:
			arguments[i] = []byte(value)
		case *string:
			arguments[i] = []byte(*value)
		case time.Time:
			arguments[i] = value.UnixMilli()
		case *time.Time:
			arguments[i] = value.UnixMilli()
		case *blob.ID:
			arguments[i] = value[:]
		case jsonColumn:
			arguments[i], _ = json.Marshal(value.pointer) // Every such type can be encoded.
		}
	}
	return arguments
}
