package transaction

import (
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
)

// logFormat starts an exported log. The logOrigin, the start time and the seed follow, and then each
// statement with its observation.
const logFormat = 1

// logOrigin says where a log was exported.
type logOrigin struct {
	leadershipID uint64
	// definitionVersion is database.State.DefinitionVersion of the transaction's first version.
	definitionVersion uint64
}

func encodeLog(log *writer.Command, origin logOrigin) []byte {
	buffer := codec.AppendUint(codec.AppendUint(make([]byte, 0, 64), logFormat), origin.leadershipID)
	buffer = codec.AppendUint(buffer, origin.definitionVersion)
	buffer = append(codec.AppendInt(buffer, log.Environment.UnixMilliseconds), log.Environment.Seed[:]...)
	for index := range log.Observations {
		buffer = appendObservation(query.AppendStatement(buffer, &log.Request.Statements[index]), &log.Observations[index])
	}
	return buffer
}

func appendObservation(buffer []byte, observed *writer.Observation) []byte {
	buffer = codec.AppendUint(codec.AppendInt(buffer, observed.UnixMilliseconds), observed.RowLimit)
	buffer = codec.AppendBool(codec.AppendUint(buffer, observed.Digest), observed.HasFailed)
	return observed.Rowids.AppendTo(codec.AppendInt(buffer, observed.LastInsertID))
}

// decodeLog sets the environment of log, and appends the statements and observations.
func decodeLog(encoded []byte, log *writer.Command) (origin logOrigin, err error) {
	reader := codec.NewReader(encoded)
	if format := reader.ReadUint(); format != logFormat {
		reader.Fail("format %d, expected %d", format, logFormat)
	}
	origin = logOrigin{leadershipID: reader.ReadUint(), definitionVersion: reader.ReadUint()}
	log.Environment = session.NewEnvironment(time.UnixMilli(reader.ReadInt()))
	copy(log.Environment.Seed[:], reader.ReadFixed(len(log.Environment.Seed)))
	for reader.Len() > 0 && reader.Err() == nil {
		var statement query.Statement
		query.ReadStatement(&reader, &statement)
		log.Request.Statements = append(log.Request.Statements, statement)
		log.Observations = append(log.Observations, writer.Observation{
			UnixMilliseconds: reader.ReadInt(), RowLimit: reader.ReadUint(), Digest: reader.ReadUint(), HasFailed: reader.ReadBool(),
			LastInsertID: reader.ReadInt(), Rowids: rowid.ReadLog(&reader),
		})
	}
	if err := reader.Err(); err != nil {
		return logOrigin{}, query.NewError(query.ClassInvalid, "decode the log of a transaction: %v", err)
	}
	return origin, nil
}
