// Command echobot answers every chat message with its text. It shows how to build
// a long-running program on package client.
//
// Create its profile with the vostok command, which also works while the bot runs:
//
//	vostok init relay.example.org --profile bot --name Echo
//	vostok contact export --profile bot > echo.vcf
//	go run ./examples/echobot -profile bot &
//	vostok move other.example.net --profile bot
//
// The bot has no code for moves, its own or its contacts': Run follows both.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/client"
)

func main() {
	profileDirectory := flag.String("profile", "", "`DIR` of the bot's profile")
	networkFile := flag.String("network", os.Getenv("VOSTOK_NETWORK"), "network `FILE` of a local network")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runBot(ctx, *profileDirectory, *networkFile)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "echobot:", err)
		os.Exit(1)
	}
}

// runBot answers messages until ctx ends.
func runBot(ctx context.Context, profileDirectory, networkFile string) (err error) {
	// OnEvent must not send, so it only wakes the goroutine that does.
	newMessages := make(chan struct{}, 1)
	options := client.Options{OnEvent: func(event client.Event) {
		if _, isMessage := event.(client.MessageStored); isMessage {
			select {
			case newMessages <- struct{}{}:
			default:
			}
		}
	}}
	if networkFile != "" {
		if options.Network, err = client.LoadNetwork(networkFile); err != nil {
			return err
		}
	}
	bot, err := client.Open(profileDirectory, options)
	if err != nil {
		return err
	}
	workers, workerContext := errgroup.WithContext(ctx)
	workers.Go(func() error { return bot.Run(workerContext) })
	workers.Go(func() error { return answerMessages(workerContext, bot, newMessages) })
	if err = workers.Wait(); ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, bot.Close())
}

// answerMessages answers each message once, also across restarts: the idempotency key
// makes a second answer to a message return the first.
func answerMessages(ctx context.Context, bot *client.Client, newMessages <-chan struct{}) error {
	const pageSize = 100
	for lastID := int64(0); ; {
		questions, err := bot.ListMessages(client.MessageQuery{IncomingOnly: true, AfterID: lastID, FromOldest: true, Limit: pageSize})
		if err != nil {
			return err
		}
		for _, question := range questions {
			if lastID = question.ID; question.Group != "" || strings.TrimSpace(question.Text) == "" || len(question.Text) > client.MaxTextSize {
				continue
			}
			_, err := bot.QueueDraft(ctx, client.Draft{Contact: question.Contact, Text: question.Text, IdempotencyKey: question.MessageID})
			if err != nil && !errors.Is(err, client.ErrContactBlocked) {
				return err
			}
		}
		if len(questions) == pageSize {
			continue
		}
		select {
		case <-newMessages:
		case <-ctx.Done():
			return nil
		}
	}
}
