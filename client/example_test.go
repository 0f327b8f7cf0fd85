package client_test

import (
	"bytes"
	"context"
	"fmt"

	"example.org/vostok/client"
)

func Example() {
	ctx := context.Background()
	relays := startExampleNetwork() // On the internet, leave Options.Network nil.
	defer relays.Close()

	alice := mustGet(client.Create(ctx, relays.TempDir(), "relay1.test", client.Options{Name: "Alice", Network: relays.Network}))
	bob := mustGet(client.Create(ctx, relays.TempDir(), "relay1.test", client.Options{Name: "Bob", Network: relays.Network}))
	defer closeClients(alice, bob)

	// Alice imports Bob's vCard. Bob learns her key from her first message.
	mustGet(alice.ImportContacts(bytes.NewReader(mustGet(bob.ExportContact()))))
	contact := mustGet(alice.FindContact("bob"))
	mustGet(alice.Send(ctx, contact.Fingerprint, "Hello, Bob"))

	checkError(bob.Sync(ctx))
	for _, message := range mustGet(bob.ListMessages(client.MessageQuery{IncomingOnly: true})) {
		fmt.Printf("%s: %s\n", mustGet(bob.GetContact(message.Contact)).Name, message.Text)
	}
	// Output: Alice: Hello, Bob
}

func ExampleClient_Move() {
	ctx := context.Background()
	relays := startExampleNetwork()
	defer relays.Close()
	alice, bob := relays.createContacts()
	defer closeClients(alice, bob)

	result := mustGet(alice.Move(ctx, "relay2.test", client.MoveOptions{Now: true}))
	fmt.Println("Alice's change is", result.State)

	relays.WaitUntilSettled()
	checkError(bob.Sync(ctx))
	fmt.Println("Bob has her on", mustGet(bob.GetContact(alice.Fingerprint())).Addresses[0].Domain())
	// Output:
	// Alice's change is queued
	// Bob has her on relay2.test
}

func ExampleClient_SendDraft() {
	ctx := context.Background()
	relays := startExampleNetwork()
	defer relays.Close()
	alice, bob := relays.createContacts()
	defer closeClients(alice, bob)

	group := mustGet(alice.CreateGroup("Hiking", bob.Fingerprint()))
	file := &client.File{Name: "route.txt", Data: []byte("north, then up")}
	mustGet(alice.SendDraft(ctx, client.Draft{Group: group.ID, Text: "The route", File: file}))

	checkError(bob.Sync(ctx))
	message := mustGet(bob.ListMessages(client.MessageQuery{Group: group.ID}))[0]
	received := mustGet(bob.ReadAttachment(message.ID, 0))
	fmt.Printf("%s: %s: %s\n", mustGet(bob.GetGroup(message.Group)).Name, received.Name, received.Data)
	// Output: Hiking: route.txt: north, then up
}
