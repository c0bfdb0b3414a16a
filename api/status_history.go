package api

import "time"

// ClientTraffic summarizes one second of requests at the nodes that clients sent them to, so a forwarded
// request counts once. The commit of an interactive transaction is a write, and its other calls are reads.
type ClientTraffic struct {
	// Reads and Writes cover the requests that succeeded.
	Reads  Traffic `json:"reads"`
	Writes Traffic `json:"writes"`
	// ErrorsPerSecond counts the requests that were refused or in which a statement failed.
	ErrorsPerSecond float64 `json:"errors_per_second"`
}

// TrafficSample is the ClientTraffic of the cluster: the sum of each rate and the maximum of each latency.
type TrafficSample struct {
	UnixMilliseconds int64 `json:"unix_ms"`
	// NodeCount is the number of nodes that the sample covers. It is 1 on a node without a leader.
	NodeCount int `json:"node_count"`
	ClientTraffic
}

// LeaderChange is a node's observation of a new leader or, if Leader is empty, of the loss of one.
type LeaderChange struct {
	Time   time.Time `json:"time"`
	Term   uint64    `json:"term"`
	Leader string    `json:"leader"`
}

// StatusHistory is what one process has observed, oldest first.
type StatusHistory struct {
	// Samples has one element for each second of the last hour in which the process ran.
	Samples       []TrafficSample `json:"samples"`
	LeaderChanges []LeaderChange  `json:"leader_changes"`
}
