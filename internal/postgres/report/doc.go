// Package report plans a query of a PostgreSQL database for package vector, and says when that is better than SQLite.
//
// A plan serves one execution: it has the values of the parameters, and its estimates come from samples of the version
// that the query reads. There are no stored statistics.
//
//   - Inner and left joins are ordered greedily, by the estimated size of each result. The smaller side becomes the hash table.
//   - No plan has a nested loop over an index. A join passes its keys to the scans below, which search an index if they are few.
//   - A correlated subquery becomes a join, and an uncorrelated scalar one a constant that is computed first.
//
// The planner refuses every construct that it does not fully support. It does so by panicking with a refusal, which
// NewPlan recovers.
package report
