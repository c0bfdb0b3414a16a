package history

import (
	"errors"
	"fmt"
	"slices"
)

// Claim is what one answer told a client about the row RowID, which only one transaction inserts.
type Claim struct {
	Call
	RowID string
}

// CheckClaims requires the row of each acknowledged claim in storedIDs, and that of no NotExecuted claim.
// A row can have several claims, such as those of a commit, its retry and its resolution. The error
// has the first false claim of each route.
func CheckClaims(claims []Claim, storedIDs []string) (err error) {
	isRouteReported := map[string]bool{}
	for _, claim := range claims {
		isStored := slices.Contains(storedIDs, claim.RowID)
		isFalse := claim.Outcome == Acknowledged && !isStored || claim.Outcome == NotExecuted && isStored
		if isFalse && !isRouteReported[claim.Route] {
			isRouteReported[claim.Route] = true
			err = errors.Join(err, fmt.Errorf("%w: claim %+v is false: row stored = %t", ErrViolation, claim, isStored))
		}
	}
	return err
}
