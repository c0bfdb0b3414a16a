package database

import (
	"context"
	"errors"
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/session"
)

const (
	// Warming pauses for warmingPause after every pagesPerWarmingPause pages.
	pagesPerWarmingPause = 16
	warmingPause         = time.Millisecond
)

var errWarmingLimit = errors.New("the interior pages exceed their share of the cache")

// pacedPages reads a limited number of pages slowly.
type pacedPages struct {
	ctx            context.Context
	source         fileformat.Reader
	remainingCount int64
}

func (p *pacedPages) ReadPage(number uint32, destination []byte) error {
	p.remainingCount--
	if p.remainingCount < 0 {
		return errWarmingLimit
	}
	if p.remainingCount%pagesPerWarmingPause == 0 && !timeutil.Sleep(p.ctx, warmingPause) {
		return p.ctx.Err()
	}
	return p.source.ReadPage(number, destination)
}

// WarmInteriorPages loads up to maxPageCount interior pages of b-trees into the store's cache, or renews
// them there. Patches load only the pages that change, but a leader searches through these too.
func (d *Database) WarmInteriorPages(ctx context.Context, maxPageCount int64) error {
	connection := d.NewConnection(session.ModeRead, nil, nil)
	defer connection.Close()
	defer connection.Detach()
	if err := connection.Attach(d.Store.Acquire()); err != nil {
		return err
	}
	var roots []uint32
	err := connection.Session.ForEachRow("SELECT rootpage - 1 FROM sqlite_schema WHERE rootpage > 0", func(row []query.Value) error {
		roots = append(roots, uint32(row[0].Integer()))
		return nil
	})
	if err != nil {
		return err
	}
	file, err := fileformat.Open(&pacedPages{ctx, connection.LivePages(), maxPageCount})
	for index := 0; index < len(roots) && err == nil; index++ {
		err = file.ReadInteriorPages(roots[index])
	}
	if errors.Is(err, errWarmingLimit) {
		return nil
	}
	return err
}
