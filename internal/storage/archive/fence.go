package archive

import (
	"context"
	"path"
	"slices"
)

// fenceDirectory is beside the histories. It has one object for each replaced cluster, so that cluster polls a single name.
const fenceDirectory = "fences"

// ListSuccessors returns the IDs that PutFence has recorded for replacedID. It returns none for a damaged object, which
// the next call of PutFence replaces.
func (a *Archive) ListSuccessors(ctx context.Context, replacedID string) ([]string, error) {
	successorIDs, _, err := a.readStrings(ctx, path.Join(fenceDirectory, replacedID))
	return successorIDs, err
}

// PutFence records that an operator created the cluster successorID in place of replacedID.
func (a *Archive) PutFence(ctx context.Context, replacedID, successorID string) error {
	successorIDs, err := a.ListSuccessors(ctx, replacedID)
	if err != nil || slices.Contains(successorIDs, successorID) {
		return err
	}
	return a.putStrings(ctx, path.Join(fenceDirectory, replacedID), append(successorIDs, successorID))
}
