package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"quorate/internal/harness/bench/plot"
	"quorate/internal/harness/localcluster"
)

// saveFile writes a file in the output directory, if there is one.
func (o SystemOptions) saveFile(name string, content []byte) error {
	if o.OutputDirectory == "" {
		return nil
	}
	return errors.Join(os.MkdirAll(o.OutputDirectory, 0o755), os.WriteFile(filepath.Join(o.OutputDirectory, name), content, 0o644))
}

func (o SystemOptions) saveJSON(name string, document any) error {
	content, err := json.Marshal(document)
	if err != nil {
		return err
	}
	return o.saveFile(name, content)
}

// selectLocalSystem returns the options that start the named system and save its files in subdirectory.
func (o SystemOptions) selectLocalSystem(name, subdirectory string) SystemOptions {
	if name == systemQuorate {
		o.Postgres = PostgresOptions{}
	}
	if o.OutputDirectory != "" {
		o.OutputDirectory = filepath.Join(o.OutputDirectory, subdirectory)
	}
	return o
}

func (o SystemOptions) saveResult(result Result) error {
	err := o.saveJSON("result.json", result)
	for _, measurement := range result.Measurements {
		err = errors.Join(err, o.saveFile(measurement.Case.String()+".svg", plotTimeline(result.System, measurement).RenderSVG()))
	}
	return err
}

func (s *system) saveLogs(cluster *localcluster.Cluster) (err error) {
	for _, node := range cluster.Nodes() {
		// A node that never started has no log.
		if content, readError := os.ReadFile(node.LogPath); readError == nil {
			err = errors.Join(err, s.options.saveFile(filepath.Base(node.LogPath), content))
		}
	}
	return err
}

func plotTimeline(systemName string, measurement Measurement) plot.Chart {
	chart := plot.Chart{
		Title:  fmt.Sprintf("%s: %s", systemName, measurement.Case.describeLoad()),
		XLabel: "time (s)", YLabel: "latency per second (ms)",
		Series: []plot.Series{{Name: "write p99"}, {Name: "read p99"}, {Name: "write p50"}, {Name: "read p50"}},
		Bands:  []plot.Bands{{Name: "follower replacement"}, {Name: "leader replacement"}},
	}
	for second, sample := range measurement.Timeline[:min(int(measurement.Seconds), len(measurement.Timeline))] {
		for index, latency := range []float64{sample.Writes.P99, sample.Reads.P99, sample.Writes.P50, sample.Reads.P50} {
			chart.Series[index].Points = append(chart.Series[index].Points, plot.Point{X: float64(second) + 0.5, Y: latency})
		}
	}
	for _, replacement := range measurement.Replacements {
		bands := &chart.Bands[0]
		if replacement.WasLeader {
			bands = &chart.Bands[1]
		}
		bands.Ranges = append(bands.Ranges, [2]float64{replacement.StartSeconds, replacement.StartSeconds + replacement.SecondsToVoter})
	}
	return chart
}
