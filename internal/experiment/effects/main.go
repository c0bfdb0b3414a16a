// Command effects compares the replication of statements with the replication of their effects, on
// the freight write load. journal/statements-or-effects.md has the results.
//
// One process holds a leader, four followers and a learner, each with the production page store and
// SQL engine. Entries travel over loopback TCP into the production log, with fdatasync. There are no
// elections, client sockets, idempotency keys or checkpoints, and acknowledgements pass through memory.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"time"
)

type options struct {
	parentDirectory string
	shipmentCount   int64
	cacheBytes      int64
	duration        time.Duration
	seed            uint64
}

func main() {
	var o options
	flag.StringVar(&o.parentDirectory, "directory", os.TempDir(), "parent of the temporary directory for logs and stores")
	flag.Int64Var(&o.shipmentCount, "shipments", 1_000_000, "number of shipments")
	flag.Int64Var(&o.cacheBytes, "cache-bytes", 2<<30, "page cache of each node")
	flag.DurationVar(&o.duration, "duration", 2*time.Second, "duration of each freight case")
	flag.Uint64Var(&o.seed, "seed", rand.Uint64(), "seed of the data and the keys; an odd seed runs effects first")
	flag.Parse()
	if err := runExperiment(o); err != nil {
		log.Fatal(err)
	}
}

func runExperiment(o options) (err error) {
	directory, err := os.MkdirTemp(o.parentDirectory, "quorate-effects-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	start := time.Now()
	nodes, ledger, err := loadNodes(directory, o)
	if err != nil {
		return err
	}
	fmt.Printf("seed %d, %d shipments, loaded in %.1f s\n%s\n", o.seed, o.shipmentCount, time.Since(start).Seconds(), reportHeader)
	for _, load := range listLoads(ledger, o) {
		for _, shipsEffects := range []bool{o.seed%2 == 1, o.seed%2 == 0} {
			run := &trial{nodes: nodes, shipsEffects: shipsEffects}
			if err := run.measureLoad(directory, load); err != nil {
				return fmt.Errorf("%s, %s: %w", load.name, run.getDesignName(), err)
			}
		}
	}
	fmt.Printf("all %d stores had equal pages after every case; %.0f s in total\n", len(nodes), time.Since(start).Seconds())
	return nil
}
