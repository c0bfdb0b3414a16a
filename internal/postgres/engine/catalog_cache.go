package engine

import (
	"slices"
	"sync"

	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// maxCachedCatalogCount allows for open transactions on earlier versions. The catalogs share their unchanged objects.
const maxCachedCatalogCount = 8

// catalogCache holds the recent catalogs, the most recently used first.
type catalogCache struct {
	mutex    sync.Mutex
	catalogs []*catalog.Catalog
}

var catalogs catalogCache

// findCatalog returns the catalog with version if it is cached, and otherwise the best base from which to decode it.
func (c *catalogCache) findCatalog(version uint64) *catalog.Catalog {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.catalogs, func(cached *catalog.Catalog) bool { return cached.Version == version }); index >= 0 {
		found := c.catalogs[index]
		copy(c.catalogs[1:], c.catalogs[:index])
		c.catalogs[0] = found
	}
	if len(c.catalogs) == 0 {
		return catalog.Empty
	}
	return c.catalogs[0]
}

func (c *catalogCache) addCatalog(added *catalog.Catalog) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	others := slices.DeleteFunc(c.catalogs, func(cached *catalog.Catalog) bool { return cached.Version == added.Version })
	c.catalogs = slices.Insert(others[:min(len(others), maxCachedCatalogCount-1)], 0, added)
}

// loadCatalog returns the catalog that connection sees.
func loadCatalog(connection Connection) (*catalog.Catalog, error) {
	if exists, err := connection.HasTable(catalog.TableName); !exists && connection.IsNewCluster() {
		return catalog.Initial, err
	} else if !exists {
		return catalog.Empty, err
	}
	var version uint64
	err := connection.ForEachRow("SELECT version FROM "+catalog.TableName+" WHERE database = 0 AND oid = 0", nil, func(row []query.Value) error {
		version = uint64(row[0].Integer())
		return nil
	})
	decoder := catalog.Decoder{Previous: catalogs.findCatalog(version)}
	if err != nil || decoder.Previous.Version == version {
		return decoder.Previous, err
	}
	sql := "SELECT database, oid, version, kind, definition FROM " + catalog.TableName + " ORDER BY database, oid"
	err = connection.ForEachRow(sql, nil, func(values []query.Value) error {
		row := catalog.Row{
			RowKey:  catalog.RowKey{Database: catalog.OID(values[0].Integer()), OID: catalog.OID(values[1].Integer())},
			Version: uint64(values[2].Integer()), Kind: string(values[3].Bytes()), Definition: values[4].Bytes(),
		}
		if err := decoder.AddRow(&row); err != nil {
			return query.NewSQLError(sqlstate.InternalError, "%v", err)
		}
		return nil
	})
	if err == nil && decoder.Result == nil {
		err = query.NewSQLError(sqlstate.InternalError, "table %s is empty", catalog.TableName)
	}
	if err != nil {
		return nil, err
	}
	catalogs.addCatalog(decoder.Result)
	return decoder.Result, nil
}
