package bulkload

import (
	"cmp"
	"time"

	"quorate/internal/postgres/copyformat"
	"quorate/internal/postgres/engine"
	"quorate/internal/postgres/settings"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/staged"
)

// copyFormat is the Format of COPY FROM.
type copyFormat struct{ converter *engine.CopyConverter }

func (f copyFormat) AppendRecords(rows *staged.RowBuffer, chunk Chunk) (bool, error) {
	return f.converter.AppendRecords(rows, chunk.Data, chunk.IsFirst)
}

func (copyFormat) EncodeChunk(chunk Chunk) ([]byte, error) {
	return engine.EncodeCopyChunk(chunk.Data, chunk.IsFirst), nil
}

// ConfigureCopy completes c for a COPY FROM with options, given the result of query.LoadDescribe.
func (c *Config) ConfigureCopy(encodedPlan []byte, options *copyformat.Options) error {
	plan, err := staged.Decode[engine.CopyPlan](encodedPlan)
	if err != nil {
		return err
	}
	now := time.Now().UnixMicro()
	context := types.Context{
		Settings:        settings.GetFormats(c.Statement.Settings),
		TransactionTime: types.ConvertUnixMicroseconds(cmp.Or(c.Statement.TransactionTime, now)), StatementTime: types.ConvertUnixMicroseconds(now),
	}
	c.Target, c.PlanHash, c.Format = plan.Target, plan.ComputeHash(), copyFormat{plan.NewConverter(options, context)}
	return nil
}
