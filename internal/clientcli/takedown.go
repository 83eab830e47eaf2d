package clientcli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/site"
)

// errOtherOwners refuses a deletion of all references.
var errOtherOwners = errors.New("pass --owner to delete one owner's references, or --force to delete all")

type referencesCommand struct {
	ID client.ID `arg:"" name:"id" help:"Blob ID."`
	outputFlags
	clientFlags
}

func (c *referencesCommand) Run(ctx context.Context, g *Globals) error {
	gateway, err := c.newClient(g)
	if err != nil {
		return err
	}
	references, err := listLiveReferences(ctx, gateway, c.ID)
	for _, listed := range references {
		text := fmt.Sprintf("%q  %q  %s  %s", listed.Owner, listed.Reference, listed.Visibility, formatExpiry(listed.ExpiresAt))
		if err := c.printResult(listed, text); err != nil {
			return err
		}
	}
	return err
}

func listLiveReferences(ctx context.Context, gateway *client.Client, id client.ID) ([]client.ListedReference, error) {
	references, err := gateway.ListBlobReferences(ctx, id)
	return slices.DeleteFunc(references, func(listed client.ListedReference) bool { return !listed.IsLive }), err
}

type deleteCommand struct {
	referenceFlags
	Owner    *string `env:"-" help:"Delete this owner's references, also those of a site to its files; with --reference, only that one. The token needs --allow-delete-all."`
	All      bool    `env:"-" help:"Delete the references of every owner, also those of a site to its files. The token needs --allow-delete-all."`
	IsForced bool    `name:"force" env:"-" help:"Let --all delete the references of other owners than the token's."`
	blobArguments
}

func (c *deleteCommand) Run(ctx context.Context, g *Globals) error {
	switch {
	case c.All && c.Reference != "":
		return errors.New("--all excludes --reference")
	case c.Owner != nil && c.All:
		return errors.New("--owner excludes --all")
	}
	return c.runForEachBlob(g, func(gateway *client.Client, id client.ID) (any, string, error) {
		result, text := map[string]any{"blob_id": id, "deleted": true}, id.String()+"  deleted"
		switch {
		case c.Owner != nil && c.Reference != "":
			return result, text + " " + describeReference(c.Reference), gateway.DeleteOwnerReference(ctx, id, *c.Owner, c.Reference)
		case c.Owner != nil:
			deleted, err := gateway.DeleteOwnerReferences(ctx, id, *c.Owner)
			if err == nil && len(deleted) == 0 { // A misspelled owner must not pass for a takedown.
				err = fmt.Errorf("%w: the owner %q has no live reference to %s", client.ErrNotFound, *c.Owner, id)
			}
			result["reference_count"] = len(deleted)
			return result, fmt.Sprintf("%s %s of %q", text, english.Plural(len(deleted), "reference", ""), *c.Owner), addSiteFilesHint(id, err)
		case !c.All:
			return result, text + " " + describeReference(c.Reference), gateway.Delete(ctx, id, client.WithReference(c.Reference))
		case !c.IsForced:
			if err := checkOtherOwners(ctx, gateway, id); err != nil {
				return nil, "", err
			}
		}
		return result, text, addSiteFilesHint(id, gateway.DeleteAll(ctx, id))
	})
}

// describeReference keeps the deletion of one reference from being taken for that of the blob.
func describeReference(name string) string {
	if name == "" {
		return "the unnamed reference"
	}
	return fmt.Sprintf("the reference %q", name)
}

func addSiteFilesHint(id client.ID, err error) error {
	if errors.Is(err, client.ErrManifestUnreadable) {
		return fmt.Errorf(`%w; "gimbal list --by reference" shows them under the name %s`, err, site.GetReferenceName(id))
	}
	return err
}

// checkOtherOwners returns errOtherOwners, with their names, if any owner but the token's has a live reference to id.
func checkOtherOwners(ctx context.Context, gateway *client.Client, id client.ID) error {
	references, err := listLiveReferences(ctx, gateway, id)
	if err != nil {
		return err
	}
	token, err := gateway.DescribeToken(ctx)
	if err != nil {
		return err
	}
	var owners []string
	for _, listed := range references {
		if listed.Owner != token.Owner {
			owners = append(owners, fmt.Sprintf("%q", listed.Owner))
		}
	}
	if len(owners) > 0 {
		return fmt.Errorf("%s has references of %s: %w", id, strings.Join(slices.Compact(owners), ", "), errOtherOwners)
	}
	return nil
}
