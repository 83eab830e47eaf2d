package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"text/tabwriter"

	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/transport/identity"
)

type adminCommand struct {
	List listAdminsCommand `cmd:"" help:"List the operators that enrolled with the role admin."`
}

type listAdminsCommand struct {
	operatorFlags

	IsJSON bool `name:"json" env:"-" help:"Print JSON."`
}

func (c *listAdminsCommand) Help() string {
	return "The directory from 'gimbal init' always has access, and is not listed."
}

type adminRow struct {
	Name            string `json:"name"`
	State           string `json:"state"`
	EnrollmentEpoch uint64 `json:"enrollment_epoch"`
	KeyHash         string `json:"key_hash"`
}

func (c *listAdminsCommand) Run(ctx context.Context, g *globals) error {
	client, err := c.newClient(g)
	if err != nil {
		return err
	}
	listing, err := client.ListAdmins(ctx)
	if err != nil {
		return err
	}
	if !listing.IsEnforced {
		fmt.Fprintf(os.Stderr, "gimbal: warning: an admin that this list lacks keeps its access until format %d activates, and then loses it\n",
			committee.AccessFormat)
	}
	rows := []adminRow{}
	for _, name := range slices.Sorted(maps.Keys(listing.Admins)) {
		admin := listing.Admins[name]
		row := adminRow{Name: name, State: "active", EnrollmentEpoch: admin.EnrollmentEpoch, KeyHash: hex.EncodeToString(admin.KeyHash[:])}
		if admin.IsRevoked {
			row.State = "revoked"
		}
		rows = append(rows, row)
	}
	if c.IsJSON {
		return json.NewEncoder(os.Stdout).Encode(map[string]any{"admins": rows, "is_enforced": listing.IsEnforced})
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tSTATE\tENROLLMENT EPOCH\tKEY")
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t%s\t%d\t%.16s\n", row.Name, row.State, row.EnrollmentEpoch, row.KeyHash)
	}
	return table.Flush()
}

// registerAdmin puts the admin peer on the list with tlsKey, and returns the epoch of its enrollment.
func registerAdmin(ctx context.Context, client *control.Client, peer identity.Peer, tlsKey []byte, shouldReplace bool) (uint64, error) {
	if shouldReplace {
		// A certificate of that name may exist without an entry.
		if _, err := client.ApplyChange(ctx, control.Change{Revoke: []identity.Peer{peer}, IsReplacement: true, IsForced: true}); err != nil {
			return 0, err
		}
	}
	// This fails while a queued revocation would void the grant.
	if _, err := client.GetEnrollmentEpoch(ctx, peer); err != nil {
		return 0, err
	}
	result, err := client.ApplyChange(ctx, control.Change{AddAdmin: peer.ID, AdminKey: tlsKey})
	if err == nil && result.LacksReplicas {
		fmt.Fprintln(os.Stderr, "gimbal: warning: too few nodes store the list of admins; if the controllers lose their disks first, approve the request again")
	}
	return result.Epoch, err
}
