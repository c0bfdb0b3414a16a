package pagestore_test

import (
	"slices"
	"testing"

	"quorate/internal/storage/pagestore"
)

// copyGroup transfers the pages of group that importer lacks.
func copyGroup(export *pagestore.Export, importer *pagestore.Import, group pagestore.Group) error {
	incoming := importer.InspectGroup(group)
	var pages []pagestore.StoredPage
	err := export.ReadGroup(group, incoming.LocalHashes(), func(page pagestore.StoredPage) {
		pages = append(pages, pagestore.StoredPage{Hash: page.Hash, Record: slices.Clone(page.Record)})
	})
	if err == nil {
		err = incoming.SetPages(pages)
	}
	if err == nil {
		err = importer.StoreGroup(incoming)
	}
	return err
}

// copyCheckpoint imports the last checkpoint of source into destination, and saves the progress after each group.
func copyCheckpoint(t testing.TB, source, destination *pagestore.Store) error {
	export := source.OpenExport()
	defer export.Close()
	importer, err := destination.BeginImport(t.Context(), export.Description())
	if err != nil {
		return err
	}
	defer importer.Close()
	for group := range importer.Groups() {
		if err := copyGroup(export, importer, group); err != nil {
			return err
		}
		if err := importer.SaveProgress(); err != nil {
			return err
		}
	}
	return importer.Install(t.Context())
}
