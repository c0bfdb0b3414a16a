package sqlite

import (
	wasm "github.com/ncruces/go-sqlite3-wasm/v6"
	"github.com/ncruces/go-sqlite3-wasm/v6/fts5"
	"github.com/ncruces/go-sqlite3-wasm/v6/rtree"
)

// customFTS5Callbacks lists the imports for custom tokenizers and functions. None is registered.
type customFTS5Callbacks interface {
	Xgo_destroy(int32)
	Xgo_fts5_create(_, _, _, _ int32) int32
	Xgo_fts5_function(_, _, _, _, _ int32)
	Xgo_fts5_token(_, _, _, _, _, _ int32) int32
	Xgo_fts5_tokenize(_, _, _, _, _, _, _, _ int32) int32
}

// extensionImports links a position-independent extension module to an instance of SQLite.
type extensionImports struct {
	*wasm.Module
	customFTS5Callbacks
	memory                *linearMemory
	memoryBase, tableBase int32
}

func (e *extensionImports) Xmemory() wasm.Memory   { return e.memory }
func (e *extensionImports) X__memory_base() *int32 { return &e.memoryBase }
func (e *extensionImports) X__table_base() *int32  { return &e.tableBase }

// linkExtension reserves an extension's static data and its entries in the function table.
func (c *Conn) linkExtension(memorySize, memoryAlignment, tableSize, _ int64) *extensionImports {
	memoryBase := requireAddress(c.module.Xmemalign(int32(memoryAlignment), int32(memorySize)))
	table := c.module.X__indirect_function_table()
	tableBase := int32(len(*table))
	*table = append(*table, make([]any, tableSize)...)
	return &extensionImports{Module: c.module, memory: &c.memory, memoryBase: memoryBase, tableBase: tableBase}
}

func (c *Conn) loadExtensions() error {
	for _, extension := range []interface {
		X__wasm_apply_data_relocs()
		Xsqlite3_extension_init(_, _, _ int32) int32
	}{fts5.New(c.linkExtension(fts5.DylinkInfo())), rtree.New(c.linkExtension(rtree.DylinkInfo()))} {
		extension.X__wasm_apply_data_relocs()
		if err := c.checkCode(extension.Xsqlite3_extension_init(c.handle, 0, 0)); err != nil {
			return err
		}
	}
	table := c.getFunctionTable()
	c.replaceRankLogarithm(table)
	refreshBeforeFullTextCheck(table)
	return nil
}

// refreshBeforeFullTextCheck makes FTS5's integrity check discard the index structure of an earlier version
// of the file. FTS5 does that only when it opens a cursor, and in its xBegin method, which does nothing else.
func refreshBeforeFullTextCheck(table functionTable) {
	refreshStructure := findFunction[func(int32) int32](table, "fts5BeginMethod")
	wrapFunction(table, "fts5IntegrityMethod", func(check func(_, _, _, _, _ int32) int32) func(_, _, _, _, _ int32) int32 {
		return func(virtualTable, schema, name, isQuick, message int32) int32 {
			_ = refreshStructure(virtualTable) // The check reads the same pages, and reports a failure itself.
			return check(virtualTable, schema, name, isQuick, message)
		}
	})
}

// removeDecimalExtension keeps the decimal functions, which are not part of the SQLite library, from
// being registered. decimal_mul('1e999999', '1e999999') takes 10^12 uninterruptible operations.
func removeDecimalExtension(table functionTable) {
	replaceFunction(table, "sqlite3_decimal_init", func(_, _, _ int32) int32 { return codeOK })
}
