package control

import (
	"context"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
)

// CheckTagChange returns an error unless the principal of ctx may set the tag outside an import.
func CheckTagChange(ctx context.Context, name string) error {
	switch {
	case protocol.IsImportRecordName(name):
		return apierror.New(apierror.PermissionDenied, "tag %s is reserved: only `cutlog import` creates it, and only an admin deletes it", name)
	case name == protocol.DefaultImportTag && auth.GetPrincipal(ctx).Access < auth.Admin:
		return apierror.New(apierror.PermissionDenied, "tag %s is reserved: only `cutlog import` or an admin changes it", name)
	}
	return nil
}

// CheckTagDeletion lets an admin delete any tag. Otherwise an imported tree, and a secret in it, could never be collected.
func CheckTagDeletion(ctx context.Context, name string) error {
	if auth.GetPrincipal(ctx).Access >= auth.Admin {
		return nil
	}
	return CheckTagChange(ctx, name)
}
