package job

import (
	"cmp"
	"crypto/rand"
	"strings"
	"time"

	"quorate/api"
	"quorate/internal/query"
	"quorate/internal/sql/session"
)

const (
	// maxListedSQLBytes limits api.Job.SQL.
	maxListedSQLBytes = 1024
	// progressInterval is the number of page accesses between two reports.
	progressInterval = 256
)

// phase is a part of a job, with the range of api.Job.Progress that it covers.
type phase struct {
	name       string
	start, end float64
}

var (
	phaseExecuting   = phase{"executing", 0, 0.6}
	phaseBuilding    = phase{"building", 0, 0.75}
	phaseAnalyzing   = phase{"analyzing", 0, 1}
	phaseStoring     = phase{"storing", 0.75, 0.95}
	phaseWaiting     = phase{"waiting for another job", 0.6, 0.6}
	phaseStaging     = phase{"staging", 0.6, 1}
	phaseStoringRows = phase{"storing", 0.6, 1}
	phaseCatchingUp  = phase{"catching up", 0.95, 1}
	phaseChanging    = phase{"changing rows", 0, 1}
	phaseMoving      = phase{"moving pages", 0, 1}
	phaseMerging     = phase{"merging", 0, 1}

	phaseFreeing = phase{"freeing pages", 0, 1}
)

func newStatus(kind api.JobKind, request *query.Request) api.Job {
	var sql []byte
	for index := 0; index < len(request.Statements) && len(sql) < maxListedSQLBytes; index++ {
		if index > 0 {
			sql = append(sql, "; "...)
		}
		sql = append(sql, session.NormalizeStatement(&request.Statements[index])...)
	}
	return api.Job{
		ID: api.GetJobID(cmp.Or(request.IdempotencyKey, rand.Text())), Kind: kind, Phase: "queued", StartedAt: time.Now(),
		SQL: strings.ToValidUTF8(string(sql[:min(len(sql), maxListedSQLBytes)]), ""),
	}
}

// reportProgress records that doneCount of about totalCount units of the current phase are finished.
func (j *job) reportProgress(current phase, doneCount, totalCount int) {
	progress := current.start + (current.end-current.start)*min(float64(doneCount)/float64(max(totalCount, 1)), 0.99)
	j.mutex.Lock()
	isNewPhase := j.status.Phase != current.name
	if j.initialTime.IsZero() || progress < j.status.Progress {
		j.initialTime, j.initialProgress = time.Now(), progress
	}
	j.status.Phase, j.status.Progress = current.name, progress
	j.mutex.Unlock()
	if isNewPhase && j.manager.OnPhase != nil {
		j.manager.OnPhase(j.getStatus())
	}
}

func (j *job) reportRowCount(rowCount int64) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.status.RowsAffected = rowCount
}

func (j *job) getStatus() api.Job {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	status := j.status
	if gained := status.Progress - j.initialProgress; gained > 0 {
		status.RemainingSeconds = time.Since(j.initialTime).Seconds() * (1 - status.Progress) / gained
	}
	return status
}
