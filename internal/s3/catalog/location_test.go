package catalog

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The test only parses the URLs. It opens no connection.
func TestRemotePostgresRequiresAVerifiedCertificateByDefault(t *testing.T) {
	isVerified := func(location string) bool {
		config, err := parsePostgresURL(location)
		require.NoError(t, err)
		for _, attempt := range append(config.Fallbacks, &pgconn.FallbackConfig{Host: config.Host, TLSConfig: config.TLSConfig}) {
			if attempt.TLSConfig == nil || attempt.TLSConfig.InsecureSkipVerify || attempt.TLSConfig.ServerName != attempt.Host {
				return false
			}
		}
		return true
	}
	t.Setenv("PGSSLMODE", "")
	t.Setenv("PGHOST", "variable.invalid")
	for location, expected := range map[string]bool{
		"postgres://gimbal@db.invalid/s3":                         true,
		"postgres://db.invalid/s3?":                               true,
		"postgresql://192.0.2.1:5433/s3?application_name=sslmode": true,
		"postgres://localhost,db.invalid/s3?connect_timeout=1":    true,
		"postgres://localhost/s3?host=db.invalid":                 true,
		"postgres:///s3": true,
		"postgres://db.invalid/s3?sslmode=disable":               false,
		"postgres://db.invalid/s3?search_path=s3&sslmode=prefer": false,
		"postgres://localhost/s3":                                false,
		"postgres://127.0.0.2:5432,[::1]:5432/s3":                false,
		"postgres:///s3?host=/run/postgresql":                    false,
	} {
		assert.Equal(t, expected, isVerified(location), location)
	}
	t.Setenv("PGSSLMODE", "disable")
	assert.False(t, isVerified("postgres://db.invalid/s3"))
}
