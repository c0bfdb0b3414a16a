// Package access wraps a service.Node with the rules that are the same in every protocol: it keeps
// api.RoleDML from changing the schema, and writes administration and schema changes to the audit log.
package access

import (
	"context"
	"io"

	"quorate/api"
	"quorate/internal/query"
	"quorate/internal/security/audit"
	"quorate/internal/service"
	"quorate/internal/service/backup"
)

// Node implements service.Node, service.Queries and service.Jobs by calling the embedded ones.
type Node struct {
	service.Node
	service.Queries
	service.Jobs
	Audit *audit.Log
	// LogsLiterals records schema changes as they were received, instead of normalized.
	LogsLiterals bool
}

// runAudited records the start of operation, runs it and records its outcome. The outcome is only the class
// of the error, because its text can quote values.
func (n *Node) runAudited(ctx context.Context, event audit.Event, operation func() error, details ...any) error {
	client := service.GetClient(ctx)
	n.Audit.RecordStart(event, client, details...)
	n.Audit.Sync()
	err := operation()
	n.Audit.RecordEvent(event, client, append(details, "outcome", describeOutcome(err))...)
	return err
}

func describeOutcome(err error) string {
	if err == nil {
		return "ok"
	}
	return query.GetClass(err).Name()
}

// PutUser implements service.Users.
func (n *Node) PutUser(ctx context.Context, user api.User, password string) error {
	return n.runAudited(ctx, audit.EventUser, func() error { return n.Node.PutUser(ctx, user, password) },
		"operation", "put", "name", user.Name, "role", user.Role, "sets_password", password != "")
}

// DeleteUser implements service.Users.
func (n *Node) DeleteUser(ctx context.Context, name string) error {
	return n.runAudited(ctx, audit.EventUser, func() error { return n.Node.DeleteUser(ctx, name) }, "operation", "delete", "name", name)
}

// CreateCluster implements service.Cluster.
func (n *Node) CreateCluster(ctx context.Context) error {
	return n.runAudited(ctx, audit.EventMembership, func() error { return n.Node.CreateCluster(ctx) }, "operation", "init")
}

// ChangeMembers implements service.Cluster.
func (n *Node) ChangeMembers(ctx context.Context, change api.MemberChange) error {
	return n.runAudited(ctx, audit.EventMembership, func() error { return n.Node.ChangeMembers(ctx, change) },
		"operation", change.Operation, "node_id", change.NodeID, "new_node_id", change.NewNodeID, "voters", change.VoterCount)
}

// TransferLeadership implements service.Cluster.
func (n *Node) TransferLeadership(ctx context.Context, nodeID string) error {
	return n.runAudited(ctx, audit.EventLeadership, func() error { return n.Node.TransferLeadership(ctx, nodeID) }, "node_id", nodeID)
}

// OpenBackup implements service.Backups.
func (n *Node) OpenBackup(ctx context.Context) (image backup.Image, err error) {
	err = n.runAudited(ctx, audit.EventBackup, func() error {
		image, err = n.Node.OpenBackup(ctx)
		return err
	})
	return image, err
}

// Restore implements service.Backups.
func (n *Node) Restore(ctx context.Context, source io.Reader, overwrite bool) (warnings []string, err error) {
	err = n.runAudited(ctx, audit.EventRestore, func() error {
		warnings, err = n.Node.Restore(ctx, source, overwrite)
		return err
	}, "overwrite", overwrite)
	return warnings, err
}

// CancelJob implements service.Jobs.
func (n *Node) CancelJob(ctx context.Context, jobID string) error {
	return n.runAudited(ctx, audit.EventCancel, func() error { return n.Jobs.CancelJob(ctx, jobID) }, "job_id", jobID)
}

// CancelQuery implements service.Queries.
func (n *Node) CancelQuery(ctx context.Context, queryID string) error {
	return n.runAudited(ctx, audit.EventCancel, func() error { return n.Queries.CancelQuery(ctx, queryID) }, "id", queryID)
}
