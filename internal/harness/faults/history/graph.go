package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
)

type edge struct {
	source, target int
	kind           string
}

// dependencyGraph has an edge wherever one transaction must precede another in every serial order. The
// vertices after the transactions are points in time, which keep the real-time edges linear in number.
type dependencyGraph struct {
	transactionCount int
	edges            [][]edge
}

func newDependencyGraph(transactions []Transaction) *dependencyGraph {
	count := len(transactions)
	graph := &dependencyGraph{transactionCount: count, edges: make([][]edge, 2*count+1)}
	var acknowledged []int
	for index, transaction := range transactions {
		if transaction.Outcome == Acknowledged {
			acknowledged = append(acknowledged, index)
		}
	}
	slices.SortFunc(acknowledged, func(a, b int) int { return cmp.Compare(transactions[a].End, transactions[b].End) })
	for rank, index := range acknowledged {
		graph.addEdge(index, count+rank, "real-time")
		graph.addEdge(count+rank, count+rank+1, "")
	}
	for index, transaction := range transactions {
		endedCount := sort.Search(len(acknowledged), func(rank int) bool {
			return transactions[acknowledged[rank]].End >= transaction.Start
		})
		if endedCount > 0 {
			graph.addEdge(count+endedCount-1, index, "")
		}
	}
	return graph
}

func (g *dependencyGraph) addEdge(source, target int, kind string) {
	if source != target {
		g.edges[source] = append(g.edges[source], edge{source, target, kind})
	}
}

// findCycle describes one cycle, or returns "" if there is none.
func (g *dependencyGraph) findCycle() string {
	isVisited, isFinished := make([]bool, len(g.edges)), make([]bool, len(g.edges))
	var visitVertex func(vertex int, path []edge) []edge
	visitVertex = func(vertex int, path []edge) []edge {
		if isFinished[vertex] {
			return nil
		} else if isVisited[vertex] {
			return path[slices.IndexFunc(path, func(step edge) bool { return step.source == vertex }):]
		}
		isVisited[vertex] = true
		for _, next := range g.edges[vertex] {
			if cycle := visitVertex(next.target, append(path, next)); cycle != nil {
				return cycle
			}
		}
		isFinished[vertex] = true
		return nil
	}
	var description strings.Builder
	for vertex := 0; vertex < g.transactionCount && description.Len() == 0; vertex++ {
		for _, step := range visitVertex(vertex, nil) {
			if step.source < g.transactionCount {
				fmt.Fprintf(&description, "(transaction %d, %s)", step.source, step.kind)
			}
		}
	}
	return description.String()
}
