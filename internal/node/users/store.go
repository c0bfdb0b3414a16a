// Package users keeps the users of a cluster in the replicated records of its database.
package users

import (
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"quorate/api"
	"quorate/internal/node/statemachine"
	"quorate/internal/platform/codec"
	"quorate/internal/security"
	"quorate/internal/service"
	"quorate/internal/sql/database"
)

// A user's record has the key recordPrefix + name, and holds the role, a space and the verifier.
const recordPrefix = "user/"

// The record with the key strongVerifierPrefix + name repeats the verifier if the password is strong. Release
// 0.3.0 ignores that record, and outdates it by changing the password.
const strongVerifierPrefix = "strong-verifier/"

// Store reads the users from the local database, and changes them on the leader.
type Store struct {
	machine                  *statemachine.Machine
	getCatalog               func() *database.Catalog
	initialVerifier          string // It is empty without an initial password.
	hasStrongInitialPassword bool
	changeMutex              sync.Mutex // Orders changes.
}

// NewStore returns the Store of machine. initialPassword, if set, is that of api.DefaultUser while no user exists.
func NewStore(machine *statemachine.Machine, initialPassword string) (s *Store, err error) {
	s = &Store{machine: machine, getCatalog: func() *database.Catalog { return machine.Database.Catalog() },
		hasStrongInitialPassword: security.IsStrongPassword(initialPassword)}
	if initialPassword != "" {
		s.initialVerifier, err = security.NewVerifier(initialPassword)
	}
	return s, err
}

func decodeCredential(record []byte) service.Credential {
	role, verifier, _ := strings.Cut(codec.AliasString(record), " ") // A catalog is immutable.
	return service.Credential{Role: api.Role(role), Verifier: verifier}
}

func (s *Store) getRecords() database.Records {
	return s.getCatalog().Records.SelectPrefix(recordPrefix)
}

// ListUsers returns the users in the local database.
func (s *Store) ListUsers() (users []api.User) {
	for _, record := range s.getRecords() {
		users = append(users, api.User{Name: strings.TrimPrefix(record.Key, recordPrefix), Role: decodeCredential(record.Value).Role})
	}
	return users
}

// HasUsers is also true while the records are not loaded.
func (s *Store) HasUsers() bool {
	catalog := s.getCatalog()
	return !catalog.IsLoaded || len(catalog.Records.SelectPrefix(recordPrefix)) > 0
}

// NeedsInitialUser reports whether the initial password applies and is not replicated yet.
func (s *Store) NeedsInitialUser() bool { return s.initialVerifier != "" && !s.HasUsers() }

// ComputeDigest returns a hash of all names, roles and verifiers.
func (s *Store) ComputeDigest() uint64 {
	var encoded []byte
	for _, record := range s.getRecords() {
		encoded = codec.AppendBytes(codec.AppendString(encoded, record.Key), record.Value)
	}
	return xxh3.Hash(encoded)
}

// GetCredential is service.Users.GetCredential.
func (s *Store) GetCredential(name string) (service.Credential, bool) {
	// Every request calls this, so it builds no key. It reads one catalog, because the next may have stored the initial user.
	catalog := s.getCatalog()
	records := catalog.Records.SelectPrefix(recordPrefix)
	if index, found := slices.BinarySearchFunc(records, name, func(record database.Record, name string) int {
		return strings.Compare(record.Key[len(recordPrefix):], name)
	}); found {
		return decodeCredential(records[index].Value), true
	}
	if name != api.DefaultUser || s.initialVerifier == "" || !catalog.IsLoaded || len(records) > 0 {
		return service.Credential{}, false
	}
	return service.Credential{Role: api.RoleAdmin, Verifier: s.initialVerifier}, true
}

// HasStrongPassword reports whether the user's password is known to satisfy security.IsStrongPassword.
func (s *Store) HasStrongPassword(name string) bool {
	credential, found := s.GetCredential(name)
	strongVerifier, _ := s.getCatalog().Records.FindValue(strongVerifierPrefix + name)
	return found && (credential.Verifier == string(strongVerifier) || credential.Verifier == s.initialVerifier && s.hasStrongInitialPassword)
}

// IsLoginCurrent reports whether the local users still grant client what it had when it was authenticated.
func (s *Store) IsLoginCurrent(client service.Client) bool {
	if client.VerifierDigest == 0 || len(s.getRecords()) == 0 { // The verifier of the initial password differs between nodes.
		return true
	}
	credential, found := s.GetCredential(client.User)
	return found && credential.Role.Includes(client.Role) && service.ComputeVerifierDigest(credential.Verifier) == client.VerifierDigest
}
