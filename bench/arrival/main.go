// Arrival sends the requests of moves at a fixed rate to a network of `vostok sim up`, and
// reports their latency. Its movers have no profile and encrypt nothing, so one core offers
// as many as 15 cores of real clients. They leave the first relay for the second, and keep
// their records on three of the others.
//
//	vostok sim up --dir net --relays 8
//	go run ./bench/arrival -dir net -rate 300 -count 6000 -profiles out
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/network"
	"example.org/vostok/relay"
)

var (
	directory        = flag.String("dir", "net", "directory of the network")
	rate             = flag.Int("rate", 300, "moves per second")
	moverCount       = flag.Int("count", 6000, "number of moves")
	profileDirectory = flag.String("profiles", ".", "existing directory for the CPU profile of each node")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	relays, err := network.Load(filepath.Join(*directory, "network.json"))
	if err != nil {
		return err
	}
	if len(relays.Domains()) < 2+api.LeaseRelayCount || min(*rate, *moverCount) < 1 {
		return fmt.Errorf("expected at least %d relays, and a positive -rate and -count", 2+api.LeaseRelayCount)
	}
	logins, err := createAccounts(ctx, relays)
	if err != nil {
		return err
	}
	nodes, err := filepath.Glob(filepath.Join(*directory, "relay*"))
	for _, node := range nodes {
		err = errors.Join(err, relay.StartCPUProfile(ctx, node))
	}
	if err != nil {
		return err
	}
	err = runMoves(ctx, relays, logins)
	for _, node := range nodes {
		content, stopErr := relay.StopCPUProfile(ctx, node)
		err = errors.Join(err, stopErr, os.WriteFile(filepath.Join(*profileDirectory, filepath.Base(node)+".pprof"), content, 0o600))
	}
	return err
}

func createAccounts(ctx context.Context, relays *network.Network) ([]api.Credentials, error) {
	const concurrency = 256
	transport := relays.NewHTTPTransport()
	transport.MaxIdleConnsPerHost = concurrency
	defer transport.CloseIdleConnections()
	logins := make([]api.Credentials, *moverCount)
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range logins {
		logins[index] = profile.GenerateCredentials(relays.Domains()[0])
		group.Go(func() error {
			_, err := api.NewClient(transport).CreateAccount(ctx, logins[index], profile.GenerateDeviceID())
			return err
		})
	}
	return logins, group.Wait()
}

// runMoves measures each latency from the time at which the move was due.
func runMoves(ctx context.Context, relays *network.Network, logins []api.Credentials) error {
	group, start := buildGroup(relays.Domains()), time.Now()
	latencies, failures := make([]time.Duration, len(logins)), make([]error, len(logins))
	var movers sync.WaitGroup
	for index, login := range logins {
		due := start.Add(time.Duration(index) * time.Second / time.Duration(*rate))
		time.Sleep(time.Until(due))
		movers.Go(func() {
			failures[index] = sendMove(ctx, relays, login, group)
			latencies[index] = time.Since(due).Round(time.Millisecond)
		})
	}
	movers.Wait()
	slices.Sort(latencies)
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	fmt.Printf("%.0f moves/s, %d failed, p50 %v, p99 %v\n",
		float64(len(logins)-len(failures))/time.Since(start).Seconds(), len(failures), latencies[len(logins)/2], latencies[len(logins)*99/100])
	return errors.Join(failures[:min(len(failures), 3)]...)
}
