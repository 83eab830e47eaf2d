package catalog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// ErrNoCatalog means that a location has no catalog, so that Open would create an empty one.
var ErrNoCatalog = errors.New("no catalog exists")

// CheckExists returns ErrNoCatalog unless location has a catalog, of any version. It changes nothing.
func CheckExists(ctx context.Context, location string) error {
	if !IsURL(location) {
		info, err := os.Stat(location)
		if errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
			path, _ := filepath.Abs(location)
			return fmt.Errorf("%w at %s", ErrNoCatalog, path)
		}
		return err
	}
	config, err := parsePostgresURL(location)
	if err != nil {
		return err
	}
	connection, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	var hasSchema bool
	err = connection.QueryRow(ctx, "SELECT to_regclass('access_keys') IS NOT NULL").Scan(&hasSchema)
	if err == nil && !hasSchema {
		return fmt.Errorf("%w in the database %q on %s", ErrNoCatalog, config.Database, config.Host)
	}
	return err
}

var sslModePattern = regexp.MustCompile(`[?&]sslmode=[^&]`)

// parsePostgresURL replaces PostgreSQL's default sslmode, prefer, with verify-full if a host is remote. The catalog
// holds secret keys, and prefer accepts any certificate, or none.
func parsePostgresURL(location string) (*pgx.ConnConfig, error) {
	scheme, rest, _ := strings.Cut(location, "://")
	if !strings.EqualFold(scheme, "postgres") && !strings.EqualFold(scheme, "postgresql") {
		return nil, fmt.Errorf("its URL has the scheme %q, expected postgres:// or the path of a file", scheme)
	}
	config, err := pgx.ParseConfig("postgres://" + rest)
	if err != nil {
		return nil, err
	}
	hasHost := func(matches func(host string, port uint16) bool) bool {
		return matches(config.Host, config.Port) ||
			slices.ContainsFunc(config.Fallbacks, func(other *pgconn.FallbackConfig) bool { return matches(other.Host, other.Port) })
	}
	if !sslModePattern.MatchString(rest) && os.Getenv("PGSSLMODE") == "" && hasHost(isRemoteHost) {
		rest = strings.TrimRight(rest, "?&")
		separator := "?"
		if strings.Contains(rest, "?") {
			separator = "&"
		}
		if config, err = pgx.ParseConfig("postgres://" + rest + separator + "sslmode=verify-full"); err != nil {
			return nil, err
		}
	}
	if config.ConnectTimeout == 0 && hasHost(func(host string, port uint16) bool { return host != config.Host || port != config.Port }) {
		config.ConnectTimeout = hostConnectTimeout
	}
	return config, nil
}

func isRemoteHost(host string, port uint16) bool {
	network, _ := pgconn.NetworkAddress(host, port)
	address, _ := netip.ParseAddr(host) // A name gives the zero address, which is not loopback.
	return network != "unix" && !strings.EqualFold(host, "localhost") && !address.IsLoopback()
}
