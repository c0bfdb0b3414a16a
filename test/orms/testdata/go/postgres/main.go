// Command postgres runs the scenario of ../../postgres/README.md through GORM.
package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"

	"gorm.io/driver/postgres"
	"gorm.io/gorm"
	"gorm.io/gorm/clause"
	"gorm.io/gorm/logger"
)

type Customer struct {
	ID       int64
	Name     string            `gorm:"uniqueIndex;not null"`
	Details  map[string]string `gorm:"type:jsonb;serializer:json"`
	Invoices []Invoice         `gorm:"constraint:OnDelete:CASCADE"`
}

type Invoice struct {
	ID, CustomerID int64
	Amount         string `gorm:"type:numeric(12,2);not null"`
}

type InvoiceWithStatus struct {
	Invoice
	Status string `gorm:"not null;default:open;index"`
}

func (InvoiceWithStatus) TableName() string { return "invoices" }

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	database, err := gorm.Open(postgres.Open(os.Getenv("DATABASE_URL")), &gorm.Config{TranslateError: true, Logger: logger.Discard})
	checkError(err)
	checkError(database.AutoMigrate(&Customer{}, &Invoice{}))
	checkError(database.Create(&Customer{Name: "Nordfracht", Details: map[string]string{"port": "Hamburg"}, Invoices: []Invoice{{Amount: "100.10"}, {Amount: "200.20"}}}).Error)
	if errors.Is(database.Create(&Customer{Name: "Nordfracht"}).Error, gorm.ErrDuplicatedKey) {
		fmt.Println("duplicate refused")
	}
	upsert := clause.OnConflict{Columns: []clause.Column{{Name: "name"}}, DoUpdates: clause.AssignmentColumns([]string{"details"})}
	checkError(database.Clauses(upsert).Create(&Customer{Name: "Nordfracht", Details: map[string]string{"port": "Rotterdam"}}).Error)

	var customer Customer
	checkError(database.Transaction(func(transaction *gorm.DB) error {
		checkError(transaction.Clauses(clause.Locking{Strength: "UPDATE"}).First(&customer).Error)
		checkError(transaction.Create(&Invoice{CustomerID: customer.ID, Amount: "300.30"}).Error)
		fmt.Println("waiting")
		_, err := fmt.Scanln()
		checkError(err)
		return transaction.Create(&Invoice{CustomerID: customer.ID, Amount: "400.41"}).Error
	}))

	checkError(database.AutoMigrate(&InvoiceWithStatus{}))
	checkError(database.Model(&InvoiceWithStatus{}).Where("amount < ?", 250).Update("status", "paid").Error)
	var unpaid string
	checkError(database.Model(&Invoice{}).Where("status = ?", "open").Select("sum(amount)").Scan(&unpaid).Error)
	fmt.Println(customer.Details["port"], unpaid)
	columns, err := database.Migrator().ColumnTypes(&InvoiceWithStatus{})
	checkError(err)
	var names []string
	for _, column := range columns {
		names = append(names, column.Name())
	}
	slices.Sort(names)
	fmt.Println(strings.Join(names, " "))
}
