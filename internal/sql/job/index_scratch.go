package job

import (
	"errors"
	"fmt"
	"math"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/staged"
	"quorate/internal/sql/syntax"
	"quorate/internal/storage/pagestore"
)

// firstScratchPage exceeds the number of every page of a database.
const firstScratchPage = math.MaxInt32

// scratchPages is a SQLite file with a schema of its own, whose objects can have the b-trees of a version of the
// database. It implements session.Pages.
type scratchPages struct {
	// private holds page 0 and the pages from firstScratchPage on. base is nil while no other page is needed.
	private   map[uint32]*fileformat.Page
	pageCount uint32
	base      *database.LivePages
}

// newScratchPages returns a file without objects that has the format of the file with header.
func newScratchPages(header fileformat.Page) *scratchPages {
	header.ClearSchema()
	header.SetFreelist(0, 0)
	header.SetPageCount(firstScratchPage)
	return &scratchPages{private: map[uint32]*fileformat.Page{0: &header}, pageCount: firstScratchPage}
}

func (p *scratchPages) PageCount() uint32 { return p.pageCount }

func (p *scratchPages) ReadPage(number uint32, destination []byte) error {
	if page := p.private[number]; page != nil {
		copy(destination, page[:])
		return nil
	}
	if number >= firstScratchPage || p.base == nil {
		clear(destination)
		return nil
	}
	return p.base.ReadPage(number, destination)
}

func (p *scratchPages) WritePage(number uint32, source []byte) error {
	if number != 0 && number < firstScratchPage {
		return fmt.Errorf("write page %d of the database through a scratch schema", number)
	}
	p.private[number], p.pageCount = new(fileformat.Page(source)), max(p.pageCount, number+1)
	return nil
}

func (p *scratchPages) Truncate(pageCount uint32) error {
	p.pageCount = pageCount
	return nil
}

// openScratch takes no lock and enforces no foreign key or check.
func (j *job) openScratch(mode session.Mode, pages *scratchPages) (*session.Session, error) {
	source := j.manager.database
	connection, err := session.Open(session.Config{
		Mode: mode, Pages: pages, Poll: j.checkContext, CheckCanceled: j.checkContext, Journal: sqlite.NewTemporaryFile(source.TemporaryDirectory),
		TemporaryDirectory: source.TemporaryDirectory, MemoryBudget: source.SessionMemory,
	})
	if err != nil {
		return nil, err
	}
	connection.SetLimits(sqlite.NoLimits)
	if err := connection.ExecuteTrusted("PRAGMA ignore_check_constraints=ON; PRAGMA foreign_keys=OFF"); err != nil {
		connection.Close()
		return nil, err
	}
	return connection, nil
}

// checkContext is checkCanceled for any goroutine.
func (j *job) checkContext() *query.Error {
	if j.ctx.Err() != nil {
		return getCancellation(j.ctx)
	}
	return nil
}

// scratchTable is a scratch schema whose table has a b-tree of the database. It is immutable.
type scratchTable struct {
	pages *scratchPages
	// The b-tree is that of the object sourceName, for as long as that equals source.
	sourceName string
	source     schemaObject
}

// newScratchTable defines table with the b-tree of sourceName in file. objects is the schema of file.
func (j *job) newScratchTable(file *fileformat.File, objects map[string]schemaObject, definition staged.Definition, sourceName string) (*scratchTable, error) {
	source, found := objects[sourceName]
	if !found {
		return nil, errConflict
	}
	t := &scratchTable{pages: newScratchPages(file.Header), sourceName: sourceName, source: source}
	connection, err := j.openScratch(session.ModeWrite, t.pages)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	if err := connection.Execute(definition.SQL); err != nil {
		return nil, err
	}
	return t, connection.EditSchema(fmt.Sprintf("UPDATE sqlite_schema SET rootpage = %d WHERE type = 'table' AND name = %s", source.Root+1, syntax.QuoteString(definition.Name)))
}

// versionReader reads hidden objects in one version after another.
type versionReader struct {
	database *database.Database
	// The next three fields are valid between attach and detach.
	version *pagestore.Version
	pages   *database.LivePages
	file    *fileformat.File
	schema  schemaCache
}

// attach takes over the pin of version, and releases any earlier one. The caller must call detach even after an error.
func (r *versionReader) attach(version *pagestore.Version) (err error) {
	r.detach()
	var state database.State
	r.version = version
	if r.pages, state, err = r.database.OpenLivePages(version); err != nil {
		return err
	}
	if r.file, err = fileformat.Open(r.pages); err != nil {
		return err
	}
	return r.schema.refresh(r.file, state.SchemaVersion())
}

// attachLatest selects a version that has every committed step.
func (r *versionReader) attachLatest() error {
	version, err := r.database.AcquireLatest()
	if err != nil {
		return err
	}
	return r.attach(version)
}

func (r *versionReader) detach() {
	if r.version != nil {
		r.version.Release()
		r.version = nil
	}
}

// tableReader runs queries on a scratchTable. Each goroutine needs its own.
type tableReader struct {
	versionReader
	table   *scratchTable
	overlay scratchPages
	session *session.Session
}

func (j *job) newTableReader(table *scratchTable) (_ *tableReader, err error) {
	r := &tableReader{versionReader: versionReader{database: j.manager.database}, table: table, overlay: *table.pages}
	r.session, err = j.openScratch(session.ModeRead, &r.overlay)
	return r, err
}

// selectVersion is attach, with the latest version for nil. It returns errConflict if the table has another b-tree there.
func (r *tableReader) selectVersion(version *pagestore.Version) (err error) {
	if version == nil {
		err = r.attachLatest()
	} else {
		err = r.attach(version)
	}
	if err != nil {
		return err
	}
	if r.schema.objects[r.table.sourceName] != r.table.source {
		return errConflict
	}
	r.overlay.base = r.pages
	err = r.session.ReportFileChange()
	r.session.DiscardAllPages()
	return errors.Join(err, r.session.Begin())
}

func (r *tableReader) close() {
	r.session.Close()
	r.detach()
}
