package main

import (
	"fmt"
	"strings"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/terminal"
)

// warnOfAutoMoves leaves out completed moves, which were reported when the profile learned of them.
func (app *application) warnOfAutoMoves(device *client.Client) error {
	moves, err := device.ListAutoMoves()
	for _, move := range moves {
		if move.State != client.AutoMoveStateDone {
			app.printWarning(describeAutoMove(move))
		}
	}
	return err
}

// describeAutoMove returns one line, in which a relay's text is escaped.
func describeAutoMove(move client.AutoMove) string {
	const optOut = "; 'vostok config auto_move off' prevents that"
	var text string
	switch {
	case move.State == client.AutoMoveStateDone && move.Replacement == "":
		return fmt.Sprintf("%s was removed automatically on %s", move.Address, formatTime(move.At))
	case move.State == client.AutoMoveStateDone:
		return fmt.Sprintf("%s was replaced automatically with %s on %s", move.Address, move.Replacement, formatTime(move.At))
	case move.State == client.AutoMoveStateNoTarget:
		text = fmt.Sprintf("%s cannot be replaced automatically, because your operators have named no further relay; 'vostok relays' lists others", move.Address)
	case move.Problem != "":
		text = fmt.Sprintf("the automatic replacement of %s has failed, and will be retried: %s", move.Address, terminal.EscapeLine(strings.ReplaceAll(move.Problem, "\n", "; ")))
	case len(move.Targets) == 0:
		text = fmt.Sprintf("%s will be removed automatically on %s, since you have an address on a suggested relay", move.Address, formatTime(move.At)) + optOut
	default:
		text = fmt.Sprintf("%s will be replaced automatically on %s with an address on %s", move.Address, formatTime(move.At), move.Targets[0]) + optOut
	}
	if move.Cause == client.AutoMoveCauseOutage {
		return fmt.Sprintf("other relays confirm that %s is down; if it stays so, %s", move.Address.Domain(), text)
	}
	return text
}

func describeReplacement(event client.AddressReplaced) string {
	return fmt.Sprintf("you have left %s automatically, because it is closing or down; your addresses are now %s, and your contacts are told",
		event.Address.Domain(), address.Join(event.Addresses, ", "))
}
