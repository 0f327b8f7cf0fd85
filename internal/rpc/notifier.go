package rpc

import (
	"context"
	"log/slog"
	"reflect"
	"slices"
	"sync/atomic"

	"github.com/creachadair/jrpc2"

	"example.org/vostok/client"
	"example.org/vostok/internal/client/eventlog"
	"example.org/vostok/internal/client/jsonform"
	"example.org/vostok/internal/client/profile"
)

// maxQueuedEvents is the number of unsent notifications beyond which events are dropped.
const maxQueuedEvents = 1000

// notifier sends events as notifications. It queues them, because Options.OnEvent runs while the
// client holds locks that other processes need.
type notifier struct {
	server        *jrpc2.Server
	logger        *slog.Logger
	selectedTypes atomic.Pointer[[]reflect.Type]
	events        chan client.Event
	isDropping    atomic.Bool
	done          chan struct{}
}

func startNotifier(server *jrpc2.Server, logger *slog.Logger) *notifier {
	n := &notifier{server: server, logger: logger, events: make(chan client.Event, maxQueuedEvents), done: make(chan struct{})}
	go func() {
		defer close(n.done)
		for event := range n.events {
			n.send("event", event)
		}
	}()
	return n
}

// stop must follow the last call of queueEvent.
func (n *notifier) stop() {
	close(n.events)
	<-n.done
}

func (n *notifier) selectTypes(names []string) error {
	var selected []reflect.Type
	for _, name := range names {
		eventType, found := eventlog.FindEventType(name)
		if !found {
			return profile.NewArgumentError("unknown event type %.40q; rpc.discover lists them in the schema Event", name)
		}
		selected = append(selected, eventType)
	}
	n.selectedTypes.Store(&selected)
	return nil
}

func (n *notifier) queueEvent(event client.Event) {
	if selected := n.selectedTypes.Load(); selected == nil || !slices.Contains(*selected, reflect.TypeOf(event)) {
		return
	}
	select {
	case n.events <- event:
		n.isDropping.Store(false)
	default:
		if !n.isDropping.Swap(true) {
			n.logger.Warn("event notifications are dropped, because the output is not read", "unread", maxQueuedEvents)
		}
	}
}

func (n *notifier) send(method string, parameters any) {
	if encoded, err := jsonform.Encode(parameters); err != nil {
		n.logger.Warn("notification has no JSON form", "method", method, "error", err)
	} else {
		_ = n.server.Notify(context.Background(), method, encoded) // It fails only if the server has stopped.
	}
}
