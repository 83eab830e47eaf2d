package committee_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/gimbal/internal/committee"
)

func TestMembersWithoutAHostShareOneByAddress(t *testing.T) {
	for _, test := range []struct {
		first, second committee.Member
		isShared      bool
	}{
		{committee.Member{Address: "127.0.0.1:1"}, committee.Member{Address: "127.0.0.1:2"}, true},
		{committee.Member{Address: "[2001:DB8::0:1]:1"}, committee.Member{Address: "[2001:db8::1]:2"}, true},
		{committee.Member{Address: "Store-1.:1"}, committee.Member{Address: "10.0.0.1:2", Host: "store-1"}, true},
		{committee.Member{Address: "10.0.0.1:1"}, committee.Member{Address: "10.0.0.2:1"}, false},
		{committee.Member{Address: "10.0.0.1:1", Host: "a"}, committee.Member{Address: "10.0.0.1:2", Host: "b"}, false},
	} {
		test.first.ID, test.second.ID = "n0", "n1"
		domains, _ := committee.IndexDomains([]committee.Member{test.first, test.second})
		require.Equal(t, test.isShared, domains[0][committee.HostLevel] == domains[1][committee.HostLevel], "%+v", test)
	}
}
