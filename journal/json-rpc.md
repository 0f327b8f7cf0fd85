# JSON-RPC, and events that survive a restart

**Problem.** A program in another language started one process per message, parsed errors from prose, and lost every event that
happened while it was down. `Options.OnEvent` has the same gap for Go programs.

## Events

| Option | Result |
|---|---|
| Page through messages by ID, as `examples/echobot` does | No new storage, but it misses edits, deletions, failures, and all changes of contacts and relays. |
| Let the server store what `OnEvent` gives it | A crash between the two commits loses the event, and other processes log nothing. |
| Write the event in the transaction of its change (chosen) | No further fsync. Every change already passed through `EmitOnCommit`. |

- The log is off until a program enables it, because nobody would acknowledge the events of a person's profile. Finding out costs one
  query per event: `BenchmarkApplyUpdates/batch=512` went from 676 to 701 allocations. Its CPU time was 507, 445 and 440 µs before, and 483, 451 and 442 µs after, on a loaded machine.
- It first had no limit, because a limit loses events. But a profile whose program never returns then grew forever, even with
  disappearing messages. Refusing changes would stop the mail, and disabling the log would lose the recent events too. So beyond
  100,000 rows a marker replaces the oldest, at the ID of the last one dropped: a reader sees it exactly if it has missed an event.
- It holds no content. A copy of the text would outlive a deletion or a timer, so the message is read when the event is.
- An ID is at least the time in milliseconds. With a counter, a restored backup would assign old IDs again, and a program's stored position would skip those events.
- The program pulls. Pushing needs flow control, and a second thread in the simplest client.

In a test with 600 messages and 127 kills of the server at random times, a reader that kept the last ID got each message once.

## Methods

A table of handlers would repeat about 65 signatures and their comments. Instead the server calls `client.Client` by reflection, and
`internal/apigen` extracts the names of parameters and the comments. So renaming a Go parameter would break programs;
`internal/rpc/testdata/published.txt` lists the names and codes, and a test compares them.

Many types had no JSON tags, and adding tags would change what Go programs marshal. `internal/client/jsonform` therefore derives the names.
The log uses it too: `encoding/json` cannot read an empty `Address` back, and refuses a time after the year 9999.

## The library

`creachadair/jrpc2` has batches, cancellation and notifications in both directions. Its source showed five things that the server has to handle:

| Behaviour of v1.3.6 | Handling |
|---|---|
| The end of input drops queued requests and cancels running ones, so a pipe from `echo` gets no answer. | The channel reports the end after the last response. |
| Lines and the queue have no limit. | The channel bounds both. |
| The ID of a request for an unknown method stays in use. | Every name has a handler. |
| A notification delays all later requests, and `run` never returns. | Waiting methods are detached. |
| `[1]` gets -32700, where the specification has -32600. | The channel replaces the code. |

The description passes the validator of `@open-rpc/schema-utils-js` 2.2.1, and the tests check each result against it.
