package job

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bits-and-blooms/bitset"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/writer"
)

// builtIndex is a b-tree for an index that is new or is being rebuilt. Its page numbers are zero-based.
type builtIndex struct {
	name string
	sql  string // It is empty for the index of a constraint.
	// In the scratch schema, the index has either the b-tree at root, or a disposable one at spareRoot.
	root, spareRoot uint32
	isAdopted       bool
}

// indexBuild builds indexes of one table while the table changes.
//
// Its workspace has a scratch schema with only that table. For the build, the table has the b-tree of the
// real one. Afterwards it has a b-tree of its own, through which changed rows pass, so that SQLite itself
// computes and checks every index entry.
type indexBuild struct {
	job       *job
	table     *table
	indexes   []*builtIndex
	workspace *workspace
	scratch   *session.Session
	capture   rowchange.Capture
	// The indexes match the version of current. next is attached only during a round of catching up.
	current, next *database.Connection
	// indexedColumns holds at least the columns on which an entry of an index depends.
	indexedColumns []string
	// failure is the error that the statement had on the version of current.
	failure *query.Error
	// isFailureOutdated says that rows have changed after that version.
	isFailureOutdated bool
	// unused holds the reserved pages that are in no built index, as of the last call of storeIndexPages.
	unused *bitset.BitSet
}

// indexTarget says what an indexBuild builds: the index of createSQL if that is set, and otherwise the
// existing index indexName, or every index of the table if that is empty.
type indexTarget struct{ tableName, createSQL, indexName string }

// run builds the indexes for one version. The caller must close b even after an error.
func (b *indexBuild) run(target indexTarget) (err error) {
	var schemaVersion uint64
	err = b.job.inspectHead(session.ModeRead, func(connection *database.Connection) error {
		schemaVersion = connection.State.SchemaVersion()
		return b.describeTarget(connection.Session, target)
	})
	if err != nil {
		return err
	}
	b.workspace, err = b.job.openWorkspace(func(head *writer.Head) {
		b.capture.IsIncomplete = head.SchemaVersion() != schemaVersion
		head.AddRowCapture(&b.capture)
	})
	if err != nil {
		return err
	}
	b.workspace.version.Retain()
	if err := b.current.Attach(b.workspace.version); err != nil {
		return err
	}
	if b.current.State.SchemaVersion() != schemaVersion {
		return errConflict
	}
	if err := b.createScratchSchema(target.createSQL); err != nil {
		return err
	}
	if err := b.recordFailure(b.fillIndexes()); err != nil || b.failure != nil {
		return err
	}
	b.workspace.releaseBase()
	if err := b.openScratch(); err != nil { // It returns the memory of the sort.
		return err
	}
	return b.storeIndexPages(phaseStoring)
}

func (b *indexBuild) describeTarget(connection *session.Session, target indexTarget) (err error) {
	if b.table, err = describeTable(connection, target.tableName); err != nil {
		return err
	}
	b.capture.Table = b.table.name
	for _, part := range b.table.key {
		if part.index < 0 {
			break
		}
		// The pre-update hook numbers the columns after a virtual one differently from release to release.
		if slices.ContainsFunc(b.table.columns[:part.index], func(c column) bool { return c.isVirtual }) {
			return errUnsupported
		}
	}
	if target.createSQL != "" {
		return nil
	}
	b.indexes, err = listIndexes(connection, fmt.Sprintf("tbl_name = %s AND %s COLLATE NOCASE IN ('', name)",
		syntax.QuoteString(b.table.name), syntax.QuoteString(target.indexName)))
	return err
}

func listIndexes(connection *session.Session, condition string) (indexes []*builtIndex, err error) {
	err = connection.ForEachRow("SELECT name, sql, rootpage - 1 FROM sqlite_schema WHERE type = 'index' AND "+condition, func(row []query.Value) error {
		indexes = append(indexes, &builtIndex{name: getText(row[0]), sql: getText(row[1]), root: uint32(row[2].Integer())})
		return nil
	})
	return indexes, err
}

func (b *indexBuild) openScratch() (err error) {
	if b.scratch != nil {
		b.scratch.Close()
	}
	if b.scratch, err = b.workspace.openSession(session.Config{Poll: b.job.checkCanceled}, false); err != nil {
		return err
	}
	return b.scratch.ExecuteTrusted("PRAGMA ignore_check_constraints=ON; PRAGMA foreign_keys=OFF")
}

func (b *indexBuild) createScratchSchema(createSQL string) error {
	file, err := fileformat.Open(b.workspace)
	if err != nil {
		return err
	}
	file.Header.ClearSchema()
	if err := errors.Join(b.workspace.WritePage(0, file.Header[:]), b.openScratch()); err != nil {
		return err
	}
	definitions := []string{b.table.sql, createSQL}
	for _, index := range b.indexes {
		definitions = append(definitions, index.sql)
	}
	for _, sql := range definitions {
		if err := b.scratch.Execute(sql); query.GetClass(err) == query.ClassSQL {
			return errUnsupported // It may depend on an earlier statement of the command.
		} else if err != nil {
			return err
		}
	}
	if createSQL != "" {
		if b.indexes, err = listIndexes(b.scratch, "sql IS NOT NULL"); err != nil {
			return err
		}
	}
	for _, index := range b.indexes {
		if err := b.prepareIndex(index); err != nil {
			return err
		}
	}
	return nil
}

func queryRoot(connection *session.Session, name string) (uint32, error) {
	root, err := connection.QueryInteger("SELECT rootpage - 1 FROM sqlite_schema WHERE rootpage > 0 AND name = " + syntax.QuoteString(name))
	return uint32(root), err
}

