package transaction

import (
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
)

// logFormat starts an exported log. The leadership ID, the start time and the seed follow, and then each
// statement with its observation.
const logFormat = 1

func encodeLog(log *writer.Command, leadershipID uint64) []byte {
	buffer := codec.AppendUint(codec.AppendUint(make([]byte, 0, 64), logFormat), leadershipID)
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
func decodeLog(encoded []byte, log *writer.Command) (leadershipID uint64, err error) {
	reader := codec.NewReader(encoded)
	if format := reader.ReadUint(); format != logFormat {
		reader.Fail("format %d, expected %d", format, logFormat)
	}
	leadershipID = reader.ReadUint()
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
		return 0, query.NewError(query.ClassInvalid, "decode the log of a transaction: %v", err)
	}
	return leadershipID, nil
}
