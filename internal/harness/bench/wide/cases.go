package wide

// ScalingCase is the name of the case that is repeated on other cluster sizes.
const ScalingCase = "mixed-256"

func runOnce(int64) int64 { return 1 }

// Cases are all cases, in the order in which they run.
var Cases = []Case{
	{Name: "one-client-reads", ConnectionCount: 1, unit: "requests", operate: (*worker).readTicket},
	{Name: "one-client-writes", ConnectionCount: 1, unit: "requests", operate: (*worker).addComment, check: (*worker).checkComments},
	{Name: ScalingCase, ConnectionCount: 256, unit: "requests", operate: (*worker).runMixedRequest, check: (*worker).checkComments},
	{Name: "mixed-2000", ConnectionCount: 2000, unit: "requests", operate: (*worker).runMixedRequest, check: (*worker).checkComments},
	{Name: "mixed-10000", ConnectionCount: 10_000, unit: "requests", operate: (*worker).runMixedRequest, check: (*worker).checkComments},
	{Name: "literal-reads", ConnectionCount: 256, unit: "requests", operate: (*worker).readTicketByLiteral},
	{
		Name: "literal-writes", ConnectionCount: 256, unit: "requests",
		operate: (*worker).addCommentByLiteral, check: (*worker).checkComments,
	},
	{
		Name: "transactions", ConnectionCount: 64, unit: "commits", needsTransactions: true,
		operate: transferAmong(agentCount), check: (*worker).checkCredits,
	},
	{
		Name: "hot-transactions", ConnectionCount: 16, unit: "commits", needsTransactions: true,
		operate: transferAmong(hotAgentCount), check: (*worker).checkCredits,
	},
	{Name: "large-result", ConnectionCount: 1, unit: "rows", countOperations: runOnce, operate: (*worker).readAllTickets},
	{Name: "report", ConnectionCount: 1, unit: "rows", countOperations: runOnce, operate: (*worker).runReport},
	{
		Name: "mixed-beside-reports", ConnectionCount: 256 + reportWorkerCount, unit: "requests",
		operate: (*worker).runReportOrRequest, check: (*worker).checkComments,
	},
	{
		Name: "create-index", ConnectionCount: 1, unit: "rows", countOperations: runOnce,
		operate: (*worker).createIndex, check: (*worker).checkAndDropIndex,
	},
	{
		Name: "bulk-batches", ConnectionCount: 4, unit: "rows", countOperations: countImportBatches,
		operate: (*worker).importByBatch, check: (*worker).checkImports,
	},
	{
		Name: "bulk-values", ConnectionCount: 4, unit: "rows", countOperations: countImportBatches,
		operate: (*worker).importByValues, check: (*worker).checkImports,
	},
	{
		Name: "100kb-writes", ConnectionCount: 16, unit: "rows", countOperations: countAttachments,
		operate: (*worker).addAttachment, check: (*worker).checkAttachments,
	},
	{Name: "100kb-reads", ConnectionCount: 16, unit: "rows", prepare: (*worker).ensureAttachments, operate: (*worker).readAttachment},
}
