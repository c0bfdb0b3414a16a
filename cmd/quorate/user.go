package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/peterh/liner"
	"github.com/spf13/cobra"

	"quorate/api"
	"quorate/client"
	"quorate/internal/security"
)

func init() { registerCommand(newUserCommand) }

type userFlags struct {
	role, passwordFile string
}

func newUserCommand() *cobra.Command {
	var flags userFlags
	add := newClientCommand("add NAME", "Create a user, or change a user's role or password", cobra.ExactArgs(1), flags.addUser)
	add.Flags().StringVar(&flags.role, "role", "", "`ROLE`: "+api.RoleNames+" (default: the current role, or read)")
	add.Flags().StringVar(&flags.passwordFile, "new-password-file", "",
		"`FILE` with the password of NAME (default: ask on a terminal, else keep it)")
	return newCommandGroup("user", "Manage the users and their roles", add,
		newReportCommand("list", "List the users", (*client.Client).ListUsers, printUsers),
		addConfirmationFlag(newClientCommand("remove NAME", "Delete a user", cobra.ExactArgs(1), removeUser)))
}

func printUsers(output io.Writer, users []api.User) {
	printTable(output, "NAME\tROLE", users, func(user api.User) []any { return []any{user.Name, user.Role} })
}

func (f *userFlags) addUser(command *cobra.Command, cluster *client.Client, arguments []string) error {
	users, err := cluster.ListUsers(command.Context())
	if err != nil {
		return err
	}
	user := api.User{Name: arguments[0], Role: api.RoleRead}
	index := slices.IndexFunc(users, func(existing api.User) bool { return existing.Name == user.Name })
	if index >= 0 {
		user = users[index]
	}
	if user.Role = cmp.Or(api.Role(f.role), user.Role); !user.Role.IsValid() {
		return fmt.Errorf("--role is %q, expected %s", f.role, api.RoleNames)
	}
	password, err := f.readNewPassword(command)
	if err != nil {
		return err
	}
	if password == "" && index < 0 {
		return fmt.Errorf("new user %q needs a password; pass --new-password-file", user.Name)
	}
	return printSuccess(command, cluster.PutUser(command.Context(), user, password), "User %s has role %s.", user.Name, user.Role)
}

func (f *userFlags) readNewPassword(command *cobra.Command) (string, error) {
	if f.passwordFile != "" {
		return security.ReadPasswordFile(f.passwordFile)
	}
	if !isInteractive(command) {
		return "", nil
	}
	password, err := readAnswer((*liner.State).PasswordPrompt, "New password (empty keeps it): ")
	if err != nil || password == "" {
		return "", err
	}
	if repeated, err := readAnswer((*liner.State).PasswordPrompt, "Repeat the password: "); repeated != password {
		return "", cmp.Or(err, errors.New("the two passwords differ"))
	}
	return password, nil
}

func removeUser(command *cobra.Command, cluster *client.Client, arguments []string) error {
	if err := confirmAction(command, "User "+arguments[0]+" will be deleted."); err != nil {
		return err
	}
	return printSuccess(command, cluster.DeleteUser(command.Context(), arguments[0]), "User %s is deleted.", arguments[0])
}
