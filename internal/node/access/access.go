// Package access wraps a service.Node with the rules that are the same in every protocol: it keeps
// api.RoleDML from changing the schema, and writes administration and schema changes to the audit log.
package access

import (
	"context"
	"io"

	"quorate/api"
	"quorate/internal/security/audit"
	"quorate/internal/service"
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

// runAudited records the start of operation, runs it and records its outcome.
func (n *Node) runAudited(ctx context.Context, event audit.Event, operation func() error, details ...any) error {
	recordOutcome := n.Audit.BeginOperation(event, service.GetClient(ctx), details...)
	err := operation()
	recordOutcome(err)
	return err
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
		"operation", change.Operation, "node_id", change.NodeID, "new_node_id", change.NewNodeID, "voters", change.VoterCount, "region", change.Region)
}

// TransferLeadership implements service.Cluster.
func (n *Node) TransferLeadership(ctx context.Context, nodeID string) error {
	return n.runAudited(ctx, audit.EventLeadership, func() error { return n.Node.TransferLeadership(ctx, nodeID) }, "node_id", nodeID)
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

// ResumeJob implements service.Jobs.
func (n *Node) ResumeJob(ctx context.Context, jobID string) error {
	return n.runAudited(ctx, audit.EventResume, func() error { return n.Jobs.ResumeJob(ctx, jobID) }, "job_id", jobID)
}

// CancelQuery implements service.Queries.
func (n *Node) CancelQuery(ctx context.Context, queryID string) error {
	return n.runAudited(ctx, audit.EventCancel, func() error { return n.Queries.CancelQuery(ctx, queryID) }, "id", queryID)
}
