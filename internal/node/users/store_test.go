package users

import (
	"testing"

	"quorate/api"
	"quorate/internal/service"
	"quorate/internal/sql/database"
)

func TestInitialUserIsFoundWhileItsRecordIsStored(t *testing.T) {
	change := Change{Name: api.DefaultUser, Credential: &service.Credential{Role: api.RoleAdmin, Verifier: "stored"}}
	for emptyReadCount, expectedVerifier := range []string{"stored", "initial", "initial"} {
		readCount := 0
		store := &Store{initialVerifier: "initial", getCatalog: func() *database.Catalog {
			if readCount++; readCount <= emptyReadCount {
				return &database.Catalog{IsLoaded: true}
			}
			return &database.Catalog{IsLoaded: true, Records: change.applyTo(nil)}
		}}
		if credential, _ := store.GetCredential(api.DefaultUser); credential.Verifier != expectedVerifier {
			t.Errorf("verifier = %q with the record stored after %d reads, expected %q", credential.Verifier, emptyReadCount, expectedVerifier)
		}
	}
}
