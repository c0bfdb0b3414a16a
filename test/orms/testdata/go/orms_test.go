// Package ormtests runs GORM and goose against the cluster at DATABASE_URL. It is a module of its own, so
// that they are not dependencies of Quorate.
package ormtests

import (
	"context"
	"database/sql"
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pressly/goose/v3"
	_ "github.com/tursodatabase/libsql-client-go/libsql"
	"gorm.io/driver/sqlite"
	"gorm.io/gorm"
)

const uniqueViolation = "UNIQUE constraint failed"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// requireError matches text, because libsql-client-go discards the code of an error.
func requireError(t *testing.T, err error, fragment string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), fragment) {
		t.Fatalf("error = %v, expected one with %q", err, fragment)
	}
}

func openDatabase(t *testing.T) *sql.DB {
	database, err := sql.Open("libsql", os.Getenv("DATABASE_URL"))
	requireNoError(t, err)
	t.Cleanup(func() { database.Close() })
	return database
}

// wipeLeader wipes a leader that holds the open stream, so its transaction is lost.
func wipeLeader(t *testing.T) {
	response, err := http.Post(os.Getenv("DATABASE_URL")+"/wipe-leader?holds_stream", "", nil)
	requireNoError(t, err)
	response.Body.Close()
}

type initialAccount struct {
	ID   int64
	Name string
}

func (initialAccount) TableName() string { return "gorm_accounts" }

type GormAccount struct {
	ID        int64
	Name      string `gorm:"unique"`
	CreatedAt time.Time
	IsActive  bool
}

type GormInvoice struct {
	ID        int64
	AccountID int64
	Account   initialAccount `gorm:"constraint:OnDelete:CASCADE"`
}

type GormPayment struct {
	ID    int64
	Payer string `gorm:"default:unknown"`
}

func TestGORMRebuildsATableWithATypingMarker(t *testing.T) {
	database, err := gorm.Open(sqlite.Dialector{Conn: openDatabase(t)})
	requireNoError(t, err)
	requireNoError(t, database.Exec("CREATE TABLE gorm_payments (id INTEGER PRIMARY KEY, payer TEXT, due DATE)").Error)
	requireNoError(t, database.Exec("INSERT INTO gorm_payments VALUES (1001, 'Maersk', NULL)").Error)
	requireNoError(t, database.AutoMigrate(&GormPayment{}))
	requireNoError(t, database.First(&GormPayment{}, 1001).Error)
}

func TestGORM(t *testing.T) {
	database, err := gorm.Open(sqlite.Dialector{Conn: openDatabase(t)})
	requireNoError(t, err)
	requireNoError(t, database.AutoMigrate(&GormInvoice{}))
	requireNoError(t, database.Create(&GormInvoice{Account: initialAccount{Name: "Maersk"}}).Error)
	requireNoError(t, database.AutoMigrate(&GormAccount{})) // It rebuilds the table.
	var invoice GormInvoice
	requireNoError(t, database.Preload("Account").First(&invoice).Error)
	columns, err := database.Migrator().ColumnTypes(&GormAccount{})
	requireNoError(t, err)
	if isUnique, _ := columns[1].Unique(); len(columns) != 4 || !isUnique || invoice.Account.Name != "Maersk" {
		t.Fatalf("columns = %+v and invoice = %+v after the migration", columns, invoice)
	}

	created := GormAccount{Name: "Hapag", IsActive: true}
	runTransaction := func(continueTransaction func(*gorm.DB) error) error {
		return database.Transaction(func(transaction *gorm.DB) error {
			created.ID = 0
			requireNoError(t, transaction.Create(&created).Error)
			return continueTransaction(transaction)
		})
	}
	createDuplicate := func(transaction *gorm.DB) error { return transaction.Create(&GormAccount{Name: "Maersk"}).Error }
	requireError(t, runTransaction(func(transaction *gorm.DB) error {
		wipeLeader(t)
		return transaction.Create(&GormAccount{Name: "lost"}).Error
	}), "") // The message depends on whether the node has restarted.
	requireError(t, runTransaction(func(*gorm.DB) error { return errors.New("application error") }), "application error")
	requireError(t, runTransaction(createDuplicate), uniqueViolation)
	requireNoError(t, runTransaction(func(transaction *gorm.DB) error {
		requireError(t, transaction.Transaction(createDuplicate), uniqueViolation) // It uses a savepoint.
		return nil
	}))
	var accounts []GormAccount
	requireNoError(t, database.Order("id").Find(&accounts).Error)
	if len(accounts) != 2 || accounts[1].ID != created.ID || !accounts[1].IsActive || !accounts[1].CreatedAt.Equal(created.CreatedAt) {
		t.Fatalf("accounts = %+v, expected Maersk and %+v", accounts, created)
	}
}

func TestGoose(t *testing.T) {
	ctx, database := t.Context(), openDatabase(t)
	// The third migration loses its leader, then violates a constraint, and then succeeds.
	secondNames := []string{"lost", "Maersk", "ONE"}
	insertAccounts := func(ctx context.Context, transaction *sql.Tx) error {
		_, err := transaction.ExecContext(ctx, "INSERT INTO goose_accounts (name) VALUES ('Hapag')")
		requireNoError(t, err)
		if secondNames[0] == "lost" {
			wipeLeader(t)
		}
		_, err = transaction.ExecContext(ctx, "INSERT INTO goose_accounts (name) VALUES (?)", secondNames[0])
		secondNames = slices.Delete(secondNames, 0, 1)
		return err
	}
	provider, err := goose.NewProvider(goose.DialectSQLite3, database, os.DirFS("migrations"),
		goose.WithGoMigrations(goose.NewGoMigration(3, &goose.GoFunc{RunTx: insertAccounts}, nil)))
	requireNoError(t, err)
	expectState := func(expectedVersion int64, query, expectedText string) {
		t.Helper()
		var text string
		requireNoError(t, database.QueryRow(query).Scan(&text))
		if version, err := provider.GetDBVersion(ctx); version != expectedVersion || text != expectedText || err != nil {
			t.Fatalf("version %d, result %q, error %v; expected version %d and %q", version, text, err, expectedVersion, expectedText)
		}
	}
	const listNames = "SELECT group_concat(name ORDER BY id) FROM goose_accounts, goose_invoices"
	for _, fragment := range []string{"version:3", uniqueViolation} {
		_, err := provider.Up(ctx)
		requireError(t, err, fragment)
		expectState(2, listNames, "Maersk")
	}
	_, err = provider.Up(ctx)
	requireNoError(t, err)
	expectState(3, listNames, "Maersk,Hapag,ONE")
	_, err = provider.DownTo(ctx, 0)
	requireNoError(t, err)
	expectState(0, "SELECT count(*) FROM sqlite_schema WHERE name = 'goose_accounts'", "0")
}
