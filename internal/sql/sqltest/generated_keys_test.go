package sqltest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"quorate/api"
)

// Plain SQLite cannot be the reference for generated keys, so a trigger refuses any key that was issued before.
func TestGeneratedWorkloadsNeverIssueAKeyTwice(t *testing.T) {
	const (
		schemaTemplate = `CREATE TABLE $t ({/* quorate_typed */ id INTEGER PRIMARY KEY|id INTEGER PRIMARY KEY AUTOINCREMENT}, n INTEGER)
			CREATE TABLE $t_issued (id INT PRIMARY KEY) WITHOUT ROWID
			CREATE TRIGGER $t_issue AFTER INSERT ON $t BEGIN INSERT INTO $t_issued VALUES (new.id); END`
		insertTemplate = "INSERT INTO $t (n) SELECT value FROM generate_series(1, 1500 + #500)"
		deleteTemplate = "DELETE FROM $t WHERE id > (SELECT max(id) - {1|1000|9000} FROM $t)"
	)
	long := []string{insertTemplate, insertTemplate + "\n" + deleteTemplate, deleteTemplate + "\n" + insertTemplate}
	short := []string{"INSERT INTO $t (n) VALUES (0)", "INSERT INTO $t (n) VALUES (0)\nDELETE FROM $t WHERE id = (SELECT max(id) FROM $t)"}
	for seed := *firstGeneratedSeed; seed < *firstGeneratedSeed+*generatedSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			source, node := generator{rand.New(rand.NewPCG(seed, 1))}, newJobNode(t)
			for _, table := range generatedTables {
				node.mustExecute(source.expandTemplate(table, schemaTemplate)...)
			}
			for range 8 {
				concurrentStatements, concurrentResult := source.drawStatements(drawElement(source, generatedTables...), short), ""
				node.runAtPhase("staging", func(api.Job) { concurrentResult = node.executeAtomic(concurrentStatements...) })
				node.mustExecute(source.drawStatements(drawElement(source, generatedTables...), long)...)
				requireEqual(t, strings.Contains(concurrentResult, "changed 1") && !strings.Contains(concurrentResult, "error"), true)
				for _, table := range generatedTables {
					node.mustExecute(source.expandTemplate(table, short[1])...)
				}
			}
			node.requireIntegrity()
		})
	}
}
