package users

import (
	"context"
	"regexp"
	"slices"

	"quorate/api"
	"quorate/internal/query"
	"quorate/internal/security"
	"quorate/internal/service"
	"quorate/internal/sql/database"
)

var userNamePattern = regexp.MustCompile(`^[\pL\pN_.@-]{1,63}$`)

const maxUserCount = 1000

// Change creates, alters or deletes one user. Peers exchange it as JSON.
type Change struct {
	Name string
	// Credential is nil for a deletion. An empty verifier keeps the current one.
	Credential        *service.Credential
	HasStrongPassword bool
}

func (c Change) applyTo(records database.Records) database.Records {
	var strongVerifier []byte
	if c.Credential != nil && c.HasStrongPassword {
		strongVerifier = []byte(c.Credential.Verifier)
	}
	records = records.WithValue(strongVerifierPrefix+c.Name, strongVerifier)
	if c.Credential == nil {
		return records.WithValue(recordPrefix+c.Name, nil)
	}
	return records.WithValue(recordPrefix+c.Name, []byte(string(c.Credential.Role)+" "+c.Credential.Verifier))
}

// NewChange validates the creation or alteration of user. An empty password keeps the current one.
func NewChange(user api.User, password string) (_ Change, err error) {
	switch {
	case !userNamePattern.MatchString(user.Name):
		return Change{}, query.NewError(query.ClassInvalid, "user name %q must have 1 to 63 letters, digits or characters of _.@-", user.Name)
	case !user.Role.IsValid():
		return Change{}, query.NewError(query.ClassInvalid, "role %q is not %s", user.Role, api.RoleNames)
	}
	credential := &service.Credential{Role: user.Role}
	if password != "" {
		if credential.Verifier, err = security.NewVerifier(password); err != nil {
			return Change{}, query.NewError(query.ClassInvalid, "%v", err)
		}
	}
	return Change{Name: user.Name, Credential: credential, HasStrongPassword: security.IsStrongPassword(password)}, nil
}

// ApplyChange runs on the leader, and returns the log index of change.
func (s *Store) ApplyChange(ctx context.Context, change Change) (uint64, error) {
	if err := s.CreateInitialUser(ctx); err != nil {
		return 0, err
	}
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	remaining := slices.DeleteFunc(s.ListUsers(), func(user api.User) bool { return user.Name == change.Name })
	if credential := change.Credential; credential != nil {
		remaining = append(remaining, api.User{Name: change.Name, Role: credential.Role})
		if credential.Verifier == "" {
			current, found := s.GetCredential(change.Name)
			if !found {
				return 0, query.NewError(query.ClassInvalid, "new user %q needs a password", change.Name)
			}
			change.Credential = &service.Credential{Role: credential.Role, Verifier: current.Verifier}
			change.HasStrongPassword = s.HasStrongPassword(change.Name)
		}
	}
	hasAdministrator := slices.ContainsFunc(remaining, func(user api.User) bool { return user.Role == api.RoleAdmin })
	switch {
	case len(remaining) > maxUserCount:
		return 0, query.NewError(query.ClassLimit, "a cluster has at most %d users", maxUserCount)
	case !hasAdministrator && (len(remaining) > 0 || s.HasUsers()):
		return 0, query.NewError(query.ClassInvalid, "the change to user %q would leave no user with the admin role", change.Name)
	}
	// Cancellation must not release changeMutex while the change can still invalidate the next check.
	return s.machine.Writer.UpdateRecords(context.WithoutCancel(ctx), change.applyTo)
}

// CreateInitialUser replicates the initial password, if it still applies. It runs on the leader.
func (s *Store) CreateInitialUser(ctx context.Context) error {
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	credential, found := s.GetCredential(api.DefaultUser)
	if !found || s.HasUsers() {
		return nil
	}
	change := Change{Name: api.DefaultUser, Credential: &credential, HasStrongPassword: s.hasStrongInitialPassword}
	_, err := s.machine.Writer.UpdateRecords(ctx, change.applyTo)
	return err
}
