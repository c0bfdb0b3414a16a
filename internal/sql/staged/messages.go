package staged

import (
	"encoding/json"
	"fmt"

	"github.com/zeebo/xxh3"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/btree"
)

// Definition is a row of sqlite_schema. SQL is empty for the index of a constraint.
type Definition struct{ Name, SQL string }

// Target describes the table that receives a load.
type Target struct {
	Table   Definition
	Indexes []Definition
	// ColumnCount is the number of fields in a record.
	ColumnCount int
	// RowidColumn is the index of the INTEGER PRIMARY KEY, or -1.
	RowidColumn int
	// TakesRecords is false if every row must pass through SQLite, as for a trigger or a generated column.
	TakesRecords bool
	// IsEmpty says that the table had no row, so that built b-trees may replace its own.
	IsEmpty bool
	// LastRowid is the highest rowid of the table, or 0 if it is empty.
	LastRowid int64
}

// ComputeHash identifies the definitions of the table and its indexes.
func (t Target) ComputeHash() uint64 {
	t.IsEmpty, t.LastRowid = false, 0
	return xxh3.Hash(Encode(t))
}

// Manifest describes the content of a finished load.
type Manifest struct {
	RowCount, ChunkCount int64
	// TargetHash is that of the Target for which the records were made.
	TargetHash uint64
	// LastRowid is that of the last record, and RowidColumn that of the Target.
	LastRowid   int64
	RowidColumn int
	// PlanHash belongs to the dialect. It identifies the conversion of the input to records.
	PlanHash uint64
	// IsAttachable says that the indexes are built, and that no row violates a constraint other than a foreign key.
	IsAttachable bool
	// IsAppendable is the same for a table that had rows but no index.
	IsAppendable bool
}

// Encode returns the payload for a Target, a Manifest or a plan.
func Encode(message any) []byte {
	encoded, err := json.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode a %T: %v", message, err))
	}
	return encoded
}

// Decode is the inverse of Encode.
func Decode[Message any](payload []byte) (message Message, _ error) {
	if err := json.Unmarshal(payload, &message); err != nil {
		return message, query.NewError(query.ClassInvalid, "decode the %T of a load: %v", message, err)
	}
	return message, nil
}

// Block is the payload of query.LoadAppend.
type Block struct {
	// Position is the number of rows and chunks in the earlier blocks.
	Position int64
	// IsChunk says that Content is one row of RoleChunks. Otherwise it is the content of a RowBuffer.
	IsChunk bool
	Content []byte
}

// AppendTo appends the encoding of b.
func (b Block) AppendTo(buffer []byte) []byte {
	return append(codec.AppendBool(codec.AppendInt(buffer, b.Position), b.IsChunk), b.Content...)
}

// DecodeBlock returns a Block that aliases payload.
func DecodeBlock(payload []byte) (Block, error) {
	reader := codec.NewReader(payload)
	block := Block{Position: reader.ReadInt(), IsChunk: reader.ReadBool()}
	block.Content = reader.ReadFixed(reader.Len())
	return block, reader.Finish()
}

// RowBuffer collects rows as records.
type RowBuffer struct {
	// Content holds for each row a Boolean, its rowid if that is true, and its record.
	Content  []byte
	RowCount int64
	// HasRowids is false if the rows are numbered in the order of the input.
	HasRowids             bool
	FirstRowid, LastRowid int64

	record []byte
}

// AddRow takes a value for each column, and may change them. rowidColumn is -1 if the input has no rowid. AddRow
// returns false unless the rowid is an integer above the last.
func (b *RowBuffer) AddRow(values []query.Value, rowidColumn int) bool {
	if b.HasRowids = rowidColumn >= 0; b.HasRowids {
		rowid := values[rowidColumn]
		if rowid.Kind() != query.KindInteger || b.RowCount > 0 && rowid.Integer() <= b.LastRowid {
			return false
		}
		if b.LastRowid, values[rowidColumn] = rowid.Integer(), (query.Value{}); b.RowCount == 0 {
			b.FirstRowid = b.LastRowid
		}
	}
	b.appendRow(values, b.LastRowid, b.HasRowids)
	return true
}

// AddRowWithHint is AddRow without a rowid column. The row gets the rowid hint if that exceeds all earlier ones.
func (b *RowBuffer) AddRowWithHint(values []query.Value, hint int64) { b.appendRow(values, hint, true) }

func (b *RowBuffer) appendRow(values []query.Value, rowid int64, hasRowid bool) {
	if b.Content = codec.AppendBool(b.Content, hasRowid); hasRowid {
		b.Content = codec.AppendInt(b.Content, rowid)
	}
	b.record = btree.AppendRecord(b.record[:0], values)
	b.Content = codec.AppendBytes(b.Content, b.record)
	b.RowCount++
}

// ReadRow decodes the next row of RowBuffer.Content. Its rowid follows lastRowid, unless isFirst is set or it has a higher one.
func ReadRow(reader *codec.Reader, lastRowid int64, isFirst bool) (rowid int64, record []byte) {
	if rowid = lastRowid + 1; reader.ReadBool() {
		if own := reader.ReadInt(); own > lastRowid || isFirst {
			rowid = own
		}
	}
	return rowid, reader.ReadBytes()
}
