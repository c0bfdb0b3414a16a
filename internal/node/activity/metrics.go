package activity

import (
	"time"

	"quorate/internal/platform/timeutil"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	runningDescription = prometheus.NewDesc("running_queries", "Requests and open transactions of this node's clients.", nil, nil)
	oldestDescription  = prometheus.NewDesc("oldest_query_seconds", "Age of the oldest request or open transaction.", nil, nil)
	slowDescription    = prometheus.NewDesc("slow_queries_total", "Requests that took at least --slow-query-threshold.", nil, nil)
)

// metricsCollector is separate from Registry, whose Describe method belongs to service.Database.
type metricsCollector struct{ registry *Registry }

// NewCollector returns the Prometheus collector of r.
func (r *Registry) NewCollector() prometheus.Collector { return metricsCollector{r} }

func (c metricsCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c metricsCollector) Collect(metrics chan<- prometheus.Metric) {
	var runningCount int
	var oldestAge time.Duration
	now := timeutil.ReadMonotonicClock()
	c.registry.visitEntries(func(e *entry) {
		runningCount++
		oldestAge = max(oldestAge, now-e.startTime)
	})
	metrics <- prometheus.MustNewConstMetric(runningDescription, prometheus.GaugeValue, float64(runningCount))
	metrics <- prometheus.MustNewConstMetric(oldestDescription, prometheus.GaugeValue, oldestAge.Seconds())
	metrics <- prometheus.MustNewConstMetric(slowDescription, prometheus.CounterValue, float64(c.registry.slowLog.totalCount.Load()))
}
