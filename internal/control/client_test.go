package control

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/transport/identity"
)

func TestNewCallSkipsAControllerOfAnEarlierRelease(t *testing.T) {
	f := newAPIFixture(t)
	earlier := httptest.NewUnstartedServer(http.NotFoundHandler())
	earlier.Listener = tls.NewListener(earlier.Listener, f.issueIdentity(identity.RoleController, "c1").GetServerTLSConfig())
	earlier.Start()
	defer earlier.Close()
	f.addresses[0] = earlier.Listener.Addr().String()

	err := f.newClient(identity.RoleAdmin, "operator").ChangeSchedule(t.Context(), ScheduleChange{Duration: -1})
	require.ErrorContains(t, err, "duration is -1ns", "the leader answers")
	f.addresses = f.addresses[:2]
	err = f.newClient(identity.RoleAdmin, "operator").ChangeSchedule(t.Context(), ScheduleChange{})
	require.ErrorContains(t, err, f.addresses[0]+": this controller runs an earlier release")
}