func formatRootUpdate(name string, root uint32) string {
	return fmt.Sprintf("UPDATE sqlite_schema SET rootpage = %d WHERE rootpage > 0 AND name = %s;", root+1, syntax.QuoteString(name))
}

// prepareIndex finds the columns of index, and gives it its two b-trees.
func (b *indexBuild) prepareIndex(index *builtIndex) (err error) {
	tree, err := syntax.SQLite.Parse(index.sql)
	if definition, isIndex := tree.(*syntax.CreateIndex); isIndex {
		b.indexedColumns = definition.Where.AppendColumnNames(b.indexedColumns)
		for _, key := range definition.Columns {
			b.indexedColumns = key.Expression.AppendColumnNames(b.indexedColumns)
		}
	} else if index.sql != "" { // The index of a constraint has no definition.
		return query.NewError(query.ClassLimit, "parse the definition of index %.64q: %v", index.name, err)
	}
	err = b.scratch.ForEachRow("SELECT name FROM pragma_index_info("+syntax.QuoteString(index.name)+")", func(row []query.Value) error {
		b.indexedColumns = append(b.indexedColumns, getText(row[0]))
		return nil
	})
	if err != nil {
		return err
	}
	if index.root, err = queryRoot(b.scratch, index.name); err != nil {
		return err
	}
	spareName := "spare_" + b.job.id // A table WITHOUT ROWID has the b-tree of an index.
	if err := b.scratch.Execute("CREATE TABLE " + spareName + " (a PRIMARY KEY) WITHOUT ROWID"); err != nil {
		return err
	}
	if index.spareRoot, err = queryRoot(b.scratch, spareName); err != nil {
		return err
	}
	return b.scratch.EditSchema("DELETE FROM sqlite_schema WHERE name = " + syntax.QuoteString(spareName))
}

func (b *indexBuild) fillIndexes() error {
	scratchRoot, err := queryRoot(b.scratch, b.table.name)
	if err != nil {
		return err
	}
	if err := errors.Join(b.trackProgress(), b.scratch.EditSchema(formatRootUpdate(b.table.name, b.table.root))); err != nil {
		return err
	}
	for _, index := range b.indexes {
		b.scratch.SetLimits(b.workspace.limits)
		if err := b.scratch.Execute("REINDEX main." + syntax.QuoteIdentifier(index.name)); err != nil {
			return markEntryError(err)
		}
	}
	b.workspace.onBasePage, b.workspace.onNewPage = func(uint32) {}, func() {}
	return b.scratch.EditSchema(formatRootUpdate(b.table.name, scratchRoot))
}

// trackProgress assumes that an index has a tenth of the table's pages, and that writing them takes as long as the scan.
func (b *indexBuild) trackProgress() error {
	const tablePagesPerIndexPage = 10
	size, err := b.workspace.base.EstimateTreeSize(b.table.root)
	doneCount := 0
	addProgress := func(count int) {
		doneCount += count
		if doneCount%progressInterval < count {
			b.job.reportProgress(phaseBuilding, doneCount, 2*size.LeafCount*len(b.indexes))
		}
	}
	b.job.reportProgress(phaseBuilding, 0, 0)
	b.workspace.onBasePage, b.workspace.onNewPage = func(uint32) { addProgress(1) }, func() { addProgress(tablePagesPerIndexPage) }
	return err
}

// recordFailure keeps an entryError as the result of the statement. Any other error of SQLite means that
// the scratch schema does not behave like the real one.
func (b *indexBuild) recordFailure(err error) error {
	if marked, found := errors.AsType[entryError](err); found {
		b.failure = marked.failure
		return nil
	}
	if query.GetClass(err) == query.ClassSQL {
		return errUnsupported
	}
	return err
}

// selectTrees gives each index of the scratch schema its built b-tree, or its spare one.
func (b *indexBuild) selectTrees(isBuilt bool) error {
	var sql strings.Builder
	for _, index := range b.indexes {
		root := index.spareRoot
		if isBuilt {
			root = index.root
		}
		sql.WriteString(formatRootUpdate(index.name, root))
	}
	return b.scratch.EditSchema(sql.String())
}

// storeIndexPages stores the changed pages of the built b-trees in the newest version.
func (b *indexBuild) storeIndexPages(current phase) error {
	scratchRoots := []fileformat.Reference{{}}
	err := b.scratch.ForEachRow("SELECT rootpage - 1 FROM sqlite_schema", func(row []query.Value) error {
		root := uint32(row[0].Integer())
		if position := slices.IndexFunc(b.indexes, func(index *builtIndex) bool { return index.root == root }); position >= 0 {
			root = b.indexes[position].spareRoot
		}
		scratchRoots = append(scratchRoots, fileformat.Reference{Number: root})
		return nil
	})
	if err != nil {
		return err
	}
	file, unused, err := b.workspace.collectUnusedPages()
	if err != nil {
		return err
	}
	if err := file.AddTreesTo(unused, scratchRoots); err != nil {
		return err
	}
	b.unused = unused.Clear(0)
	return b.workspace.storeNewPages(current, listPages(b.workspace.unstored.Difference(b.unused)))
}

func (b *indexBuild) close() {
	if b.scratch != nil {
		b.scratch.Close()
	}
	closeConnection(b.current)
	closeConnection(b.next)
	if b.workspace != nil {
		b.job.undoInStep(func(head *writer.Head) { head.RemoveRowCapture(&b.capture) })
		b.workspace.close()
	}
}
